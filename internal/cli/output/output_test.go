package output

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestJSONHasNumericVersionsAndStringIDs(t *testing.T) {
	var text strings.Builder
	require.NoError(t, FromMessage(&fathomv1.WriteResponse{TenantId: 1<<60 + 1, Version: 1_800_000_000_000_001}).WriteJSON(&text))
	require.JSONEq(t, `{"tenant_id": "1152921504606846977", "version": 1800000000000001, "results": []}`, text.String())
}

func TestTablesQuoteControlCharactersAndOmitEmptyLists(t *testing.T) {
	object := Object{"rows": []any{
		Object{"name": "a\x1b[2J\n", "tags": []any{"x", "y"}, "quota": Object{"limit": 3}},
		Object{"name": "b"},
	}, "notes": []any{"first"}}
	var text strings.Builder
	require.NoError(t, object.WriteTables(&text,
		Table{List: "rows", Columns: "name tags quota.limit"}, Table{Title: "Absent", List: "absent"}, Table{Title: "Notes", List: "notes"}))
	require.Equal(t, `NAME          TAGS  LIMIT
"a\x1b[2J\n"  x,y   3
b             -     -

Notes:
first
`, text.String())
}
