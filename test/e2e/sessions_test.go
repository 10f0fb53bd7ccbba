package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestHostsLeaveASilentFrontend(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(c *cluster, frontend string) (undo func()){
		"paused": func(c *cluster, frontend string) func() { return c.pause(frontend) },
		"sessions-cannot-send": func(c *cluster, frontend string) func() {
			return c.dropPackets(frontend, fmt.Sprint("ip saddr $process th sport ",
				c.getProcess(frontend).Address.Port()))
		},
		"sessions-cannot-receive": func(c *cluster, frontend string) func() {
			return c.dropPackets(frontend, fmt.Sprint("ip daddr $process th dport ",
				c.getProcess(frontend).Address.Port()))
		},
		"without-feed": func(c *cluster, frontend string) func() { return c.dropPackets(frontend, dialedInput) },
	} {
		t.Run(name, func(t *testing.T) {
			startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
				silent := "frontend-1"
				working := "frontend-2"
				if l.getHost(t, l.tenants[1].clientHost).Frontend == working {
					silent, working = working, silent
				}
				undo := silence(l.cluster, silent)
				l.waitUntil(func(t *assert.CollectT) {
					require.EqualValues(t, defaultHostCount, l.getMetric(t, working, "fathom_frontend_sessions"))
				})
				l.requireProgress()
				l.requireNewVMsAnswer()
				undo()
			})
		})
	}
}

func TestVersionsAdvanceWhenFrontendsCannotUseUDP(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		l.dropPackets("frontend-1", "ip saddr $process meta l4proto udp")
		l.dropPackets("frontend-2", "ip daddr $process meta l4proto udp")
		l.requireProgress()
	})
}

func TestAllHostsReconnectWhileSomeAreStalled(t *testing.T) {
	const hostCount, stalledInterval, maxFrontendBytes = 900, 10, 400 << 20
	c := startCluster(t, devcluster.Size{Hosts: hostCount})
	var creations []*fathomv1.Operation
	var stalledHosts []uint32
	for host := uint32(1); host <= hostCount; host++ {
		creations = append(creations, newPortCreation(fmt.Sprint("vm-", host), host))
		if host%stalledInterval == 0 {
			stalledHosts = append(stalledHosts, host)
		}
	}
	n := c.createTenant("fleet", c.newPlacement(0, directPath), creations...)
	connection := n.openConnection(80)

	frontends := c.ListNames(inventory.Frontend)
	restart := c.kill(frontends...)
	n.write(newPortDeletions(creations)...)
	n.write(creations...)
	restart()
	// The stalls begin during the reconnection, so they meet dials, handshakes and first slices.
	for index, host := range stalledHosts {
		c.setHostFault(&simv1.HostFault{CutControlIn: index%2 == 0, CutControlOut: index%2 == 1}, host)
		time.Sleep(10 * time.Millisecond)
	}
	var last *fathomv1.WriteResponse
	for range 10 {
		n.write(newPortDeletions(creations)...)
		last = n.write(creations...)
	}
	c.waitForPendingHosts(last, stalledHosts...)
	for _, frontend := range frontends {
		require.Less(t, c.readPeakResidentBytes(t, frontend), uint64(maxFrontendBytes))
	}

	c.setHostFault(nil, stalledHosts...)
	c.waitUntilInForce(last)
	for index, result := range last.Results {
		require.Contains(t, c.getSimulatedHost(t, uint32(index+1)).PortIds, result.GetPort().Id)
	}
	connection.requireNoLoss(0, n.server)
}
