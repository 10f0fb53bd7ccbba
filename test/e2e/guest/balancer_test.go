package guest

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// requireEchoes also shows that no connection has changed its backend, because another one would reset it.
func requireEchoes(t *testing.T, event string, connections []*backendConnection) {
	t.Helper()
	for _, connection := range connections { // All recover from a loss at once.
		require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		_, err := connection.Write([]byte("x"))
		require.NoError(t, err, "after %s", event)
	}
	for _, connection := range connections {
		_, err := connection.Read(make([]byte, 1))
		require.NoError(t, err, "after %s", event)
		require.NoError(t, connection.tryEcho(3000), "after %s", event)
	}
}

// offloadConnections returns when each backend of connections gets their packets directly.
func offloadConnections(t *testing.T, connections []*backendConnection, backends ...*backend) {
	for _, b := range backends {
		connection := connections[slices.IndexFunc(connections, func(c *backendConnection) bool { return c.backendName == b.name })]
		waitUntil(t, "the connections of "+b.name+" are offloaded", func() bool {
			connection.requireEcho(1 << 20)
			return b.getCounter("delivered_direct_packets") > 100
		})
	}
}

func (h *host) crashAndRestart() {
	require.NoError(h.cluster.t, h.cluster.Kill(h.Name))
	h.cluster.startProcesses(h.Name)
}

func TestBalancedConnectionsSurviveChangesAndCrashes(t *testing.T) {
	for path, frontendFlags := range map[string]string{"gateway": offloadNever, "direct": offloadForever} {
		t.Run(path, func(t *testing.T) {
			c := startCluster(t, frontendFlags)
			client, first, second := c.hosts[0].startGuest(10), c.hosts[1].startBackend(11), c.hosts[2].startBackend(12)
			c.createBalancer("front", balancerIPv4, "--protocol tcp --ports 7000 --health-check tcp:8080")
			client.waitForBackends(balancerIPv4, first, second)
			connections := client.openConnections(balancerIPv4, 100)
			if path == "direct" {
				offloadConnections(t, connections, first, second)
			}

			third := c.hosts[2].startBackend(13)
			client.waitForBackends(balancerIPv4, first, second, third)
			requireEchoes(t, "a new backend", connections)
			c.runFathom("port update %s --tenant acme --draining --wait", first.name)
			require.NotContains(t, listBackendNames(client.openConnections(balancerIPv4, sampleCount)), first.name)
			requireEchoes(t, "a drain", connections)

			first.host.crashAndRestart()
			requireEchoes(t, "the crash of a backend's agent", connections)
			client.host.crashAndRestart()
			requireEchoes(t, "the crash of the client's agent", connections)

			// No byte reaches a backend once its removal is in force.
			first.setTags("none")
			receivedBytes := first.receivedBytes.Load()
			connections = slices.DeleteFunc(connections, func(connection *backendConnection) bool {
				if connection.backendName == first.name {
					require.Error(t, connection.tryEcho(10))
				}
				return connection.backendName == first.name
			})
			require.Equal(t, receivedBytes, first.receivedBytes.Load())

			second.moveTo(c.hosts[0])
			requireEchoes(t, "the move of a backend", connections)
			client.moveTo(c.hosts[1])
			requireEchoes(t, "the move of the client", connections)
			require.NoError(t, c.Kill(c.ListNames(inventory.Gateway)[0]))
			requireEchoes(t, "the crash of a gateway", connections)
			client.waitForBackends(balancerIPv4, second, third)
		})
	}
}

func TestPublicBalancerKeepsConnectionsThroughChangesAndAnUplinkCrash(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	first, second := c.hosts[0].startBackend(11), c.hosts[1].startBackend(12)
	address := netip.MustParseAddr(c.runFathom("public-address create front-ip --tenant acme")["address"].(string))
	c.runFathom("load-balancer create front --tenant acme --public-address front-ip --backend-tag web --protocol tcp --ports 7000 " +
		"--health-check http:8080/")
	c.allowFromOutside("acme")
	o.waitForBackends(address, first, second)
	connections := o.openConnections(address, 100)

	third := c.hosts[2].startBackend(13)
	c.runFathom("port update %s --tenant acme --draining --wait", first.name)
	second.httpStatus.Store(500)
	o.waitForBackends(address, third)
	requireEchoes(t, "a new, a draining and an unhealthy backend", connections)
	require.NoError(t, c.Kill(c.ListNames(inventory.Gateway)[0]))
	o.waitForNextHops(1)
	requireEchoes(t, "the crash of an uplink", connections)
}

func TestUDPFlowLeavesAFailedOrRemovedBackend(t *testing.T) {
	for path, frontendFlags := range map[string]string{"gateway": offloadNever, "direct": offloadForever} {
		t.Run(path, func(t *testing.T) {
			c := startCluster(t, frontendFlags)
			client := c.hosts[0].startGuest(10)
			backends := []*backend{c.hosts[1].startBackend(11), c.hosts[2].startBackend(12), c.hosts[1].startBackend(13)}
			c.createBalancer("front", balancerIPv6, "--protocol udp --ports 7000 --health-check http:8080/health")
			c.waitForHealth("front", "healthy", backends...)
			flow := client.startUDPFlow(balancerIPv6)
			for _, end := range []func(*backend){
				func(b *backend) { b.httpStatus.Store(503) },
				func(b *backend) { b.setTags("none") },
			} {
				var selected *backend
				selected, backends = flow.waitForBackend(backends)
				waitUntil(t, "the flow is on its path", func() bool {
					selected, _ = flow.waitForBackend(append(slices.Clone(backends), selected))
					return selected.getCounter("delivered_"+path+"_packets") > 100
				})
				end(selected)
			}
			flow.waitForBackend(backends)
		})
	}
}

func TestFailedBackendsLeaveWithoutAControlPlane(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	// The subnets have no free address, and the rules admit only the client.
	c.runFathom("subnet create small-4 --tenant acme --prefix 10.0.2.0/29")
	var backends []*backend
	for index, hostIndex := range []int{0, 1, 1, 2, 0} {
		g := &guest{namespace: createNamespace(t), host: c.hosts[hostIndex], tenant: "acme"}
		g.portID = c.runFathom("port create %s --tag web --tenant acme --host %s --address 10.0.2.%[3]d,fd00:1::1%[3]d --wait",
			g.name, g.host.Name, 2+index)["id"].(string)
		g.attachNamespace()
		backends = append(backends, g.startServers())
	}
	_, err := tryFathom(t.Context(), "port create extra --tenant acme --subnet small-4 --config "+c.GetClientConfigPath())
	require.ErrorContains(t, err, "no free address")
	for _, address := range client.listAddresses() {
		c.runFathom("rule create client-%d --tenant acme --priority 1 --direction ingress --action allow --remote-prefix %s",
			address.BitLen(), netip.PrefixFrom(address, address.BitLen()))
	}
	c.runFathom("rule create others --tenant acme --priority 2 --direction ingress --action deny")
	c.createBalancer("front-4", balancerIPv4, "--protocol tcp --ports 7000 --health-check tcp:8080")
	c.createBalancer("front-6", balancerIPv6, "--protocol tcp --ports 7000 --health-check http:8080/health")
	waitForBackends := func(expected ...*backend) {
		t.Helper()
		client.waitForBackends(balancerIPv4, expected...)
		client.waitForBackends(balancerIPv6, expected...)
	}
	survivor, stopped, hung, onDeadHost, detached := backends[0], backends[1], backends[2], backends[3], backends[4]
	c.waitForHealth("front-4", "healthy", backends...)
	c.waitForHealth("front-6", "healthy", backends...)

	require.NoError(t, stopped.healthListener.Close())
	survivor.httpStatus.Store(503)
	detached.host.runFathom("port detach %s", detached.portID)
	c.waitForHealth("front-4", "unhealthy: the guest refuses", stopped)
	c.waitForHealth("front-6", "unhealthy: the health check gets HTTP status 503", survivor)
	c.waitForHealth("front-4", "unhealthy: no guest is attached", detached)
	survivor.httpStatus.Store(200)
	stopped.startHealthServer()

	require.NoError(t, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
	waitForBackends(survivor, stopped, hung, onDeadHost)
	require.NoError(t, stopped.healthListener.Close())
	hung.dropAllPackets()
	require.NoError(t, c.Kill(onDeadHost.host.Name))
	waitForBackends(survivor)

	c.startProcesses(c.ListNames(inventory.Controller, inventory.Frontend)...)
	c.waitForHealth("front-4", "unhealthy: the health check times out", hung)
	c.waitForHealth("front-4", "unhealthy: its host does not answer", onDeadHost)
	require.NoError(t, c.Kill(c.ListNames(inventory.Gateway)...))
	c.waitForHealth("front-4", "unknown", backends...)
}

func newDialerWithSourcePort(port int) net.Dialer {
	return net.Dialer{Timeout: waitTimeout, LocalAddr: &net.TCPAddr{Port: port}, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // The bind fails too.
		})
	}}
}

func TestBackendReachesItselfAndOneSourcePortReachesTwoBalancers(t *testing.T) {
	c := startCluster(t, offloadForever)
	client, only := c.hosts[0].startGuest(10), c.hosts[1].startBackend(11)
	for family, address := range []netip.Addr{balancerIPv4, balancerIPv6} {
		c.createBalancer(fmt.Sprint("first-", family), address, "--protocol tcp --ports 7000")
		c.createBalancer(fmt.Sprint("second-", family), address.Next(), "--protocol tcp --ports 7000")
		for _, connection := range only.openConnections(address, 3) {
			connection.requireEcho(1 << 20)
		}
		for _, source := range []*guest{client, only.guest} {
			var connections []*backendConnection
			for _, destination := range []netip.Addr{address, address.Next(), only.listAddresses()[family]} {
				connection, err := source.dialBackend(newDialerWithSourcePort(20000), destination)
				require.NoError(t, err, "from %s to %s", source.name, destination)
				connections = append(connections, connection)
			}
			for index, connection := range connections {
				connection.requireEcho(200_000 + index)
			}
			only.host.crashAndRestart()
			requireEchoes(t, "the crash of the backend's agent", connections)
			only.moveTo(c.hosts[3-slices.Index(c.hosts, only.host)])
			requireEchoes(t, "the move of the backend", connections)
			require.NoError(t, connections[0].Close())
			requireEchoes(t, "the end of another connection", connections[1:])
		}
	}
}

func TestRouteSurvivesItsNextHops(t *testing.T) {
	c := startCluster(t, "")
	client, remote := c.hosts[0].startGuest(10), netip.MustParseAddr("192.168.7.1")
	appliances := []*backend{c.hosts[0].startBackend(11), c.hosts[1].startBackend(12), c.hosts[2].startBackend(13)}
	for _, appliance := range appliances {
		appliance.run("ip address add %s/32 dev lo", remote)
		c.runFathom("port update %s --tenant acme --ip-forwarding", appliance.name)
	}
	c.createBalancer("appliances", balancerIPv4, "--passthrough --health-check tcp:8080")
	c.runFathom("route create exit --tenant acme --prefix 192.168.7.0/24 --next-hop-load-balancer appliances --wait")
	client.waitForBackends(remote, appliances...)
	connections := slices.DeleteFunc(client.openConnections(remote, sampleCount), func(connection *backendConnection) bool {
		return connection.backendName != appliances[0].name
	})
	require.NoError(t, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
	require.NoError(t, appliances[1].healthListener.Close())
	require.NoError(t, c.Kill(appliances[2].host.Name))
	client.waitForBackends(remote, appliances[0])
	requireEchoes(t, "the failure of the other next hops", connections)
}

// keepalivedConfig is that of docs/health-checks.md, with a short interval.
const keepalivedConfig = `global_defs { vrrp_version 3 }
vrrp_instance service {
  interface eth0
  virtual_router_id 1
  priority %d
  advert_int 0.2
  unicast_peer {
    %s
  }
  virtual_ipaddress {
    %s
  }
}
`

func TestKeepalivedMovesAVirtualIP(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	pair := []*backend{c.hosts[1].startBackend(11), c.hosts[2].startBackend(12)}
	c.createBalancer("service", balancerIPv4, "--passthrough --health-check tcp:8080")
	for index, member := range pair {
		directory := t.TempDir()
		config := fmt.Sprintf(keepalivedConfig, 200-index, pair[1-index].ipv4, balancerIPv4)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "config"), []byte(config), 0o600))
		member.startDaemon("keepalived --dont-fork --vrrp --use-file %[1]s/config --pid %[1]s/parent --vrrp_pid %[1]s/child", directory)
	}
	c.createBalancer("service-6", balancerIPv6, "--passthrough --health-check http:8080/")
	pair[1].run("ip address add %s/128 dev lo", balancerIPv6)
	client.waitForBackends(balancerIPv4, pair[0])
	client.waitForBackends(balancerIPv6, pair[1])
	c.waitForHealth("service", "unhealthy", pair[1])
	c.waitForHealth("service-6", "healthy", pair[1])
	require.NoError(t, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
	require.NoError(t, c.Kill(pair[0].host.Name))
	client.waitForBackends(balancerIPv4, pair[1])
	require.NoError(t, c.Start(pair[0].host.Name))
	client.waitForBackends(balancerIPv4, pair[0])
}
