package output

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestPageIsWrittenLikeAnyMessage(t *testing.T) {
	for _, portCount := range []int{0, 1, rowsPerBlock, 9*rowsPerBlock + 1} {
		page := &fathomv1.ListPortsResponse{Version: 7}
		for index := range portCount {
			page.Ports = append(page.Ports, &fathomv1.Port{Id: uint64(index), Name: fmt.Sprint("port-", index), Tags: []string{"a", "b\n"}[:index%3]})
		}
		format := func(object Object) (jsonText, tableText string) {
			var jsonOutput, tableOutput strings.Builder
			require.NoError(t, object.WriteJSON(&jsonOutput))
			require.NoError(t, object.WriteTables(&tableOutput, Table{List: "ports", Columns: "name id tags"}))
			return jsonOutput.String(), tableOutput.String()
		}
		expectedJSON, expectedTable := format(FromMessage(page))
		jsonText, tableText := format(FromPage(page))
		require.True(t, json.Valid([]byte(jsonText)))
		require.True(t, expectedJSON == jsonText, "JSON of %d ports", portCount)
		require.True(t, expectedTable == tableText, "table of %d ports", portCount)
		for index, line := range strings.Split(tableText, "\n")[1 : portCount+1] {
			require.Equal(t, page.Ports[index].Name, strings.Fields(line)[0])
		}
	}
}
