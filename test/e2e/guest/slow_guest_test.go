package guest

import (
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The test measures the start of another tenant's guest in packets that the slow guest receives meanwhile. A start that
// waits for their delivery takes all of them on any machine, whereas load slows the delivery as much as the start.
func TestHeldPacketsOfASlowGuestDelayNoUpdate(t *testing.T) {
	const heldCount = 4000
	c := startCluster(t, "")
	c.createTenant("other")
	h := c.hosts[0]
	sender := openIn(c.hosts[1].startGuest(20).namespace, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", nil) })
	// Each datagram passes a million rules.
	slow := createNamespace(t)
	slow.run(`{ echo 'table ip guest { chain rules {'; yes 'udp sport 1 drop' | head -n 1000
		echo '}; chain input { type filter hook input priority 0'; yes 'udp dport 9 jump rules' | head -n 1000; echo '}; }'; } | nft -f -`)
	portID := c.runFathom("port create slow --tenant acme --host %s --address 10.0.0.10 --wait", h.Name)["id"]
	for range heldCount {
		_, err := sender.WriteToUDPAddrPort(make([]byte, 1000), netip.MustParseAddrPort("10.0.0.10:9"))
		require.NoError(t, err)
	}
	var attaching sync.WaitGroup
	defer attaching.Wait()
	defer slow.run("ip link set eth0 down")
	attaching.Go(func() {
		_, err := h.tryFathom("port attach %s --netns %s", portID, slow.name)
		assert.NoError(t, err)
	})
	slow.waitForSuccess("ip route | grep default")
	initialCount := slow.readKernelCounters()["UdpNoPorts"]
	h.createGuest("other", 0, 10).attachNamespace()
	finalCount := slow.readKernelCounters()["UdpNoPorts"]
	require.Less(t, finalCount-initialCount, heldCount/10, "packets delivered during the other guest's start")
	// A low count proves nothing if the packets were dropped, or if their delivery had ended before the start.
	waitUntil(t, "the delivery continues", func() bool { return slow.readKernelCounters()["UdpNoPorts"] > finalCount })
}
