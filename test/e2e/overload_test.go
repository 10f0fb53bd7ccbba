package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// scanRate is in packets per second.
const scanRate = 4000

// Each packet of a scan through a router is a new connection in the table of the router's port.
func TestFullConnectionTableEvictsOnlyTheScannersConnections(t *testing.T) {
	const excessCount = 8000
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		if n.path == history.PathGateway {
			n.setHostFault(&simv1.HostFault{CutDirect: true}, n.clientHost)
		}
		router := n.bootVM(newRouterCreation("router", n.serverHost))
		scanner := n.bootVM(newPortCreation("scanner", n.clientHost))
		n.enforce(append(newHTTPOnlyPolicy(), newRouteCreation("default", n.defaultPrefix, "router"))...)
		idle := n.startFlow(n.newFlow(n.client, router.Addresses[0], 80))
		idle.waitForPath(router, n.path)
		idle.stop()
		neighbor := n.openConnection(80)

		definition := n.newFlow(scanner, n.externalAddress, 80)
		definition.Echo = false
		definition.Size = 0
		definition.PacketsPerSecond = scanRate
		definition.BestEffort = true
		definition.DestinationCount = 2 * conntrack.DefaultLimit
		definition.PacketCount = 2 * conntrack.DefaultLimit
		scan := n.startFlow(definition)
		scan.waitForPath(router, n.path)
		n.waitForDrops("connection_limit", excessCount)
		scan.stop()
		n.waitUntil(func(t *assert.CollectT) {
			connectionCount := 1
			for _, packet := range scan.listExchanges(t, 0, history.Now()) {
				connectionCount += min(len(packet.requests), 1)
			}
			require.Equal(t, conntrack.DefaultLimit, connectionCount-n.countDrops(t, "connection_limit"),
				"connections opened and not evicted")
		})

		n.startReverseFlow(idle.definition, router).requireNoLoss(0, n.client)
		neighbor.waitForPath(n.server, n.path)
		neighbor.requireNoLoss(0, n.server)
	})
}

func TestSubnetScanCreatesNoDirectRule(t *testing.T) {
	const addressCount = 65536
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		n := l.createTenant("scanner", l.tenants[0].placement,
			newPortCreations("target", 500, l.tenants[1].serverHost)...)
		definition := n.newFlow(n.client, n.getAddress(0), 80)
		definition.PacketsPerSecond = 2 * scanRate
		definition.DestinationCount = addressCount
		definition.BestEffort = true
		scan := n.startFlow(definition)
		n.waitUntil(func(t *assert.CollectT) {
			assert.Empty(l.t, n.listDirectRules(t))
			require.Greater(t, n.countDrops(t, "no_destination"), addressCount)
		})
		scan.stop()
	})
}

func TestPacketFloodDropsOnlyTheFloodingTenantsPackets(t *testing.T) {
	const capacity = 3000
	c := startCluster(t, devcluster.Size{Gateways: 1, ExtraArguments: map[inventory.Role][]string{
		inventory.Gateway: {"--capacity", fmt.Sprint(capacity)},
		// The default policy would offload the light flows, away from the overloaded gateway.
		inventory.Frontend: {"--offload-policy", "hysteresis"},
	}})
	c.runUnderLoad(func(l *load) {
		n := l.createTenant("flood", l.tenants[0].placement)
		n.setHostFault(&simv1.HostFault{CutDirect: true}, n.clientHost)
		for index := range uint32(5) {
			definition := n.newServerFlow(80 + index)
			definition.PacketsPerSecond = capacity
			definition.BestEffort = true
			n.startFlow(definition)
		}
		n.waitForDrops("overload", 10*capacity)
		l.requireNewVMsAnswer()
		for _, other := range l.tenants {
			require.Zero(t, other.countDrops(t, "overload"))
		}
	})
}

// With one shard and shared hosts, the flood passes through every queue that the other tenants use.
func TestChangeFloodDoesNotStopOtherTenants(t *testing.T) {
	const writerCount = 32
	startCluster(t, devcluster.Size{TenantShardCount: 1}).runUnderLoad(func(l *load) {
		floodClient := l.newClient(func(*client.Config) {})
		request := &fathomv1.WriteRequest{
			Tenant:     "flood",
			Operations: []*fathomv1.Operation{newTenantCreation(ipv4.subnet)},
		}
		require.NoError(t, getError(floodClient.Write(t.Context(), request)))
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		t.Cleanup(writers.Wait)
		t.Cleanup(cancel)
		var savedCount atomic.Int64
		for index := range writerCount {
			creations := newPortCreations(fmt.Sprint("writer-", index), 100, l.tenants[index%len(l.tenants)].serverHost)
			writers.Go(func() {
				for steps := [][]*fathomv1.Operation{creations, newPortDeletions(creations)}; ctx.Err() == nil; slices.Reverse(steps) {
					if getError(floodClient.Write(ctx,
						&fathomv1.WriteRequest{Tenant: "flood", Operations: steps[0]})) == nil {
						savedCount.Add(1)
					}
				}
			})
		}
		l.waitUntil(func(t *assert.CollectT) { require.Greater(t, savedCount.Load(), int64(4*writerCount)) })
		countBefore := savedCount.Load()
		l.requireNewVMsAnswer()
		require.Greater(t, savedCount.Load(), countBefore)
	})
}
