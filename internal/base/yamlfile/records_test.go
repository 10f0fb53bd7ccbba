package yamlfile

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type testRecord struct {
	Name    string   `yaml:"name,omitempty"`
	Tags    []string `yaml:"tags,flow,omitempty"`
	Lines   []string `yaml:"lines,omitempty"`
	IsSet   bool     `yaml:"is_set,omitempty"`
	Maximum *uint64  `yaml:"maximum,omitempty"`
}

func TestRecordsAreEncodedAsTheLibraryEncodesThem(t *testing.T) {
	text := rapid.OneOf(
		rapid.SampledFrom(append([]string{"", "~", "1e3", "0x1f", "0b1", "0o7", ".inf", ".nan", "2001-01-01", "1_000", "a: b", "12:30"}, keywords...)),
		rapid.StringMatching(`[a-z][a-z0-9_.-]{0,6}`), rapid.StringMatching(`[0-9eaxt:._-]{1,7}`), rapid.StringMatching(`[0-9.]{4,8}`),
		rapid.StringMatching(`[0-9e]{2}(:[0-9e]{2}){5}`), rapid.StringMatching(`[0-9f]{0,4}::[0-9a]{0,3}`),
		rapid.StringMatching(`[0-9e]{8}(-[0-9e]{4}){3}-[0-9e]{12}`), rapid.StringMatching(`[0-9]{1,3}(\.[0-9]{1,3}){3}`),
	)
	record := rapid.Custom(func(t *rapid.T) testRecord {
		drawn := testRecord{Name: text.Draw(t, "name"), Tags: rapid.SliceOfN(text, 0, 2).Draw(t, "tags"), IsSet: rapid.Bool().Draw(t, "is_set")}
		drawn.Maximum = rapid.Ptr(rapid.Uint64(), true).Draw(t, "maximum")
		if rapid.IntRange(0, 20).Draw(t, "has_lines") == 20 {
			drawn.Lines = []string{"first", "second"}
		}
		return drawn
	})
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(record, 0, 200).Draw(t, "records")
		expected, err := Encode(map[string][]testRecord{"records": records})
		require.NoError(t, err)
		var written strings.Builder
		require.NoError(t, WriteRecords(&written, "records", records))
		require.Equal(t, string(expected), written.String())

		formatJSON := func(values []any, err error) string {
			require.NoError(t, err)
			encoded, err := json.Marshal(values)
			require.NoError(t, err)
			return string(encoded)
		}
		require.Equal(t, formatJSON(Convert[[]any](records)), formatJSON(ConvertRecords(records)))
	})
}
