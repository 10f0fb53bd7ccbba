package catalog

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
)

func TestReplicaSizeEstimateCountsDNSSettingsAndAddresses(t *testing.T) {
	formatAddresses := func(template string) string {
		return strings.ReplaceAll(strings.Join(formatOperations(template, 1, 8), ","), "PORT", "INDEX")
	}
	for _, template := range []string{
		fmt.Sprintf(`{"create_subnet": {"name": "dns-INDEX", "prefix": "fd01:INDEX::/64", "dns_servers": [%s], "search_domain": %q}}`,
			formatAddresses(`"fd00::INDEX"`), strings.Repeat("label.", 41)),
		fmt.Sprintf(`{"create_port": {"name": "port-INDEX", "addresses": [%s]}}`, formatAddresses(`"fd00::INDEX:PORT"`)),
	} {
		shard := NewShard(1)
		operations := parseOperations(t,
			append([]string{`{"create_tenant": {"subnets": ["fd00::/64"]}}`}, formatOperations(template, 0, 250)...)...)
		for index := range 80 {
			_, err := shard.Write(Request{Tenant: fmt.Sprint("tenant-", index), Operations: operations, DryRun: index == 0})
			require.NoError(t, err)
		}
		initialHeap := readLiveHeap()
		replica := loadChunks(t, shard.Replica().Capture().Chunks(), model.NewLoader(1, model.Options{}))
		assert.InEpsilon(t, readLiveHeap()-initialHeap, replica.EstimateBytes(), 0.35, template)
		runtime.KeepAlive(shard)
	}
}
