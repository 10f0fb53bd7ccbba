package manifest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// exportPorts returns a tenant with portCount bound ports, which each have tags.
func exportPorts(portCount int, tags ...string) *Manifest {
	resources := make([]proto.Message, portCount)
	for index := range resources {
		high, middle, low := byte(index>>16), byte(index>>8), byte(index)
		resources[index] = &fathomv1.Port{
			Id: uint64(index + 1), Name: fmt.Sprint("port-", index), Host: fmt.Sprint("host-", index), Tags: tags,
			Addresses: []string{fmt.Sprintf("10.%d.%d.%d", high, middle, low)}, Mac: fmt.Sprintf("02:00:00:%02x:%02x:%02x", high, middle, low),
		}
	}
	tenant := FromResources(&fathomv1.Tenant{Id: 1, Name: "large", Version: 1}, resources)
	tenant.AddBaseline()
	return tenant
}

func TestExportAbove32MiBIsAppliedWithoutADifference(t *testing.T) {
	var tags []string
	for index := range 16 {
		tags = append(tags, fmt.Sprintf("t%060d", index))
	}
	tenant := exportPorts(32_000, tags...)
	var file bytes.Buffer
	require.NoError(t, tenant.WriteYAML(&file))
	require.Greater(t, file.Len(), 32<<20)
	parsed, err := Parse(&file)
	require.NoError(t, err)
	plan, err := ComputeSafePlan(tenant, parsed)
	require.NoError(t, err)
	require.Empty(t, plan.Differences)
}

func TestEntryLimitGrowsWithTheFile(t *testing.T) {
	_, err := Parse(strings.NewReader("ports: [" + strings.Repeat("{},", 2_000_000) + "]"))
	require.ErrorContains(t, err, "keys and list elements; the limit is 3000000")
	// The count includes the commas of a comment.
	_, err = Parse(strings.NewReader("tenant: large\n#" + strings.Repeat("abcdefghijkl,", 3_100_000)))
	require.NoError(t, err)
}

func BenchmarkParseExport(b *testing.B) {
	tenant := exportPorts(100_000, "web")
	var yamlFile bytes.Buffer
	require.NoError(b, tenant.WriteYAML(&yamlFile))
	values, err := tenant.ToMap()
	require.NoError(b, err)
	jsonFile, err := json.Marshal(values)
	require.NoError(b, err)
	for name, content := range map[string][]byte{"yaml": yamlFile.Bytes(), "json": jsonFile} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				_, err := Parse(bytes.NewReader(content))
				require.NoError(b, err)
			}
		})
	}
}
