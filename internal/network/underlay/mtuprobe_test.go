package underlay_test

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/test/addresses"
)

func TestMTUProbeIgnoresOnlyALearnedPathMTU(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	// The thread ends with the test, because it stays locked.
	runtime.LockOSThread()
	var namespaces []*os.File
	for range 3 {
		require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
		namespace, err := os.Open("/proc/thread-self/ns/net")
		require.NoError(t, err)
		defer namespace.Close()
		namespaces = append(namespaces, namespace)
	}
	host, router, gateway := namespaces[0], namespaces[1], namespaces[2]
	runScript := func(namespace *os.File, script string) {
		require.NoError(t, unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		command := exec.Command("sh", "-ec", script)
		command.ExtraFiles = []*os.File{host, gateway}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	for _, namespace := range namespaces {
		runScript(namespace, "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
	}
	runScript(router, `ip link add host up type veth peer name eth0 netns /proc/self/fd/3
		ip link add gateway up type veth peer name eth0 netns /proc/self/fd/4
		ip address add 192.0.2.1/24 dev host; ip address add fd00:1::1/64 dev host
		ip address add 198.51.100.1/24 dev gateway; ip address add fd00:2::1/64 dev gateway
		echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding`)
	runScript(host, `ip link set eth0 up; ip address add 192.0.2.2/24 dev eth0; ip address add fd00:1::2/64 dev eth0
		ip route add default via 192.0.2.1; ip route add default via fd00:1::1`)
	runScript(gateway, "ip link set eth0 up; ip address add 198.51.100.2/24 dev eth0; ip address add fd00:2::2/64 dev eth0")
	for _, namespace := range namespaces {
		runScript(namespace, addresses.BuildWaitCommand("fd00::/16", "fe80::/64"))
	}

	payload := make([]byte, 1452)
	for _, hops := range [][3]string{{"192.0.2.2", "192.0.2.1", "198.51.100.2"}, {"fd00:1::2", "fd00:1::1", "fd00:2::2"}} {
		source := netip.MustParseAddr(hops[0])
		destination := netip.AddrPortFrom(netip.MustParseAddr(hops[2]), 6081)
		runScript(gateway, "")
		receiver, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(destination))
		require.NoError(t, err)
		defer receiver.Close()
		runScript(router, "ip link set gateway mtu 1400")
		runScript(host, "")
		for deadline := time.Now().Add(time.Minute); underlay.FitsPathMTU(source, destination, len(payload)); {
			require.NoError(t, underlay.SendMTUProbe(source, destination, payload))
			require.True(t, time.Now().Before(deadline), "the kernel did not learn the path MTU")
			time.Sleep(10 * time.Millisecond)
		}

		runScript(router, "ip link set gateway mtu 1500")
		runScript(host, "")
		require.False(t, underlay.FitsPathMTU(source, destination, len(payload)))
		require.NoError(t, underlay.SendMTUProbe(source, destination, payload))
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
		length, err := receiver.Read(make([]byte, 2*len(payload)))
		require.NoError(t, err)
		require.Equal(t, len(payload), length)

		runScript(host, "ip route add "+hops[2]+" via "+hops[1]+" mtu 1450")
		require.ErrorIs(t, underlay.SendMTUProbe(source, destination, payload), unix.EMSGSIZE)
	}
}
