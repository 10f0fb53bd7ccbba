package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/test/knownissues"
)

// injectPanics makes the calls at site for which shouldPanic returns true panic.
func (c *testCluster) injectPanics(t *testing.T, site containment.Site, shouldPanic func() bool) (remove func()) {
	c.state.Failures = containment.NewRecorder()
	containment.SetInjectorForTest(func(called containment.Site, _ uint64) bool { return called == site && shouldPanic() })
	remove = func() { containment.SetInjectorForTest(nil) }
	t.Cleanup(remove)
	return remove
}

func TestLastClaimOfAHostExceptsAPortThatItWasToldToDrop(t *testing.T) {
	for _, site := range []containment.Site{containment.SitePort, containment.SiteChange} {
		t.Run(string(site), func(t *testing.T) {
			c := newTestCluster(t, 1)
			host, port := c.hosts[0], c.createPort("web", 0, "10.0.0.10")
			c.advanceTime(time.Second)
			require.Contains(t, c.frontend.PublishSettlement().CoveredHostIds, host.id)

			session := host.session
			host.session = nil // The frontend gets no further report.
			c.injectPanics(t, site, func() bool { return true })
			c.write(testTenant, parseOperation(`update_port: {name: "web", max_packets_per_second: 1000}`))
			c.advanceTime(10 * time.Millisecond)
			require.Zero(t, session.ports.Len())
			c.loop.CloseSession(c.now, session)

			claim := listOtherHosts(c.frontend.PublishSettlement())[host.id].Hosts[0]
			require.Equal(t, []uint64{port.TenantId, 0}, claim.Exceptions)
		})
	}
}

func TestHostThatGetsOnlySomePortsOfANewTenantShowsNoVersion(t *testing.T) {
	c := newTestCluster(t, 1)
	host, callCount := c.hosts[0], 0
	host.allowsPortRefresh = true
	removePanics := c.injectPanics(t, containment.SitePort, func() bool { callCount++; return callCount > 1 })
	const creation = `create_port: {name: %q, host: %q}`
	written := c.write(testTenant,
		parseOperation(creation, "first", formatHostName(0)), parseOperation(creation, "second", formatHostName(0)))
	c.advanceTime(time.Second)
	require.Equal(t, 1, host.session.ports.Len())
	getAppliedVersion := func() uint64 { return c.loop.DescribeHost(c.now, host.id).Tenants[0].AppliedVersion }
	require.Zero(t, getAppliedVersion())

	// A new session has not tried to encode the ports when it learns of the host's version.
	host.disconnect()
	host.connect()
	request := &queryv1.WaitRequest{TenantId: written.TenantID, Version: written.Version, HostIds: []uint64{host.id}}
	response, _ := c.loop.waits.evaluate(request)
	require.Empty(t, response.ConfirmedHostIds)

	removePanics()
	c.advanceTime(time.Second)
	require.Equal(t, written.Version, getAppliedVersion())
}

func TestSnapshotListsOnlyTheChangedPortsOfADeadHost(t *testing.T) {
	f := newTrackedFlow(t)
	dead := f.hosts[2]
	dead.disconnect()
	loadSnapshot := func() {
		f.frontend.HandleSnapshot([]int{model.ShardOfID(f.web.TenantId)})
		require.True(t, dead.session.isTrackedWhileClosed())
	}
	loadSnapshot()
	require.NotContains(t, f.listPeers(2), 2)

	frontend := f.frontend
	f.frontend = New(frontend.config, f.state)
	f.createPort("skipped", 2, "10.0.0.99")
	f.frontend = frontend
	loadSnapshot()
	require.Contains(t, f.listPeers(2), 2)
}

func TestUnacknowledgedPortOfADeadHostStaysListedThroughAQuarantine(t *testing.T) {
	f := newTrackedFlow(t)
	dead := f.hosts[2]
	dead.isSilent = true
	f.createPort("unacknowledged", 2, "10.0.0.99")
	dead.disconnect()
	f.injectPanics(t, containment.SiteChange, func() bool { return true })
	f.hosts[0].session, f.hosts[1].session = nil, nil
	f.writeUnrelatedChange()
	require.Contains(t, f.listPeers(2), 2)
}

// After a crash of the frontend, the host would keep the port and move to another one.
func TestKnownIssueQuarantineAtAFrontendRemovesUnchangedPorts(t *testing.T) {
	c := newTestCluster(t, 1)
	c.createPort("web", 0, "10.0.0.10")
	c.advanceTime(time.Second)
	session := c.hosts[0].session
	require.Equal(t, 1, session.ports.Len())
	c.hosts[0].session = nil // The test host would refuse the removal.
	c.injectPanics(t, containment.SiteChange, func() bool { return true })
	c.write(testTenant, parseOperation(`create_port: {name: "unbound"}`))
	c.advanceTime(10 * time.Millisecond)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, session.ports.Len()) })
}
