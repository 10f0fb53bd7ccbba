package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/cputime"
	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/model/input"
)

// formatOperations replaces INDEX in template with each of count numbers from first, and OCTETS with its two bytes.
func formatOperations(template string, first, count int) (operations []string) {
	for index := first; index < first+count; index++ {
		replacer := strings.NewReplacer("INDEX", fmt.Sprint(index), "OCTETS", fmt.Sprintf("%d.%d", index>>8, index&255))
		operations = append(operations, replacer.Replace(template))
	}
	return operations
}

// measureDryRun returns the lowest CPU time of several dry runs of the largest write made of template.
func measureDryRun(t *testing.T, shard *Shard, template string) time.Duration {
	return measureOperations(t, shard, formatOperations(template, 0, input.MaxOperationsPerWrite)...)
}

func measureOperations(t *testing.T, shard *Shard, texts ...string) time.Duration {
	operations := parseOperations(t, texts...)
	var durations []time.Duration
	for range 5 {
		durations = append(durations, cputime.MeasureCall(func() {
			_, err := shard.Write(Request{Tenant: "acme", Operations: operations, DryRun: true})
			require.NoError(t, err)
		}))
	}
	return slices.Min(durations)
}

// An operation that examines each route or subnet makes a write over 50 times as slow.
func TestWriteTimeOfALargeRoutingTable(t *testing.T) {
	small, large := newTestShard(t, "11.0.0.0/16"), newTestShard(t, "11.0.0.0/16")
	requireSimilarTime := func(template string) {
		assert.Less(t, measureDryRun(t, large, template), 15*measureDryRun(t, small, template), template)
	}
	mustWrite(t, large,
		fmt.Sprintf(`{"update_tenant": {"quota": {"max_routes": %d, "max_subnets": %d}}}`, route.MaxQuota, MaxSubnetQuota))
	for first := 0; first < route.MaxQuota; first += 1000 {
		mustWrite(t, large, formatOperations(
			`{"create_route": {"name": "route-INDEX", "prefix": "9.OCTETS.0/24", "next_hop": "drop"}}`, first, 1000)...)
	}
	requireSimilarTime(`{"update_subnet": {"name": "subnet-1", "prefix": "11.OCTETS.0/24"}}`)

	mustWrite(t, large, formatOperations(`{"create_subnet": {"name": "full-INDEX", "prefix": "10.OCTETS.0/30"}}`, 0, 1000)...)
	mustWrite(t, large, formatOperations(`{"create_port": {"name": "full-INDEX"}}`, 0, 1000)...)
	requireSimilarTime(`{"create_port": {"name": "port-INDEX"}}`)
}

// A search that looks up each block makes the write over 50 times as slow.
func TestWriteTimeOfAFullNAT(t *testing.T) {
	const addressCount, blocksPerAddress = 8, 1008
	measureReplacements := func(portCount int) time.Duration {
		shard := newTestShard(t, "10.0.0.0/16")
		request := Request{Tenant: "acme", Operations: parseOperations(t, formatOperations(`{"create_public_address": {"name": "INDEX"}}`, 0, addressCount)...)}
		for index := range addressCount {
			address := &commandv1.ReservedAddress{ReservationId: uint64(index + 1), Prefix: []byte{203, 0, 113, byte(index + 1), 32}}
			request.ReservedAddresses = append(request.ReservedAddresses, address)
		}
		_, err := shard.Write(request)
		require.NoError(t, err)
		mustWrite(t, shard, `{"create_nat": {"name": "out", "block_size": 64, "public_addresses": ["0", "1", "2", "3", "4", "5", "6", "7"]}}`)
		const creation = `{"create_port": {"name": "port-INDEX", "nat": "out"}}`
		for operations := range slices.Chunk(formatOperations(creation, 0, portCount), input.MaxOperationsPerWrite) {
			mustWrite(t, shard, operations...)
		}
		// Each block that this frees is the last that the search reaches.
		var operations []string
		for index := portCount - 1; index >= portCount-200; index-- {
			operations = append(operations, fmt.Sprintf(`{"delete_port": {"name": "port-%d"}}`, index), formatOperations(creation, index, 1)[0])
		}
		return measureOperations(t, shard, operations...)
	}
	require.Less(t, measureReplacements(addressCount*blocksPerAddress), 20*measureReplacements(addressCount*blocksPerAddress/2))
}

// A scan of the ports makes the write over 50 times as slow.
func TestWriteTimeOfANewBackendTag(t *testing.T) {
	const tagCount = 5
	measureCreation := func(batchCount int) time.Duration {
		shard := newTestShard(t, "10.0.0.0/8")
		mustWrite(t, shard, formatOperations(`{"create_port": {"name": "oldest-INDEX", "tags": ["web-INDEX"]}}`, 0, tagCount)...)
		for batch := range batchCount {
			mustWrite(t, shard, formatOperations(`{"create_port": {"name": "port-INDEX", "tags": ["a", "b", "c", "d"]}}`, 1000*batch, 1000)...)
		}
		// A write moves its backends to the start of a scan, so each selects another tag.
		var durations []time.Duration
		for _, creation := range formatOperations(formatBalancerCreation("front-INDEX", `"backend_tag": "web-INDEX"`), 0, tagCount) {
			durations = append(durations, cputime.MeasureCall(func() { mustWrite(t, shard, creation) }))
		}
		return slices.Min(durations)
	}
	require.Less(t, measureCreation(60), 20*measureCreation(0))
}

func BenchmarkUpdateOfBalancersThatShareAnAddress(b *testing.B) {
	shard := newTestShard(b, "10.0.0.0/16")
	mustWrite(b, shard, fmt.Sprintf(`{"update_tenant": {"quota": {"max_load_balancers": %d}}}`, MaxBalancerQuota))
	var operations []string
	for index := range MaxBalancerQuota {
		var ports []string
		for rangeIndex := range input.MaxPortRangesPerBalancer {
			ports = append(ports, fmt.Sprintf(`"%d"`, 1+index+rangeIndex*MaxBalancerQuota))
		}
		fields := fmt.Sprintf(`"address": "10.0.0.9", "backend_tag": "web", "ports": [%s]`, strings.Join(ports, ", "))
		operations = append(operations, formatBalancerCreation(fmt.Sprint("front-", index), fields))
	}
	mustWrite(b, shard, operations...)
	updates := formatOperations(`{"update_load_balancer": {"name": "front-INDEX", "health_check": "tcp:80"}}`, 0, MaxBalancerQuota)
	for b.Loop() {
		mustWrite(b, shard, updates...)
	}
}
