package densemap_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"fathom.example/fathom/internal/base/densemap"
)

func TestMapMatchesBuiltinMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual densemap.Map[int, int]
		expected := map[int]int{}
		keys := rapid.IntRange(0, 200)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				for value, key := range rapid.SliceOfN(keys, 30, 100).Draw(t, "keys") {
					actual.Set(key, value)
					expected[key] = value
				}
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				actual.Delete(key)
				delete(expected, key)
			},
			"delete above": func(t *rapid.T) {
				limit := keys.Draw(t, "limit")
				actual.DeleteFunc(func(key int, _ *int) bool { return key > limit })
				maps.DeleteFunc(expected, func(key, _ int) bool { return key > limit })
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(expected), actual.Len())
				for key := range 201 {
					value, found := expected[key]
					require.Equal(t, found, actual.Find(key) != nil)
					require.Equal(t, value, actual.Get(key))
				}
			},
		})
	})
}
