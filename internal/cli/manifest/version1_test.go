package manifest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/controller/catalog"
)

func TestVersion1ExportKeepsARecreatedPort(t *testing.T) {
	content, err := os.ReadFile("testdata/export-v1.yaml")
	require.NoError(t, err)
	shard := catalog.NewShard(1)
	applyText(t, shard, string(content))
	port := indexByName(*exportTenant(t, shard).Ports)["db"]
	port.Host = "host-3"
	recreation, ports := &Plan{}, kinds.Diff[Port]{Deleted: []Port{port}, Created: []Port{port}}
	recreation.releasePorts(ports)
	recreation.claimPorts(ports)
	_, err = shard.Write(catalog.Request{
		Tenant: "acme", Operations: recreation.Operations, HostIDs: map[string]uint64{"host-3": 3},
	})
	require.NoError(t, err)
	_, err = ComputeSafePlan(exportTenant(t, shard), mustParse(t, string(content)))
	require.ErrorContains(t, err, "would disconnect bound ports: update port db")
}
