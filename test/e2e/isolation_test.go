package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/history"
)

func TestStaleSourceReachesOnlyTheNewOwnerOfAnAddress(t *testing.T) {
	const partitionDuration = 30 * time.Second
	runOnEachPath(t, func(t *testing.T, n *tenant) {
		connection := n.openConnection(80)
		address := n.server.Addresses[0]
		denied := n.openConnection(22)
		n.setHostFault(controlPartition, n.clientHost)
		healTime := history.Now() + int64(partitionDuration)

		n.write(newPortDeletion("server"), newRuleCreation("no-ssh", "deny", 100, "22"))
		other := &tenant{cluster: n.cluster, name: n.name + "-other"}
		otherCreation := other.write(newTenantCreation(n.subnet), newPortCreation("server", n.serverHost, address))
		creation := n.write(newPortCreation("successor", n.spareHost, address))
		successor := creation.Results[0].GetPort()

		if n.isOneHost && n.path == history.PathDirect {
			// Both ends of the direct rule are cut off, so it stays in force.
			n.waitForPendingHosts(creation, n.clientHost)
			connection.waitForSends(healTime)
			connection.requireNoLoss(0, n.server)
		} else {
			n.waitUntilInForce(creation)
			changeTime := history.Now()
			connection.waitForSends(healTime)
			require.Equal(t, []history.Path{history.PathGateway},
				listPaths(connection.requireNoLoss(changeTime, successor)))
			requireNoDelivery(changeTime, denied)
		}

		reconnectTime := time.Now()
		n.setHostFault(nil, n.clientHost)
		n.waitUntilInForce(creation)
		currentTime := history.Now()
		t.Logf("the host was current %v after the partition", time.Since(reconnectTime))
		n.waitUntilInForce(otherCreation)
		connection.waitForPath(successor, n.path)
		connection.requireNoLoss(currentTime, successor)
		requireNoDelivery(currentTime, denied)
		connection.requireIsolation(n.id)
	})
}

func TestTenantsWithEqualAddressesShareNoState(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, allowing *tenant) {
		allowing.enforce(newHTTPOnlyPolicy()...)
		connection := allowing.openConnection(80)

		// A shared direct rule or connection would admit this tenant's identical packets.
		denying := allowing.createTenant(allowing.name+"-denying", allowing.placement, newRuleDeletion(defaultRuleName))
		deniedRequests := denying.startFlow(denying.newServerFlow(80))
		deniedReplies := denying.startReverseFlow(deniedRequests.definition, denying.server)

		// This tenant allows the connection but never opens it, so only a shared entry could mark its replies.
		idle := allowing.createTenant(allowing.name+"-idle", allowing.placement, newHTTPOnlyPolicy()...)
		idle.path = history.PathGateway
		unsolicitedReplies := idle.startReverseFlow(idle.newServerFlow(80), idle.server)
		lightDefinition := idle.newServerFlow(80)
		lightDefinition.SourcePort++
		light := idle.startFlow(lightDefinition)

		requireNoDelivery(0, deniedRequests, deniedReplies, unsolicitedReplies)
		require.Equal(t, []history.Path{history.PathGateway}, listPaths(light.requireNoLoss(0, idle.server)))
		require.Empty(t, idle.listDirectRules(t))
		denying.waitForDrops("firewall", sampleSize)
		connection.waitForPath(allowing.server, allowing.path)
		connection.requireNoLoss(0, allowing.server)
	})
}

func TestRecreatedTenantGetsNoPacketOfItsPredecessor(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, old *tenant) {
		connection := old.openConnection(80)
		remote := old.bootVM(newPortCreation("remote", old.spareHost, old.getAddress(30)))
		remoteConnection := old.startFlow(old.newFlow(old.client, remote.Addresses[0], 80))
		remoteConnection.waitForPath(remote, old.path)
		old.setHostFault(controlPartition, old.clientHost)

		deletion := old.write(newTenantDeletion())
		recreated := &tenant{cluster: old.cluster, placement: old.placement, name: old.name}
		creation := recreated.write(newTenantCreation(old.subnet),
			newPortCreation("client", old.clientHost, old.client.Addresses...),
			newPortCreation("server", old.serverHost, old.server.Addresses...),
			newPortCreation("remote", old.spareHost, remote.Addresses...))
		require.NotEqual(t, old.id, recreated.id)
		old.waitForPendingHosts(creation, old.clientHost)
		if old.isOneHost && old.path == history.PathDirect {
			old.waitForPendingHosts(deletion, old.clientHost) // It holds both ends of a direct rule.
		} else {
			old.waitUntilInForce(deletion)
		}
		requireNoDelivery(history.Now(), remoteConnection)

		old.setHostFault(nil, old.clientHost)
		old.waitUntilInForce(deletion)
		old.waitUntilInForce(creation)
		recreated.client = creation.Results[1].GetPort()
		recreated.server = creation.Results[2].GetPort()
		recreated.openConnection(80).requireNoLoss(0, recreated.server)
		assert.NotContains(t, old.getSimulatedHost(t, old.clientHost).PortIds, old.client.Id)
		connection.requireIsolation(old.id)
		remoteConnection.requireIsolation(old.id)
	})
}

// requireIsolation requires that only VMs of tenantID have received the flow's packets.
func (f *flow) requireIsolation(tenantID uint64) {
	f.t.Helper()
	for _, packet := range f.listExchanges(f.t, 0, history.Now()) {
		for _, request := range packet.requests {
			require.Equal(f.t, tenantID, request.Receiver.TenantID, "%+v", request)
		}
	}
}
