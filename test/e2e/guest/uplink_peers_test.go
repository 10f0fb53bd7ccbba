package guest

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireRefusedPeer waits until peer is unreachable for g, and requires that no packet passes and that trace agrees.
func (o *outside) requireRefusedPeer(g *guest, peer netip.Addr) {
	o.t.Helper()
	waitUntil(o.t, fmt.Sprint(peer, " is refused"), func() bool {
		_, err := g.try("ping -c 1 -W 1 %s", peer)
		return err != nil && o.cluster.runFathom("trace --tenant acme --from %s --to %s", g.name, peer)["reason"] == "outside_address"
	})
	requestCount := o.readKernelCounters()["IcmpInEchos"] + o.readKernelCounters()["Icmp6InEchos"]
	g.requireNoPingReply(peer)
	require.Equal(o.t, requestCount, o.readKernelCounters()["IcmpInEchos"]+o.readKernelCounters()["Icmp6InEchos"])
	require.Equal(o.t, "outside_address", o.cluster.runFathom("trace --tenant acme --from external --source-address %s --to %s", peer, g.name)["reason"])
}

func TestTenantsReachNeitherSpecialAddressesNorTheCluster(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	web.givePublicAddresses()
	c.allowFromOutside("acme")
	for _, peer := range []string{"198.18.0.1", "64:ff9b::a00:1"} {
		o.run("ip address add %s dev lo", peer)
		o.requireRefusedPeer(web, netip.MustParseAddr(peer))
	}

	web.requirePing(otherOutsideIPv4)
	c.runFathom("host enroll global --underlay-address %s:6081 --credentials %s", otherOutsideIPv4, filepath.Join(t.TempDir(), "host"))
	o.requireRefusedPeer(web, otherOutsideIPv4)

	web.requirePing(outsideIPv4)
	c.runFathom("cluster add global=%s --from %s --credentials %s", outsideIPv4, filepath.Join(c.Directory, "controller-1"), filepath.Join(t.TempDir(), "global"))
	o.requireRefusedPeer(web, outsideIPv4)
	web.requirePing(outsideIPv6)
}

func TestRestrictionOfAPoolWaitsForEveryUplink(t *testing.T) {
	o := startOutside(t, 2)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	web.givePublicAddresses()
	peer := netip.MustParseAddr("10.9.9.9")
	o.run("ip address add %s dev lo", peer)
	updatePool := func(flags string) error {
		_, err := tryFathom(t.Context(), fmt.Sprintf("address-pool update ipv4 %s --config %s", flags, c.GetClientConfigPath()))
		return err
	}
	waitUntil(t, "the uplinks permit the peer", func() bool { return updatePool("--private-destination 10.0.0.0/8") == nil })
	stream, receiver := web.startStream(peer), o.receiveStream()
	receiver.waitForNewDatagram(stream)

	unblock := c.blockControlTraffic("gateway-2")
	require.NoError(t, updatePool("--between-tenants"))
	for _, flags := range []string{"--between-tenants=false", "--clear private-destination", "--clear private-destination"} {
		err := updatePool(flags + " --timeout 5s")
		require.ErrorContains(t, err, "exit status 5")
		require.ErrorContains(t, err, "gateway-2; repeat the command")
	}
	unblock()
	waitUntil(t, "the uplinks refuse the peer", func() bool { return updatePool("--clear private-destination") == nil })
	receiver.requireNoNewDatagram(stream)
}

func TestPoolWithAnAddressInQuarantineCannotBeDeleted(t *testing.T) {
	c := startCluster(t, offloadForever)
	c.runFathom("address-pool create ipv4 --prefix %s", ipv4Pool)
	c.runFathom("public-address create ip --tenant acme")
	c.runFathom("public-address delete ip --tenant acme")
	waitUntil(t, "the address is released", func() bool { return fmt.Sprint(c.runFathom("address-pool get ipv4")["released_count"]) == "1" })
	_, err := tryFathom(t.Context(), "address-pool delete ipv4 --config "+c.GetClientConfigPath())
	require.ErrorContains(t, err, "1 of its addresses are in quarantine")
	c.runFathom("address-pool update ipv4 --quarantine 0s")
	c.runFathom("address-pool delete ipv4")
}
