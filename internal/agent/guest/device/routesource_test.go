package device

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstAddressIsTheSourceForTheOutside(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.20/24", "fd00::20/64", "fd00::21/64"))
	for _, prefixes := range [][]string{
		{"10.0.0.20/24", "fd00::20/64", "fd00::21/64"},
		{"10.0.0.10/24", "fd00::21/64", "10.0.0.20/24", "fd00::20/64", "2001:db8:1::5/64"},
		{"10.1.0.30/24", "fd00::30/64", "10.0.0.20/24", "fd00::20/64"},
		{"10.0.0.20/24", "fd00::20/64"},
	} {
		i.port = buildPort(prefixes...)
		for _, command := range []string{"true", flapCommand, flapCommand} {
			n.configureAfter(i, command)
			n.waitForCarriers()
			for index, destination := range []string{"198.51.100.1", "2001:db8::1"} {
				require.Contains(t, n.runCommand("ip route get %s", destination), "src "+i.port.Addresses[index].String()+" ")
			}
			if command == flapCommand {
				n.reloadDevice(i)
			}
		}
	}
}

func TestAddressThatArrivesWhileTheLinkIsDownKeepsTheSource(t *testing.T) {
	n, i := createDualStackInterface(t, "true")
	i.port = buildPort("10.0.0.5/24", "10.0.0.10/24", "fd00::10/64", "fd00::11/64")
	n.runCommand("ip link set %s down", i.device.Interface)
	require.Error(t, i.device.Configure(i.port, nil, nil), "a link that is down takes no route")
	n.reloadDevice(i)
	n.configureAfter(i, "ip link set $link up")
	n.waitForCarriers()
	n.configureAfter(i, "true")
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "src 10.0.0.5 ")
	require.Contains(t, n.runCommand("ip route get 2001:db8::1"), "src fd00::10 ")
}

func TestRouteOfAnEarlierReleaseGetsASourceWhenTheAddressesAreReordered(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24", "10.0.0.11/24"))
	n.configureAfter(i, "true")
	n.configureAfter(i, "ip route replace default via 10.0.0.1")
	i.port = buildPort("10.0.0.11/24", "10.0.0.10/24")
	n.configureAfter(i, "true")
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "src 10.0.0.11 ")
}

func TestGuestsOwnSourceStays(t *testing.T) {
	n, i := createDualStackInterface(t, "ip route replace default via 10.0.0.1 src 10.0.0.10")
	i.port = buildPort("10.0.0.5/24", "10.0.0.10/24")
	n.configureAfter(i, "true")
	require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "src 10.0.0.10 ")
}
