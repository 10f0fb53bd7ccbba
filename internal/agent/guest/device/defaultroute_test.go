package device

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/test/knownissues"
)

const (
	listDefaultRoutesCommand = "ip route show default; ip -6 route show default"
	applianceCommand         = "ip route replace default via 10.0.0.200; ip route replace default via fd00::200"
)

// createDualStackInterface returns a configured interface whose guest has then run command.
func createDualStackInterface(t *testing.T, command string) (*testNamespace, *testInterface) {
	n := newTestNamespace(t)
	i := n.createInterface(buildPort("10.0.0.10/24", "fd00::10/64"))
	n.configureAfter(i, "true")
	n.configureAfter(i, command)
	return n, i
}

// reloadDevice leaves only what an agent knows after its restart.
func (n *testNamespace) reloadDevice(i *testInterface) {
	devices, err := List(1)
	require.NoError(n.t, err)
	i.device = devices[0]
}

func TestDefaultRoutesReturnUnchanged(t *testing.T) {
	for name, command := range map[string]string{
		"appliance":     applianceCommand,
		"second route":  "ip route add default via 10.0.0.200 metric 5; ip route add default via fd00::200 metric 2000",
		"equal metrics": "ip route prepend default via 10.0.0.200; ip route append default via 10.0.0.201; ip route append default via fd00::200",
		"around another interface": "ip route append default via 10.0.0.200; ip route append default dev uplink; " +
			"ip route append default via 10.0.0.201",
		"behind another interface": "ip route prepend default dev uplink",
		"src and mtu": "ip route replace default via 10.0.0.1 src 10.0.0.10 mtu lock 1290; " +
			"ip route replace default via fe80::1 dev $link src fd00::10 mtu 1290",
		"onlink":         "ip route replace default via 192.0.2.9 dev $link onlink; ip route replace default via fd77::9 dev $link onlink",
		"no next hop":    "ip route replace default dev $link; ip -6 route replace default dev $link",
		"other settings": "ip route replace default via 10.0.0.1 proto static; ip route replace default via fe80::1 dev $link pref high",
		"multipath":      "ip route replace default nexthop via 10.0.0.200 weight 2 nexthop via 192.0.2.9 dev $link onlink",
		"multipath with another interface": "ip route add default metric 5 nexthop via 10.0.0.200 nexthop dev uplink; " +
			"ip route add default metric 5 nexthop via fd00::200 nexthop via fe80::2 dev uplink",
		"guest's subnet": "ip address add 192.168.7.5/24 brd + dev $link; ip route replace default via 192.168.7.1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, i := createDualStackInterface(t, command)
			n.waitForCarriers()
			expected := n.runCommand(listDefaultRoutesCommand)
			for range 2 {
				n.configureAfter(i, flapCommand)
				n.waitForCarriers()
				require.Equal(t, expected, n.runCommand(listDefaultRoutesCommand))
				n.reloadDevice(i)
				n.configureAfter(i, "true")
			}
		})
	}
}

// waitForCarriers returns when the kernel has cleared the linkdown flag of all routes, which it does in the background.
func (n *testNamespace) waitForCarriers() {
	n.runCommand(`timeout 30 sh -c 'while { ip route; ip -6 route; } | grep -qE "linkdown|dead"; do sleep 0.01; done'`)
}

func TestNextHopsReturnAfterAFlapDuringARestart(t *testing.T) {
	n, i := createDualStackInterface(t, applianceCommand)
	n.reloadDevice(i)
	n.configureAfter(i, flapCommand)
	require.Regexp(t, "^default via 10.0.0.200 .*\ndefault via fd00::200 .*\n$", n.runCommand(listDefaultRoutesCommand))
}

func TestMultipathRouteReturnsAfterAllOfItsLinksWereDown(t *testing.T) {
	n, i := createDualStackInterface(t, "ip route replace default nexthop via 10.0.0.200 nexthop dev uplink")
	n.configureAfter(i, "ip link set uplink down")
	n.configureAfter(i, flapCommand+"; ip link set $link down; ip link set uplink up; ip link set $link up")
	require.Regexp(t, "nexthop via 10.0.0.200 .*\n.*nexthop dev uplink", n.runCommand("ip route show default"))
}

// addEarlierAdvertisedRoute gives i the advertised route of a namespace that a2b6ac0 configured, which has the default metric.
func (n *testNamespace) addEarlierAdvertisedRoute(i *testInterface) {
	n.runCommand("echo 1024 >/proc/sys/net/ipv6/conf/%s/ra_defrtr_metric", i.device.Interface)
	socket, err := i.device.OpenSocket()
	require.NoError(n.t, err)
	defer socket.Close()
	var link guest.Link
	i.port.Message = &sessionv1.Port{Addresses: []*sessionv1.PortAddress{{}, {}}}
	link.SetPort(i.port)
	for deadline := time.Now().Add(time.Minute); !strings.Contains(n.runCommand("ip -6 route"), "proto ra metric 1024"); {
		require.Less(n.t, time.Now(), deadline, "the guest accepts no advertisement")
		socket.WriteFrames(link.BuildAnnouncements())
	}
}

func TestAdvertisedRouteIsNotRestored(t *testing.T) {
	for _, command := range []string{"ip route replace default via fd00::200", "ip route replace default via fe80::1 dev uplink"} {
		n, i := createDualStackInterface(t, command)
		n.waitForCarriers()
		expected := n.runCommand("ip -6 route show default")
		n.addEarlierAdvertisedRoute(i)
		n.configureAfter(i, "true")
		n.configureAfter(i, flapCommand)
		n.waitForCarriers()
		require.Equal(t, expected, n.runCommand("ip -6 route show default"))
	}
}

func TestShortenedAliasStillMarksTheGuestsRoutes(t *testing.T) {
	routers := [2]netip.Addr{netip.MustParseAddr("10.0.0.200"), netip.MustParseAddr("fd00::200")}
	d := Device{Record: Record{Layout: Layout{DefaultRouteRanks: [2]uint32{1, 1025}, Routers: routers, GuestFamilies: 3}}}
	d.Namespace = "/"
	for _, expected := range []Layout{
		{DefaultRouteRanks: [2]uint32{1, 0}, Routers: [2]netip.Addr{routers[0]}, GuestFamilies: 3}, {GuestFamilies: 3},
	} {
		d.Namespace += strings.Repeat("a", maxAliasLength+1-len(d.encodeAlias()))
		require.Equal(t, expected, parseAlias(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Alias: d.encodeAlias()}}).Layout)
	}
}

func TestNoRouteReplacesOneThatCannotReturn(t *testing.T) {
	for name, command := range map[string]string{
		"deleted prerequisite": "ip route add 192.0.2.9 dev $link; ip route replace default via 192.0.2.9; " +
			"ip address add fd77::5/64 dev $link nodad; ip route replace default via fd77::9",
		"daemon": "ip route replace default via 10.0.0.200 proto bgp; ip route replace default via fe80::1 dev $link proto bgp",
		"expiry": "ip route replace default via 10.0.0.1 proto dhcp; ip -6 route delete default; ip route add default via fd00::200 expires 999",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, i := createDualStackInterface(t, command)
			for range 2 {
				n.configureAfter(i, flapCommand)
				require.Empty(t, n.runCommand(listDefaultRoutesCommand))
				n.reloadDevice(i)
			}
			require.NoError(t, i.device.Reuse(i.device.Target))
			for _, command := range []string{"true", flapCommand} {
				n.configureAfter(i, command)
				require.Regexp(t, "^default via 10.0.0.1 .*\ndefault via fe80::1 .*\n$", n.runCommand(listDefaultRoutesCommand))
			}
		})
	}
}

func TestOnlyTheAgentsRoutesFollowAPortThatChangesWhileItsLinkIsDown(t *testing.T) {
	n, i := createDualStackInterface(t, "ip route add default via 10.0.0.200 metric 5; ip route add default via 192.0.2.9 dev $link onlink metric 6")
	i.port = buildPort("10.1.0.10/24")
	n.configureAfter(i, flapCommand)
	require.Regexp(t, "^default via 10.1.0.1 .*\ndefault via 192.0.2.9 .*\n$", n.runCommand(listDefaultRoutesCommand))
}

func TestRoutesThatTheGuestAddsAfterAFlapGetNoOthers(t *testing.T) {
	n, i := createDualStackInterface(t, applianceCommand)
	n.configureAfter(i, flapCommand+"; ip route add default dev uplink; ip route add default via fe80::2 dev $link metric 2000")
	require.Regexp(t, "^default dev uplink .*\ndefault via fe80::2 .*\n$", n.runCommand(listDefaultRoutesCommand))
}

// The alias has no room for the route. See journal/bugs/guests/link-flap-replaces-default-routes.md.
func TestKnownIssueRouteWithAttributesIsLostInAFlapDuringARestart(t *testing.T) {
	n, i := createDualStackInterface(t, "ip route replace default via 10.0.0.200 mtu 1290")
	n.reloadDevice(i)
	n.configureAfter(i, flapCommand)
	routes := n.runCommand("ip route show default")
	require.NotContains(t, routes, "via 10.0.0.1 ")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Regexp(t, "via 10.0.0.200 .*mtu 1290", routes) })
}

// The agent reads the routes after a notification. See journal/bugs/guests/link-flap-replaces-default-routes.md.
func TestKnownIssueRouteThatChangesRightBeforeAFlapReturnsAsItWas(t *testing.T) {
	n, i := createDualStackInterface(t, applianceCommand+"; "+flapCommand)
	routes := n.runCommand("ip route show default dev %s", i.device.Interface)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, routes, "via 10.0.0.1 ") })
}

// See journal/bugs/guests/link-flap-replaces-default-routes.md.
func TestKnownIssueSecondInterfaceDoesNotTakeOverALostDefaultRoute(t *testing.T) {
	n, first := createDualStackInterface(t, "true")
	second := n.createInterface(buildPort("10.1.0.10/24"))
	n.configureAfter(second, "true")
	first.port = buildPort("fd00::10/64")
	n.configureAfter(first, "true")
	n.configureAfter(second, "true")
	routes := n.runCommand("ip route show default")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, routes, "via 10.1.0.1") })
}
