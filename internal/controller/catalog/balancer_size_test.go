package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/test/knownissues"
)

// A host gets all of its changed ports in one update, so another tenant's port waits for these bytes.
func TestKnownIssueUpdateOfOneBalancerResendsTheOthers(t *testing.T) {
	countUpdateBytes := func(balancerCount int) int {
		shard := newTestShard(t, "10.0.0.0/16")
		mustWrite(t, shard, `{"update_tenant": {"quota": {"max_load_balancers": 100}}}`)
		mustWrite(t, shard, formatTaggedPorts("web", "web", balancer.MaxBackends)...)
		mustWrite(t, shard, formatOperations(formatBalancerCreation("front-INDEX", `"backend_tag": "web"`), 0, balancerCount)...)
		return mustWrite(t, shard, `{"update_load_balancer": {"name": "front-0", "health_check": "tcp:80"}}`).BalancerByteCount
	}
	alone, amongOthers := countUpdateBytes(1), countUpdateBytes(MaxBalancersPerPort)
	require.Positive(t, alone)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Less(t, amongOthers, 2*alone) })
}
