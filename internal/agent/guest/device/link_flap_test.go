package device

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// configureAfter runs command, in which $link is the interface, and then configures it.
func (n *testNamespace) configureAfter(i *testInterface, command string) {
	n.runCommand("link=%s; %s", i.device.Interface, command)
	require.NoError(n.t, i.device.Configure(i.port, i.port, nil))
}

const flapCommand = "ip link set $link down; ip link set $link up"

func TestDefaultRouteReturnsAheadOfABackupWithItsMetric(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24"))
	for _, command := range []string{"true", "ip route append default dev uplink", flapCommand} {
		n.configureAfter(i, command)
		require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "via 10.0.0.1")
	}
	n.reloadDevice(i)
	n.configureAfter(i, flapCommand)
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "via 10.0.0.1")
}

func TestDefaultRouteReturnsWithItsRouter(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24"))
	n.configureAfter(i, "true")
	i.port = buildPort("10.1.0.10/24", "10.0.0.10/24")
	for _, command := range []string{"true", flapCommand} {
		n.configureAfter(i, command)
		require.Regexp(t, "via 10.0.0.1 .* src 10.1.0.10", n.runCommand("ip route get 198.51.100.1"))
	}
	n.reloadDevice(i)
	n.configureAfter(i, flapCommand)
	require.Regexp(t, "via 10.0.0.1 .* src 10.1.0.10", n.runCommand("ip route get 198.51.100.1"))
}

func TestIPv6AddressesOfAnEarlierReleaseReturnInTheirOrder(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("fd00::5/64", "fd00::6/64"))
	i.device.AddressesHash = 0
	for _, command := range []string{"for number in 6 5; do ip address add fd00::$number/64 dev $link nodad; done", flapCommand} {
		n.configureAfter(i, command)
		require.Contains(t, n.runCommand("ip route get fd00::2"), "src fd00::5")
	}
}

func TestStandbyRouteYieldsToADefaultRouteOfAnotherTable(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24"))
	const addCommand = "ip route add default dev uplink table default"
	n.configureAfter(i, "ip route add default dev uplink")
	n.configureAfter(i, "ip route delete default; "+flapCommand)
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "via 10.0.0.1")
	for _, command := range []string{addCommand, flapCommand} {
		n.configureAfter(i, command)
		require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "dev uplink")
	}
}

func TestOutdatedRecordAloneIsNoOtherPort(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24"))
	n.configureAfter(i, "true")
	saved := buildPort("10.0.0.11/24")
	require.True(t, i.device.HasOtherPort(saved))
	n.runCommand("ip -4 address flush dev %[1]s; ip address add 10.0.0.11/24 brd + dev %[1]s", i.device.Interface)
	require.False(t, i.device.HasOtherPort(saved))
}

func TestRemovedRouterDoesNotReturn(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24"))
	for _, command := range []string{
		"true", "ip route replace default via 10.0.0.200", "ip route replace default dev uplink", "ip route delete default; " + flapCommand,
	} {
		n.configureAfter(i, command)
	}
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "via 10.0.0.1 ")
}
