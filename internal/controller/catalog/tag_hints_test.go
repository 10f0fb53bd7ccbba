package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewBackendTagFindsItsPortsWhateverTheHints(t *testing.T) {
	t.Parallel()
	const portCount = 2 * maxScannedPortCount
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	shard := newTestShard(t, "10.0.0.0/16")
	for operations := range slices.Chunk(formatOperations(`{"create_port": {"name": "port-INDEX", "tags": ["0"]}}`, 0, portCount), 1000) {
		mustWrite(t, shard, operations...)
	}
	tags := make([]int, portCount)
	for range 200 {
		// Most ports keep moving to one tag, which changes, so that tags grow beyond their hints and shrink again.
		commonTag, backendTag, nextTags := random.IntN(3), random.IntN(12), slices.Clone(tags)
		var operations []string
		for _, index := range random.Perm(portCount)[:random.IntN(990)] {
			if nextTags[index] = commonTag; random.IntN(20) == 0 {
				nextTags[index] = 3 + random.IntN(9)
			}
			operations = append(operations, fmt.Sprintf(`{"update_port": {"name": "port-%d", "tags": ["%d"]}}`, index, nextTags[index]))
		}
		expectedCount := len(slices.DeleteFunc(slices.Clone(nextTags), func(tag int) bool { return tag != backendTag }))
		operations = append(operations, formatBalancerCreation("front", fmt.Sprintf(`"backend_tag": "%d"`, backendTag)))
		isDryRun := random.IntN(3) == 0
		result, err := shard.Write(Request{Tenant: "acme", Operations: parseOperations(t, operations...), DryRun: isDryRun})
		if expectedCount > 256 {
			require.ErrorContains(t, err, "at most 256 backends")
			continue
		}
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, result.Results[len(operations)-1].GetLoadBalancer().BackendCount)
		if !isDryRun {
			tags = nextTags
			mustWrite(t, shard, `{"delete_load_balancer": {"name": "front"}}`)
		}
	}
}
