package guest

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// waitForProblem returns when the output of `fathom status` contains text.
func (c *cluster) waitForProblem(text string) {
	c.t.Helper()
	waitUntil(c.t, "the status says: "+text, func() bool {
		status, _ := namespace{t: c.t}.try("%s status --config %s", c.Command[0], c.GetClientConfigPath())
		return strings.Contains(status, text)
	})
}

// singleAddress is the only one of the pool "single".
var singleAddress = netip.MustParseAddr("198.18.0.1")

// streamToSingleAddress gives singleAddress to a guest of acme, and returns once that receives a stream through gateway-1.
func (o *outside) streamToSingleAddress() (*datagramStream, *streamReceiver) {
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	o.run("ip route add %s via 192.0.2.2", singleAddress)
	c.runFathom("address-pool create single --prefix %s/32 --quarantine 0s", singleAddress)
	c.runFathom("public-address create ip --tenant acme --pool single")
	c.runFathom("port update %s --tenant acme --public-address ip --wait", former.name)
	c.allowFromOutside("acme")
	stream, receiver := o.startStream(singleAddress), former.receiveStream()
	receiver.waitForNewDatagram(stream)
	return stream, receiver
}

// reuseSingleAddress deletes the uplink gateway-1 and acme, and gives singleAddress to another tenant.
func (c *cluster) reuseSingleAddress() {
	c.runFathom("uplink delete gateway-1")
	c.runFathom("tenant delete acme --force")
	waitUntil(c.t, "the other tenant has the address", func() bool {
		_, err := tryFathom(c.t.Context(), "public-address create ip --tenant other --pool single --config "+c.GetClientConfigPath())
		return err == nil
	})
}

// The former tenant's host and the other gateway miss the deletion of the uplink and the reuse of the address.
func TestDeletedUplinkStaysClosedAfterAStartFromAStalePeer(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	c.createTenant("other")
	stream, receiver := o.streamToSingleAddress()
	require.NoError(t, c.Kill("gateway-1", "frontend-1"))
	unblock := c.blockTCP("gateway-2")
	c.reuseSingleAddress()
	require.NoError(t, c.Kill("controller-1"))
	c.blockTCP("controller-1") // The kernel would still send the changes in its sockets.
	unblock()
	c.startProcesses("gateway-1")
	receiver.requireNoNewDatagram(stream)
	require.Empty(t, o.uplinks[0].run("ip route show table all dev fathom0 %s", singleAddress))
}

// The operator deletes an uplink that still runs, against the manual. It is cut off together with the former tenant's host.
func TestKnownIssueDeletedRunningUplinkDeliversAReusedAddress(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	c.createTenant("other")
	stream, receiver := o.streamToSingleAddress()
	require.NoError(t, c.Kill("frontend-1"))
	c.blockControlTraffic("gateway-1")
	c.reuseSingleAddress()
	sentCount := stream.sentCount.Load()
	for deadline := time.Now().Add(waitTimeout); receiver.highestNumber.Load() <= sentCount && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, receiver.highestNumber.Load(), sentCount) })
}

// The operator may delete an uplink that is disconnected from the outside, and the gateway may not learn that.
func TestUplinkReopensOnlyWithAController(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	address := web.givePublicAddresses()[0]
	c.allowFromOutside("acme")
	stream, receiver := o.startStream(address), web.receiveStream()
	o.run("ip link set %s down", o.uplinks[0].name)
	waitUntil(t, "the uplink is closed", func() bool { return c.runFathom("uplink get gateway-1")["state"] == "closed" })

	unblock := c.blockControlTraffic("gateway-1")
	o.run("ip link set %s up && ip route add %s via 192.0.2.2", o.uplinks[0].name, address)
	o.waitForSuccess("ping -c 1 -W 0.2 192.0.2.2")
	receiver.requireNoNewDatagram(stream)
	unblock()
	receiver.waitForNewDatagram(stream)
}

func TestUplinkWithoutAnOutsideInterfaceStaysClosed(t *testing.T) {
	c := startCluster(t, offloadForever)
	require.NoError(t, c.SetUplinkNamespace("gateway-1", createNamespace(t).name))
	c.startProcesses("gateway-1")
	c.runFathom("uplink create gateway-1")
	c.waitForProblem("uplink gateway-1 is closed: no outside interface has a carrier")
}

// The host uses only gateway-2, whose last membership lacks the uplink.
func TestGatewayWithoutAControllerFindsARestartedUplink(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	web.givePublicAddresses()
	web.requirePing(outsideIPv4)
	require.NoError(t, c.Stop("gateway-1"))
	waitUntil(t, "the membership has one gateway", func() bool { return len(c.runFathom("status")["gateways"].([]any)) == 1 })
	web.requireNoPingReply(outsideIPv4)
	require.NoError(t, c.Kill("frontend-1"))
	c.blockTCP("gateway-2")
	c.startProcesses("gateway-1")
	web.waitForSuccess("ping -c 1 -W 0.2 %s", outsideIPv4)
}

func TestStatusNamesAnUplinkThatCannotSaveItsRecord(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	// No file can be renamed to the path of a directory.
	path := filepath.Join(c.Directory, "gateway-1", "uplink.json")
	waitUntil(t, "the path is a directory", func() bool { return os.Remove(path) == nil && os.MkdirAll(filepath.Join(path, "entry"), 0o700) == nil })
	require.Equal(t, "pending", c.runFathom("address-pool create second --prefix 198.18.0.0/24")["state"])
	c.waitForProblem("uplink gateway-1 cannot write uplink.json")
	require.NoError(t, os.RemoveAll(path))
	waitUntil(t, "the pool is ready", func() bool { return c.runFathom("address-pool get second")["state"] == "ready" })
}
