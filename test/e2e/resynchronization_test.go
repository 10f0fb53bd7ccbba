package e2e

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

// compactLogs writes more to the only tenant shard than its Raft log and its feed retain. It leaves
// a tenant of about 1 MB, which is not in the recording.
func (c *cluster) compactLogs() {
	const ruleCount, prefixCount, prefixByteCount = 1000, 64, 17
	var creations, deletions []*fathomv1.Operation
	for ruleIndex := range ruleCount {
		creation := newRuleCreation(fmt.Sprint("rule-", ruleIndex), "allow", 100, "80")
		rule := creation.GetCreateRule()
		for prefixIndex := range prefixCount {
			rule.RemotePrefixes = append(rule.RemotePrefixes, fmt.Sprintf("2001:db8:%x:%x::/64", 1+ruleIndex,
				1+2*prefixIndex))
		}
		creations = append(creations, creation)
		deletions = append(deletions, newRuleDeletion(rule.Name))
	}
	write := func(tenant string, operations ...*fathomv1.Operation) {
		// The controllers tell a tenant to retry while the frontends lag. Any other error fails the test.
		request := &fathomv1.WriteRequest{Tenant: tenant, RequestId: client.NewRequestID(), Operations: operations}
		var err error
		c.waitUntil(func(t *assert.CollectT) {
			_, err = c.api.Write(c.t.Context(), request)
			require.NotEqual(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
		})
		require.NoError(c.t, err)
	}
	// The lasting tenant comes first, so that the snapshot of a lagging replica has it too.
	write("padding", newTenantCreation(ipv4.subnet))
	write("padding", randomizePrefixes(creations)...)
	// Admission limits the rate of one tenant's large writes, so each round has its own tenant.
	for round := range 3 * raftnode.DefaultSnapshotThreshold / 2 / (ruleCount * prefixCount * prefixByteCount) {
		tenant := fmt.Sprint("padding-", round)
		write(tenant, newTenantCreation(ipv4.subnet))
		write(tenant, creations...)
		write(tenant, deletions...)
	}
}

// randomizePrefixes returns a copy of the rule creations with 8 random bytes in each prefix, so that a snapshot of them
// stays large although the feed compresses it.
func randomizePrefixes(creations []*fathomv1.Operation) (randomized []*fathomv1.Operation) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, creation := range creations {
		creation = creation.CloneVT()
		for index := range creation.GetCreateRule().RemotePrefixes {
			address := [16]byte{0x20, 0x01, 0x0d, 0xb8}
			binary.BigEndian.PutUint64(address[4:], random.Uint64())
			creation.GetCreateRule().RemotePrefixes[index] = netip.PrefixFrom(netip.AddrFrom16(address), 96).String()
		}
		randomized = append(randomized, creation)
	}
	return randomized
}

func TestHostKeepsItsOldSliceUntilAResynchronizationCompletes(t *testing.T) {
	const removedCount, addedCount = 500, 3000
	c := startCluster(t, devcluster.Size{TenantShardCount: 1})
	l := c.startTraffic()
	var oldPortIDs [][]uint64
	var lastWrites []*fathomv1.WriteResponse
	for _, n := range l.tenants {
		n.enforce(newPortCreations("removed", removedCount, n.clientHost)...)
		oldPortIDs = append(oldPortIDs, c.getSimulatedHost(t, n.clientHost).PortIds)
		c.setHostFault(controlPartition, n.clientHost)
	}
	restartFrontends := c.kill("frontend-1", "frontend-2")
	for _, n := range l.tenants {
		for creations := range slices.Chunk(newPortCreations("added", addedCount, n.clientHost), 1000) {
			n.write(creations...)
		}
		lastWrites = append(lastWrites, n.write(newPortDeletions(newPortCreations("removed", removedCount, 0))...))
	}
	c.compactLogs()
	restartFrontends()

	// Each new session of the clients' hosts stalls in the middle of its first slice.
	heal := c.dropPackets("frontend-1", fmt.Sprintf("ip daddr %s tcp sport %d ct reply bytes > 70000",
		c.getProcess("simhost-1").IP, c.getProcess("frontend-1").Address.Port()))
	countSlices := func(t require.TestingT) float64 {
		const metric = "fathom_frontend_slice_replacements_total"
		return c.getMetric(t, "frontend-1", metric) + c.getMetric(t, "frontend-2", metric)
	}
	for _, n := range l.tenants {
		c.setHostFault(nil, n.clientHost)
	}
	c.waitUntil(func(t *assert.CollectT) {
		require.GreaterOrEqual(t, countSlices(t), float64(defaultHostCount+len(l.tenants)))
	})
	for index, n := range l.tenants {
		require.Equal(t, oldPortIDs[index], c.getSimulatedHost(t, n.clientHost).PortIds)
		c.waitForPendingHosts(lastWrites[index], n.clientHost)
	}
	heal()
	l.requireProgress()
	l.requireNoLoss(0)

	for index, n := range l.tenants {
		resynchronized := c.getSimulatedHost(t, n.clientHost)
		require.Len(t, resynchronized.PortIds, len(oldPortIDs[index])-removedCount+addedCount)
		c.setHostFault(&simv1.HostFault{Crashed: true, Disk: simv1.DiskFault_DISK_FAULT_WIPE}, n.clientHost)
		c.setHostFault(nil, n.clientHost)
		n.enforce(newRuleCreation("after-wipe", "deny", 100, "22"))
		l.connections[index].waitForPath(n.server, n.path)
		fresh := c.getSimulatedHost(t, n.clientHost)
		require.Equal(t, fresh.PortIds, resynchronized.PortIds)
		require.Equal(t, fresh.DirectRuleCount, resynchronized.DirectRuleCount)
	}
}

// tenantShardSnapshotPattern omits the snapshots of shard 0 alone, which are small enough to pass a stalling connection.
var tenantShardSnapshotPattern = regexp.MustCompile(`"loaded feed snapshot".*"shards":\[(0,)?1\]`)

func TestGatewayForwardsOnItsOldStateUntilASnapshotCompletes(t *testing.T) {
	c := startCluster(t, devcluster.Size{Gateways: 1, TenantShardCount: 1})
	l := c.startTraffic()
	n := c.createTenant("changed", l.tenants[0].placement, newHTTPOnlyPolicy()...)
	revoked := n.openConnection(80)
	granted := n.startFlow(n.newServerFlow(443))

	// After the partition, each connection stalls in the middle of the snapshot.
	healTransfers := c.dropPackets("gateway-1", dialedInput+" ct bytes > 200000")
	healPartition := c.dropPackets("gateway-1", dialedInput)
	c.compactLogs()
	change := n.write(newRuleDeletion("http"), newRuleCreation("https", "allow", 100, "443"))
	healPartition()
	endTime := history.Now() + int64(3*maxTransitTime)
	revoked.waitForSends(endTime)
	revoked.requireNoLoss(0, n.server)
	requireNoDelivery(0, granted)
	countSnapshots := func() int {
		log, err := os.ReadFile(c.GetLogPath("gateway-1"))
		require.NoError(t, err)
		return len(tenantShardSnapshotPattern.FindAll(log, -1))
	}
	require.Equal(t, 1, countSnapshots())

	healTransfers()
	c.waitUntilInForce(change)
	changeTime := history.Now()
	requireNoDelivery(changeTime, revoked)
	granted.requireNoLoss(changeTime, n.server)
	require.Equal(t, 2, countSnapshots())
	l.requireNoLoss(0)
}
