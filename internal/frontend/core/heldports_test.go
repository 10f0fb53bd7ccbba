package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

func (h *testHost) addPortDigests(hello *sessionv1.Hello) {
	if h.sendsPortDigests {
		var digests sessioncodec.BucketDigests
		for portID, port := range h.ports {
			digests.AddPort(portID, sessioncodec.HashPort(port))
		}
		hello.PortDigests = digests[:]
	}
}

// takeMaxPortCount returns the most ports in one update since its previous call.
func (h *testHost) takeMaxPortCount() (portCount int) {
	for _, update := range h.updates {
		portCount = max(portCount, len(update.Ports))
	}
	h.updates = nil
	return portCount
}

// writeUnnoticed changes the replica without telling the frontend, as a snapshot does, and returns the version.
func (c *testCluster) writeUnnoticed(operations ...*fathomv1.Operation) (tenantID, version uint64) {
	frontend := c.frontend
	c.frontend = New(frontend.config, c.state)
	result, err := c.tryWrite(testTenant, operations...)
	require.NoError(c.t, err)
	c.frontend = frontend
	return result.TenantID, result.Version
}

func TestCrowdedHostGetsNoLargeUpdateInANewSessionOrAfterASnapshot(t *testing.T) {
	for name, trigger := range map[string]func(*testCluster){
		"session":         func(c *testCluster) { c.hosts[0].connect() },
		"tenant snapshot": func(c *testCluster) { c.frontend.HandleSnapshot([]int{1, 2}) },
		"system snapshot": func(c *testCluster) { c.frontend.HandleSnapshot([]int{0, 1, 2}) },
	} {
		t.Run(name, func(t *testing.T) {
			const portCount = 9000
			c := newCrowdedCluster(t, portCount)
			host := c.hosts[0]
			resynchronize := func() {
				trigger(c)
				c.advanceStablePosition()
				c.writeUnrelatedChange()
				c.advanceTime(time.Second)
			}
			host.takeMaxPortCount()
			host.sendsPortDigests, host.allowsPortRefresh = true, true
			host.connect()
			c.deliverMessages()
			resynchronize()
			require.Zero(t, host.takeMaxPortCount())

			c.writeUnnoticed(newDeletePort("vm-0-0"), parseOperation(`update_port: {name: "vm-0-1", addresses: "10.0.200.1"}`),
				newCreatePort(&fathomv1.CreatePort{Name: "new", Host: "host-0"}))
			resynchronize()
			host.checkPorts()
			require.Less(t, host.takeMaxPortCount(), 50)

			tenantID, version := c.writeUnnoticed(newSearchDomainChange("first.example"), newDeletePort("new"))
			host.isSilent = true
			resynchronize()
			require.Equal(t, portCount-1, len(host.ports), "the bindings are exact at once") //nolint:testifylint // Len prints the ports.
			require.Less(t, host.countPortsWithDomain("first.example"), portCount-1)
			require.Less(t, host.appliedVersions[tenantID], version)

			resynchronize() // It interrupts the refresh.
			host.isSilent = false
			host.applyPendingUpdates()
			c.advanceTime(time.Second)
			host.checkPorts()
			require.GreaterOrEqual(t, host.appliedVersions[tenantID], version)
			require.LessOrEqual(t, host.takeMaxPortCount(), maxRefreshedPortCount)
		})
	}
}

func TestSnapshotDuringARefreshCausesNoLargeUpdate(t *testing.T) {
	const portCount = 17_000
	c := newCrowdedCluster(t, portCount)
	host := c.hosts[0]
	host.sendsPortDigests, host.allowsPortRefresh = true, true
	host.connect()
	c.advanceTime(time.Second)
	host.takeMaxPortCount()
	host.isSilent = true
	c.write(testTenant, newSearchDomainChange("first.example"))
	c.deliverMessages()
	require.Equal(t, maxRefreshedPortCount, host.countPortsWithDomain("first.example"))

	host.isSilent = false
	host.sendReport(host.buildReport())
	c.frontend.HandleSnapshot([]int{0, 1, 2})
	// The refresh runs before the snapshot's own update.
	sessionQueue := c.loop.scheduler.queues[sessionQueueID]
	sessionQueue.virtualTime += time.Second
	c.loop.scheduler.updateQueue(sessionQueue)
	c.advanceTime(time.Second)
	require.Equal(t, portCount, host.countPortsWithDomain("first.example"))
	require.LessOrEqual(t, host.takeMaxPortCount(), maxRefreshedPortCount)
}
