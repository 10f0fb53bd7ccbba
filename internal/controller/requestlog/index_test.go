package requestlog

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyIndexMatchesAMap(t *testing.T) {
	const fingerprintCount = 2000
	random := rand.New(rand.NewPCG(1, 2))
	index, expected := newKeyIndex(), map[Key][]location{}
	for step := range 200_000 {
		var key Key
		binary.LittleEndian.PutUint32(key[:], 1+random.Uint32N(fingerprintCount))
		// The index grows and shrinks in turn.
		if isGrowing := step/20_000%2 == 0; isGrowing && random.IntN(3) > 0 {
			index.addKey(key, location(step))
			expected[key] = append(expected[key], location(step))
		} else if locations := expected[key]; len(locations) > 0 {
			index.removeKey(key, location(step))
			index.removeKey(key, locations[0])
			expected[key] = locations[1:]
		}
		var found []location
		for _, at := range index.listCandidates(key) {
			found = append(found, at)
		}
		slices.Sort(found)
		require.True(t, slices.Equal(expected[key], found), "step %d: %v, expected %v", step, found, expected[key])
	}
	require.LessOrEqual(t, len(index.slots), max(minSlotCount, 8*(index.usedCount+1)))
}
