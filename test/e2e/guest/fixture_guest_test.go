package guest

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
)

// guest is a port and the namespace that acts as its VM.
type guest struct {
	namespace
	host           *host
	tenant, portID string
	ipv4, ipv6     netip.Addr
}

// createGuest returns a detached guest with the addresses 10.0.subnet.number and fd00:subnet::number.
func (h *host) createGuest(tenant string, subnet, number int) *guest {
	g := &guest{
		namespace: createNamespace(h.cluster.t), host: h, tenant: tenant,
		ipv4: netip.MustParseAddr(fmt.Sprintf("10.0.%d.%d", subnet, number)),
		ipv6: netip.MustParseAddr(fmt.Sprintf("fd00:%d::%d", subnet, number)),
	}
	g.portID = h.cluster.runFathom("port create %[1]s --tag %[1]s --tenant %s --host %s --address %s,%s --wait", g.name,
		tenant, h.Name, g.ipv4, g.ipv6)["id"].(string)
	return g
}

// startGuest returns an attached and configured guest of tenant acme.
func (h *host) startGuest(number int) *guest {
	g := h.createGuest("acme", 0, number)
	g.attachNamespace()
	return g
}

func (g *guest) attachNamespace() { g.host.runFathom("port attach %s --netns %s", g.portID, g.name) }

func (g *guest) moveTo(destination *host) {
	g.host.runFathom("port detach %s", g.portID)
	g.host = destination
	g.host.cluster.runFathom("port move %s --tenant %s --host %s", g.name, g.tenant, destination.Name)
	g.attachNamespace()
}

func (g *guest) listAddresses() []netip.Addr { return []netip.Addr{g.ipv4, g.ipv6} }

// attachTAP acts as a hypervisor with a virtio-net device: it opens the attached TAP device, and copies frames with
// their offload headers to and from the guest's interface, which has a MAC of its own.
func (g *guest) attachTAP(offloads int) {
	name := generateName("tap")
	g.host.runFathom("port attach %s --tap %s", g.portID, name)
	hostSide, err := openTAP(name, offloads)
	require.NoError(g.t, err)
	g.t.Cleanup(func() { hostSide.Close() })
	guestSide := openIn(g.namespace, func() (*os.File, error) { return openTAP("eth0", offloads) })
	go copyFrames(hostSide, guestSide)
	go copyFrames(guestSide, hostSide)
	g.run("ip link set eth0 up")
}

const allTAPOffloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6 | unix.TUN_F_TSO_ECN

func openTAP(name string, offloads int) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, offloads)
	}
	return os.NewFile(uintptr(descriptor), name), err
}

func copyFrames(destination io.Writer, source io.Reader) {
	for buffer := make([]byte, 1<<17); ; {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		_, _ = destination.Write(buffer[:length]) // An interface that is down refuses frames.
	}
}

// configureByDHCP runs a DHCP and a DHCPv6 client, and waits until duplicate address detection has passed.
func (g *guest) configureByDHCP() {
	script, err := filepath.Abs("testdata/dhcp-script")
	require.NoError(g.t, err)
	g.run("udhcpc -i eth0 -f -q -n -s %s", script)
	g.waitForAddresses("fe80::/64")
	g.startDaemon("dhclient -6 -d --no-pid -cf /dev/null -lf /run/%s.leases -sf %s eth0", g.name, script)
	g.waitForAddresses(g.ipv6.String())
	g.waitForSuccess("ip -6 address show dev eth0 | grep %s/128 && ip -6 route | grep 'default via fe80::1'", g.ipv6)
}

func (g *guest) getCounter(name string) uint64 {
	for _, port := range g.host.getStatus().Ports {
		for _, counter := range port.Counters {
			if fmt.Sprint(port.PortId) == g.portID && counter.Name == name {
				return counter.Value
			}
		}
	}
	return 0
}

func (g *guest) hasDirectPath(peer netip.Addr) bool {
	return slices.ContainsFunc(g.host.getStatus().DirectRules, func(rule *agentv1.DirectRule) bool {
		return fmt.Sprint(rule.PortId) == g.portID && rule.Confirmed &&
			netip.MustParsePrefix(rule.RemotePrefix).Contains(peer)
	})
}

// requirePing requires three echo replies, including one to the first request.
func (g *guest) requirePing(pingArguments ...any) {
	g.t.Helper()
	require.Contains(g.t, g.run("ping -n -i 0.01 -c 3 -w 30 %s", fmt.Sprintln(pingArguments...)), "icmp_seq=1 ttl=")
}

// requireNoPingReply sends three echo requests.
func (g *guest) requireNoPingReply(pingArguments ...any) {
	g.t.Helper()
	output, _ := g.try("ping -n -i 0.05 -c 3 -W 0.5 %s", fmt.Sprintln(pingArguments...))
	require.Contains(g.t, output, "3 packets transmitted, 0 received")
}

// runOnEachPath runs test with two guests whose packets cross a gateway, go directly to another host,
// and stay on one host.
func runOnEachPath(t *testing.T, test func(t *testing.T, c *cluster, client, server *guest)) {
	for _, path := range []struct {
		name, frontendFlags string
		serverHostIndex     int
	}{{"gateway", offloadNever, 1}, {"direct", offloadForever, 1}, {"same_host", offloadForever, 0}} {
		t.Run(path.name, func(t *testing.T) {
			c := startCluster(t, path.frontendFlags)
			client := c.hosts[0].startGuest(10)
			server := c.hosts[path.serverHostIndex].startGuest(11)
			counter := "delivered_gateway_packets"
			if path.frontendFlags == offloadForever {
				counter = "delivered_direct_packets"
				offloadFlows(client, server)
			}
			initialCount := server.getCounter(counter)
			test(t, c, client, server)
			require.Greater(t, server.getCounter(counter), initialCount, counter)
		})
	}
}

func offloadFlows(client, server *guest) {
	for index, address := range server.listAddresses() {
		waitUntil(client.t, "the flow is offloaded", func() bool {
			client.run("ping -q -f -c 200 -s 1200 %s", address)
			return client.hasDirectPath(address) && server.hasDirectPath(client.listAddresses()[index])
		})
	}
}
