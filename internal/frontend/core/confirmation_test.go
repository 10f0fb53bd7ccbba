package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessiontick"
)

// The host has moved to another frontend, which sent it the port. This one sees neither its creation nor its deletion.
func TestAbandonedSessionConfirmsNothingThatASnapshotSkipped(t *testing.T) {
	for _, acceptsTicks := range []bool{false, true} {
		c := newTestCluster(t, 2)
		for _, host := range c.hosts {
			host.acceptsTicks = acceptsTicks
			host.connect()
		}
		c.advanceTime(time.Second)
		moved, connected := c.hosts[0], c.hosts[1]
		moved.isSilent = true

		frontend := c.frontend
		c.frontend = New(frontend.config, c.state)
		c.createPort("skipped", 0, "10.0.0.10")
		deletion := c.write(testTenant, newDeletePort("skipped"))
		c.frontend = frontend
		shard := model.ShardOfID(deletion.TenantID)
		frontend.HandleSnapshot([]int{shard})
		c.advanceStablePosition()
		c.advanceTime(2 * c.loop.groups.interval)

		response, _ := c.loop.waits.evaluate(&queryv1.WaitRequest{
			TenantId: deletion.TenantID, Version: deletion.Version, HostIds: []uint64{moved.id, connected.id},
		})
		require.Equal(t, []uint64{connected.id}, response.ConfirmedHostIds)
		require.Less(t, moved.session.settlement.settled.snapshot.Indexes[shard], c.state.Positions.Indexes[shard])
		require.Equal(t, c.state.Positions.Indexes, connected.session.settlement.settled.snapshot.Indexes)
		require.Equal(t, c.state.Positions.Indexes, connected.positions.Indexes, "a lagging frontend could still send it the port")
	}
}

func TestForgottenSessionLeavesTheSharedClaim(t *testing.T) {
	c := newTestCluster(t, 2)
	require.Len(t, c.frontend.PublishSettlement().CoveredHostIds, 2)
	c.applyRegistryChange(c.registry.UpdateHost(formatHostName(0), catalog.HostUpdate{Cordoned: new(true)}))
	c.applyRegistryChange(c.registry.DeleteHost(formatHostName(0)))
	claims := listOtherHosts(c.frontend.PublishSettlement())
	require.Contains(t, claims, c.hosts[0].id)
	require.True(t, claims[c.hosts[0].id].Hosts[0].IsDisconnected)
}

func TestQueuedVersionOfDepartedTenantDoesNotOvertakeItsLaterUpdate(t *testing.T) {
	c := newTickedCluster(t, 1)
	host := c.hosts[0]
	for index := range sessiontick.MaxVersionCount + 1 {
		c.write(fmt.Sprint("other-", index), newCreateTenant(), newCreatePort(&fathomv1.CreatePort{Name: "vm", Host: formatHostName(0)}))
	}
	departed := host.session.tenants.Get(c.writeUnrelatedChange().TenantID)
	departed.tenant.hosts.add(&hostTenant{tenant: departed.tenant, session: &Session{}}) // Another host keeps the tenant.
	c.write(testTenant, newDeletePort("port-0"))
	c.createPort("returned", 0, "10.0.0.100")
	c.createPort("deleted", 0, "10.0.0.101")

	// So many other versions are due that a tick has room only for the one of its task.
	for index := range sessiontick.MaxVersionCount + 1 {
		_, err := c.tryWrite(fmt.Sprint("other-", index), newCreatePort(&fathomv1.CreatePort{Name: "unbound"}))
		require.NoError(t, err)
	}
	deletion, err := c.tryWrite(testTenant, newDeletePort("deleted"))
	require.NoError(t, err)
	departed.awaitedVersion = deletion.Version
	for _, datagram := range c.loop.serveTask(task{session: host.session, entry: departed, class: classVersions}).Datagrams {
		c.deliverDatagram(datagram)
	}
	require.Less(t, host.appliedVersions[deletion.TenantID], deletion.Version, "the host still has the deleted port")
}
