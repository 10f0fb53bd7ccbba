package output

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestJSONHasNumericVersionsAndStringIDs(t *testing.T) {
	var text strings.Builder
	require.NoError(
		t, FromMessage(&fathomv1.WriteResponse{TenantId: 1<<60 + 1, Version: 1_800_000_000_000_001}).WriteJSON(&text),
	)
	require.JSONEq(t, `{"tenant_id": "1152921504606846977", "version": 1800000000000001, "results": [],
"results_omitted": false}`, text.String())
}

func TestJSONEqualsThatOfTheStandardEncoder(t *testing.T) {
	object := Object{
		"ports":  []any{FromMessage(&fathomv1.Port{Name: "<\"\\\x1b\n\xff", Tags: []string{"x", "y"}}), Object{}},
		"absent": nil, "load": 0.25,
	}
	var expected, actual strings.Builder
	encoder := json.NewEncoder(&expected)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	require.NoError(t, encoder.Encode(object))
	require.NoError(t, object.WriteJSON(&actual))
	require.Equal(t, expected.String(), actual.String())
}

func TestTablesQuoteControlCharactersAndOmitEmptyLists(t *testing.T) {
	object := Object{"rows": []any{
		Object{"name": "a\x1b[2J\n", "tags": []any{"x", "y"}, "quota": Object{"limit": 3}},
		Object{"name": "b"},
	}, "notes": []any{"first"}}
	var text strings.Builder
	require.NoError(t, object.WriteTables(
		&text,
		Table{
			List:    "rows",
			Columns: "name tags quota.limit",
		},
		Table{Title: "Absent", List: "absent"},
		Table{Title: "Notes", List: "notes"},
	))
	require.Equal(t, `NAME          TAGS  LIMIT
"a\x1b[2J\n"  x,y   3
b             -     -

Notes:
first
`, text.String())
}

func BenchmarkPageOfPorts(b *testing.B) {
	page := &fathomv1.ListPortsResponse{}
	for index := range uint64(5000) {
		page.Ports = append(page.Ports, &fathomv1.Port{
			Id:           index << 8,
			Name:         fmt.Sprint("port-", index),
			TenantId:     257,
			Tenant:       "large",
			Addresses:    []string{"10.0.10.100"},
			Mac:          "02:00:00:00:01:01",
			Tags:         []string{"web"},
			Host:         fmt.Sprint("host-", index),
			HostId:       index << 8,
			Generation:   1,
			BoundVersion: index,
		})
	}
	b.Run("JSON", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, FromMessage(page).WriteJSON(io.Discard))
		}
	})
	b.Run("Table", func(b *testing.B) {
		file, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
		require.NoError(b, err)
		defer file.Close()
		for b.Loop() {
			require.NoError(
				b,
				FromMessage(
					page,
				).WriteTables(file, Table{List: "ports", Columns: "name addresses mac tags host generation"}),
			)
		}
	})
}
