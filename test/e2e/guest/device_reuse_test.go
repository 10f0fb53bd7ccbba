package guest

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReusedTAPHasNoPacketOfThePreviousTenant(t *testing.T) {
	c := startCluster(t, "")
	c.createTenant("other")
	h := c.hosts[0]
	peer := c.hosts[1].startGuest(20)
	first, second := h.createGuest("acme", 0, 10), h.createGuest("other", 0, 10)
	name := generateName("tap")
	namespace{t: t}.run("ip tuntap add %s mode tap && ip link set %[1]s txqueuelen 700", name)
	hypervisor, err := openTAP(name, 0)
	require.NoError(t, err)
	defer hypervisor.Close()
	payload := []byte("data of the first tenant")
	readPayload := func(timeout time.Duration) error {
		require.NoError(t, hypervisor.SetReadDeadline(time.Now().Add(timeout)))
		for frame := make([]byte, 2000); ; {
			if length, err := hypervisor.Read(frame); err != nil || bytes.Contains(frame[:length], payload) {
				return err
			}
		}
	}

	h.runFathom("port attach %s --tap %s", first.portID, name)
	sender := openIn(peer.namespace, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", nil) })
	for range 20 {
		_, err := sender.WriteToUDPAddrPort(payload, netip.AddrPortFrom(first.ipv4, 9))
		require.NoError(t, err)
	}
	waitUntil(t, "the packets are delivered", func() bool { return first.getCounter("delivered_gateway_packets") >= 20 })
	require.NoError(t, readPayload(waitTimeout))
	h.runFathom("port detach %s", first.portID)
	h.runFathom("port attach %s --tap %s", second.portID, name)
	require.ErrorIs(t, readPayload(200*time.Millisecond), os.ErrDeadlineExceeded)
	require.Contains(t, namespace{t: t}.run("ip link show %s", name), "qlen 700")
}

func TestRecreatedNamespaceGetsAnInterface(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	for _, flags := range []string{"--no-configure", ""} {
		oldNamespace, err := os.Open("/run/netns/" + vm.name)
		require.NoError(t, err)
		defer oldNamespace.Close()
		namespace{t: t}.run("ip netns delete %[1]s && flock /run ip netns add %[1]s", vm.name)
		vm.host.runFathom("port attach %s --netns %s %s", vm.portID, vm.name, flags)
		vm.run("ip link show eth0")
	}
	vm.requirePing("10.0.0.1")
}

// With the socket of the first host, the second one stands for a new enrollment of the first.
func TestDevicesOfAnEarlierEnrollmentCanBeAttachedAndDetached(t *testing.T) {
	c := startCluster(t, "")
	oldHost, newHost := c.hosts[0], c.hosts[1]
	kept, detached := oldHost.startGuest(10), oldHost.startGuest(11)
	tap := generateName("tap")
	vm := oldHost.createGuest("acme", 0, 12)
	oldHost.runFathom("port attach %s --tap %s", vm.portID, tap)
	kept.run("ip route add 172.16.0.0/12 via 10.0.0.1")
	c.runFathom("port move %s --tenant acme --host %s --wait", kept.name, newHost.Name)
	require.NoError(t, c.Stop(oldHost.Name))
	_, err := newHost.tryFathom("port detach %s", kept.portID)
	require.ErrorContains(t, err, "not_found", "the device belongs to another agent of the machine")

	newHost.Arguments[slices.Index(newHost.Arguments, newHost.socketPath)] = oldHost.socketPath
	newHost.socketPath = oldHost.socketPath
	newHost.restartGracefully()
	kept.host = newHost
	kept.attachNamespace()
	c.hosts[2].startGuest(13).requirePing(kept.ipv4)
	require.Contains(t, kept.run("ip route"), "172.16.0.0/12")
	newHost.runFathom("port attach %s --tap %s", vm.portID, tap)
	newHost.runFathom("port detach %s", detached.portID)
	require.NotContains(t, detached.run("ip link"), "eth0")
	newHost.restartGracefully()
	kept.requirePing("10.0.0.1")
}
