package device

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestUnknownPortDeletesNoAddressOfTheGuest(t *testing.T) {
	for name, test := range map[string]struct{ oldAddresses, guestAddresses, newAddresses string }{
		"same subnet":  {"10.0.0.10/24 fd00::10/64", "10.0.0.99/24 fd00::99/64", "10.0.0.11/24 fd00::11/64"},
		"other subnet": {"10.0.0.10/24 fd00::10/64", "192.168.7.5/24 fd77::5/64", "10.1.0.11/24 fd01::11/64"},
		"new IPv6":     {"10.0.0.10/24", "fd77::5/64", "10.0.0.11/24 fd00::11/64"},
		"new IPv4":     {"fd00::10/64", "192.168.7.5/24", "10.0.0.11/24 fd00::11/64"},
		"only IPv6":    {"fd00::10/64", "192.168.7.5/24", "fd00::11/64"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNamespace(t)
			d := n.createInterface(buildPort()).device
			for address := range strings.FieldsSeq(test.oldAddresses + " " + test.guestAddresses) {
				attributes := map[bool]string{false: "brd +", true: "nodad"}[strings.Contains(address, ":")]
				n.runCommand("ip address add %s dev %s %s", address, d.Interface, attributes)
			}
			for _, old := range listAssignments(buildPort(strings.Fields(test.oldAddresses)...)) {
				n.runCommand("ip route add default via %s dev %s", old.router, d.Interface)
			}
			former := UnknownPort
			for _, addresses := range []string{test.newAddresses, strings.ReplaceAll(test.newAddresses, "11/", "12/")} {
				port := buildPort(strings.Fields(addresses)...)
				require.NoError(t, d.Configure(port, former, nil))
				former = port
				require.Subset(t, strings.Fields(n.runCommand("ip address")), strings.Fields(addresses+" "+test.guestAddresses))
				paths := n.getPaths()
				require.Contains(t, paths, "2001:db8::1")
				for destination, path := range paths {
					require.Contains(t, addresses, strings.Fields(path)[1]+"/", "source for %s", destination)
				}
			}
		})
	}
}

func TestInheritedAddressIsNoSourceAfterAFlap(t *testing.T) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort())
	n.runCommand("for number in 10 99; do ip address add 10.0.0.$number/24 brd + dev %s; done", i.device.Interface)
	i.port = buildPort("10.0.0.11/24")
	require.NoError(t, i.device.Configure(i.port, UnknownPort, nil))
	for _, command := range []string{"true", flapCommand} {
		n.configureAfter(i, command)
		require.Contains(t, n.runCommand("ip route get 198.51.100.1"), "src 10.0.0.11")
	}
}

func TestUnknownPortKeepsTheGuestsOnlyAddressOutsideItsSubnets(t *testing.T) {
	for address, attributes := range map[string]string{"192.168.7.5/24": "brd +", "fd77::5/64": "nodad"} {
		n := newTestNamespace(t)
		d := n.createInterface(buildPort()).device
		n.runCommand("ip address add %s dev %s %s", address, d.Interface, attributes)
		require.NoError(t, d.Configure(buildPort("10.0.0.10/24", "fd00::10/64"), UnknownPort, nil))
		require.Subset(t, strings.Fields(n.runCommand("ip address")), []string{address, "10.0.0.10/24", "fd00::10/64"})
	}
}

func TestDefaultRouteOfAnEarlierReleaseFollowsAnUnknownPort(t *testing.T) {
	for name, test := range map[string]struct {
		isForwarding bool
		addresses    string
	}{"forwarding port": {true, "10.0.0.5"}, "two candidates": {false, "10.0.0.5 192.168.7.5"}} {
		t.Run(name, func(t *testing.T) {
			n := newTestNamespace(t)
			i := n.createInterface(buildPort())
			n.runCommand("for address in %s; do ip address add $address/24 brd + dev %s; done; ip route add default via 10.0.0.1",
				test.addresses, i.device.Interface)
			i.port = buildPort("10.1.0.5/24")
			i.port.Message = &sessionv1.Port{IpForwarding: test.isForwarding}
			require.NoError(t, i.device.Configure(i.port, UnknownPort, nil))
			for _, command := range []string{"true", "ip address flush dev $link to 10.0.0.5", flapCommand} {
				n.configureAfter(i, command)
				require.Regexp(t, "via 10.1.0.1 .*src 10.1.0.5", n.runCommand("ip route get 198.51.100.1"))
			}
		})
	}
}
