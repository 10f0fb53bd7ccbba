package guest

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// restoreBackup replaces the state of the only controller.
func (c *cluster) restoreBackup(backupPath string) {
	const name = "controller-1"
	dataDirectory := filepath.Join(c.Directory, "data", name)
	require.NoError(c.t, c.Kill(name))
	require.NoError(c.t, os.Rename(dataDirectory, dataDirectory+".old"))
	namespace{t: c.t}.run("%s cluster restore %s --credentials %s --data-dir %[4]s --revocations-from %[4]s.old",
		c.Command[0], backupPath, filepath.Join(c.Directory, name), dataDirectory)
	c.startProcesses(name)
}

func TestRestoredAddressWaitsForTheOperatorAndEveryUplink(t *testing.T) {
	o := startOutside(t, 2)
	c, former, keeper := o.cluster, o.cluster.hosts[0].startGuest(10), o.cluster.hosts[0].startGuest(11)
	o.run("ip route add 198.18.0.0/31 via 192.0.2.2") // gateway-1
	c.runFathom("address-pool create pair --prefix 198.18.0.0/31 --quarantine 0s")
	c.allowFromOutside("acme")
	addresses := map[*guest]any{}
	for _, g := range []*guest{former, keeper} {
		addresses[g] = c.runFathom("public-address create %s --tenant acme --pool pair", g.name)["address"]
		c.runFathom("port update %[1]s --tenant acme --public-address %[1]s --wait", g.name)
		o.waitForSuccess("ping -c 1 -W 0.2 %s", addresses[g])
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runFathom("cluster backup %s", backupPath)

	c.runFathom("port update %s --tenant acme --clear public-address --wait", former.name)
	c.runFathom("public-address delete %s --tenant acme", former.name)
	c.createTenant("other")
	waitUntil(t, "the other tenant has the address", func() bool {
		_, err := tryFathom(t.Context(), "public-address create ip --tenant other --pool pair --config "+c.GetClientConfigPath())
		return err == nil
	})

	// gateway-2 stays in the earlier epoch, in which the address belongs to the other tenant.
	require.NoError(t, c.Pause("gateway-2"))
	c.restoreBackup(backupPath)
	requireNoPackets := func(g *guest) {
		t.Helper()
		requestCounts := []int{g.readKernelCounters()["IcmpInEchos"], o.readKernelCounters()["IcmpInEchos"]}
		o.requireNoReply(addresses[g])
		g.requireNoPingReply(outsideIPv4)
		require.Equal(t, requestCounts, []int{g.readKernelCounters()["IcmpInEchos"], o.readKernelCounters()["IcmpInEchos"]})
	}
	requireSuspension := func() {
		t.Helper()
		c.runFathom("wait --tenant acme")
		requireNoPackets(former)
		requireNoPackets(keeper)
		require.Equal(t, "pool_unconfirmed", c.runFathom("trace --tenant acme --from %s --to %s", keeper.name, outsideIPv4)["reason"])
	}
	requireSuspension()
	require.Equal(t, "pending", c.runFathom("address-pool update pair --confirm-uplinks")["state"])
	requireSuspension()

	require.NoError(t, c.Resume("gateway-2"))
	o.waitForSuccess("ping -c 1 -W 0.2 %s", addresses[keeper])
	c.waitForDrops("pool_unconfirmed")

	// The uplinks know that the address has had another tenant.
	require.Equal(t, true, c.runFathom("public-address get %s --tenant acme", former.name)["lost"])
	requireNoPackets(former)
	c.runFathom("port update %s --tenant acme --clear public-address", former.name)
	c.runFathom("public-address delete %s --tenant acme", former.name)
	waitUntil(t, "the address is reserved again", func() bool {
		_, err := tryFathom(t.Context(), "public-address create new-ip --tenant acme --pool pair --config "+c.GetClientConfigPath())
		return err == nil
	})
	c.runFathom("port update %s --tenant acme --public-address new-ip", former.name)
	o.waitForSuccess("ping -c 1 -W 0.2 %s", addresses[former])
}

func TestUplinkThatIsEnrolledAfterTheConfirmationReleasesAReusedAddress(t *testing.T) {
	o := startOutside(t, 1)
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	address := netip.MustParseAddr("198.18.0.1")
	o.run("ip route add %s via 192.0.2.2", address)
	c.runFathom("address-pool create single --prefix %s/32 --quarantine 0s", address)
	c.runFathom("public-address create ip --tenant acme --pool single")
	c.runFathom("port update %s --tenant acme --public-address ip --wait", former.name)
	c.allowFromOutside("acme")
	c.runFathom("uplink delete gateway-1")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runFathom("cluster backup %s", backupPath)

	c.runFathom("uplink create gateway-1")
	c.runFathom("tenant delete acme --force")
	waitUntil(t, "the address is free", func() bool { return fmt.Sprint(c.runFathom("address-pool get single")["free_count"]) == "1" })
	waitUntil(t, "the uplink has recorded that", func() bool {
		_, err := tryFathom(t.Context(), "address-pool update single --between-tenants=false --config "+c.GetClientConfigPath())
		return err == nil
	})
	c.restoreBackup(backupPath)
	c.runFathom("wait --tenant acme")
	o.waitForNextHops(0)
	require.Equal(t, "ready", c.runFathom("address-pool update single --confirm-uplinks")["state"])
	stream, receiver := o.startStream(address), former.receiveStream()
	c.runFathom("uplink create gateway-1")
	o.waitForNextHops(1)
	require.Equal(t, true, c.runFathom("public-address get ip --tenant acme")["lost"])
	receiver.requireNoNewDatagram(stream)
	require.Zero(t, receiver.highestNumber.Load())
}

func TestConfirmationNeedsTheUplinksOfTheDiscardedWrites(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	tryUpdate := func(flags string) error {
		_, err := tryFathom(t.Context(), fmt.Sprintf("address-pool update ipv4 %s --config %s", flags, c.GetClientConfigPath()))
		return err
	}
	c.runFathom("uplink delete gateway-2")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runFathom("cluster backup %s", backupPath)
	c.runFathom("uplink create gateway-2")
	waitUntil(t, "the uplinks have recorded that", func() bool { return tryUpdate("--between-tenants=false") == nil })

	c.blockTCP("gateway-2")
	c.restoreBackup(backupPath)
	waitUntil(t, "gateway-1 answers", func() bool { return c.runFathom("uplink get gateway-1")["state"] == "open" })
	require.ErrorContains(t, tryUpdate("--confirm-uplinks"), "the discarded writes had uplink gateway-2")
	_, err := tryFathom(t.Context(), "address-pool create extra --prefix 198.18.0.0/24 --config "+c.GetClientConfigPath())
	require.ErrorContains(t, err, "the discarded writes had uplink gateway-2")
	c.runFathom("uplink create gateway-2")
	require.Equal(t, "pending", c.runFathom("address-pool update ipv4 --confirm-uplinks")["state"])
	require.NoError(t, c.Kill("gateway-2"))
	c.runFathom("uplink delete gateway-2")
	waitUntil(t, "the pool is ready", func() bool { return c.runFathom("address-pool get ipv4")["state"] == "ready" })
	c.runFathom("address-pool update ipv6 --confirm-uplinks")
}

func TestRecoveredPoolsCarryPacketsAsEachIsConfirmed(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	public := web.givePublicAddresses()
	c.allowFromOutside("acme")
	require.NoError(t, c.Stop("controller-1"))
	namespace{t: t}.run("%s cluster recover --data-dir %s --survivors controller-1", c.Command[0], filepath.Join(c.Directory, "data", "controller-1"))
	c.startProcesses("controller-1")
	c.runFathom("wait --tenant acme")
	for index, pool := range []string{"ipv4", "ipv6"} {
		o.requireNoReply(public[index])
		c.runFathom("address-pool update %s --confirm-uplinks", pool)
		o.waitForSuccess("ping -c 1 -W 0.2 %s", public[index])
	}
}
