package guest

import (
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
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	const address = "198.18.0.1"
	o.run("ip route add %s via 192.0.2.2", address) // gateway-1
	c.runFathom("address-pool create single --prefix %s/32 --quarantine 0s", address)
	c.runFathom("public-address create ip --tenant acme --pool single")
	c.runFathom("port update %s --tenant acme --public-address ip --wait", former.name)
	c.allowFromOutside("acme")
	o.waitForSuccess("ping -c 1 -W 0.2 %s", address)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runFathom("cluster backup %s", backupPath)

	c.runFathom("port update %s --tenant acme --clear public-address --wait", former.name)
	c.runFathom("public-address delete ip --tenant acme")
	c.createTenant("other")
	waitUntil(t, "the other tenant has the address", func() bool {
		_, err := tryFathom(t.Context(), "public-address create ip --tenant other --pool single --config "+c.GetClientConfigPath())
		return err == nil
	})

	// gateway-2 stays in the earlier epoch, in which the address belongs to the other tenant.
	require.NoError(t, c.Pause("gateway-2"))
	c.restoreBackup(backupPath)
	requireSuspension := func() {
		t.Helper()
		c.runFathom("wait --tenant acme")
		requestCounts := []int{former.readKernelCounters()["IcmpInEchos"], o.readKernelCounters()["IcmpInEchos"]}
		o.requireNoReply(address)
		former.requireNoPingReply(outsideIPv4)
		require.Equal(t, requestCounts, []int{former.readKernelCounters()["IcmpInEchos"], o.readKernelCounters()["IcmpInEchos"]})
		require.Equal(t, "pool_unconfirmed", c.runFathom("trace --tenant acme --from %s --to %s", former.name, outsideIPv4)["reason"])
	}
	requireSuspension()
	require.Equal(t, "pending", c.runFathom("address-pool update single --confirm-uplinks")["state"])
	requireSuspension()

	require.NoError(t, c.Resume("gateway-2"))
	o.waitForSuccess("ping -c 1 -W 0.2 %s", address)
	c.waitForDrops("pool_unconfirmed")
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
