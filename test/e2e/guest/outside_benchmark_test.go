package guest

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
)

// startOutsidePath returns the two ends of a path: guests through a gateway, address, nat, or nftables.
func startOutsidePath(b *testing.B, path string) (client, server *guest) {
	if path == "nftables" {
		return startKernelNAT(b)
	}
	o := startOutsideWithOffload(b, 2, offloadNever)
	client, server = o.cluster.hosts[0].startGuest(10), &guest{namespace: o.namespace, ipv4: outsideIPv4}
	switch path {
	case "guests":
		server = o.cluster.hosts[1].startGuest(11)
	case "nat":
		o.cluster.createNAT(1024, client)
	default:
		client.givePublicAddresses()
	}
	return client, server
}

// startKernelNAT joins two namespaces through a third that masquerades. Its links have the tenant MTU, and no encapsulation.
func startKernelNAT(b *testing.B) (client, server *guest) {
	router, inside, outside := createNamespace(b), createNamespace(b), createNamespace(b)
	client = &guest{namespace: inside, ipv4: netip.MustParseAddr("10.0.0.2")}
	server = &guest{namespace: outside, ipv4: outsideIPv4}
	for _, end := range []*guest{client, server} {
		router.run("ip link add %[1]s mtu %[2]d type veth peer name eth0 mtu %[2]d netns %[1]s && ip address add %[3]s/24 dev %[1]s && "+
			"ip link set %[1]s up", end.name, geneve.TenantMTU, end.ipv4.Next())
		end.run("ip address add %s/24 dev eth0 && ip link set eth0 up", end.ipv4)
	}
	client.run("ip route add default via %s", client.ipv4.Next())
	router.run("sysctl -w net.ipv4.ip_forward=1 && nft 'table ip nat { chain egress { type nat hook postrouting priority srcnat; "+
		"oifname %s masquerade; }; }'", server.name)
	return client, server
}

var outsidePaths = []string{"guests", "address", "nat", "nftables"}

// BenchmarkOutsideIperf reports the throughput of one iperf3 stream on each path. Each iteration takes 3 seconds.
func BenchmarkOutsideIperf(b *testing.B) {
	for _, path := range outsidePaths {
		for _, direction := range []struct{ name, flags string }{{"outbound", ""}, {"inbound", "--reverse"}} {
			b.Run(path+"-"+direction.name, func(b *testing.B) {
				client, server := startOutsidePath(b, path)
				var bitRateSum, retransmissionCount float64
				for b.Loop() {
					result := runIperf(client, server, server.ipv4, "--time 3 "+direction.flags)
					bitRateSum += result.Received.BitsPerSecond
					retransmissionCount += result.Sent.Retransmits
				}
				b.ReportMetric(bitRateSum/1e9/float64(b.N), "Gbit/s")
				b.ReportMetric(retransmissionCount/float64(b.N), "retransmissions/op")
			})
		}
	}
}

// BenchmarkOutsideConnections reports the rate at which 32 clients in one guest connect to one server, which sends a byte
// and closes first. Each iteration takes 3 seconds.
func BenchmarkOutsideConnections(b *testing.B) {
	for _, path := range outsidePaths {
		b.Run(path, func(b *testing.B) {
			client, server := startOutsidePath(b, path)
			measureConnectionRate(b, client, server, server.ipv4)
		})
	}
}

// measureConnectionRate runs the iterations of b against server, which client reaches at address.
func measureConnectionRate(b *testing.B, client, server *guest, address netip.Addr) {
	const clientCount, duration = 32, 3 * time.Second
	listener := openIn(server.namespace, func() (net.Listener, error) { return net.Listen("tcp4", ":7000") })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte{1}) // The client detects a failure.
			connection.Close()
		}
	}()
	var connectionCount atomic.Int64
	for b.Loop() {
		var group errgroup.Group
		for range clientCount {
			group.Go(func() error {
				return client.runOnThread(func() error {
					return repeatConnections(netip.AddrPortFrom(address, 7000), duration, &connectionCount)
				})
			})
		}
		require.NoError(b, group.Wait())
	}
	counters := client.readKernelCounters()
	b.ReportMetric(float64(connectionCount.Load())/(duration.Seconds()*float64(b.N)), "connections/s")
	b.ReportMetric(100*float64(counters["TcpExtTCPSynRetrans"])/float64(connectionCount.Load()), "%-repeated-SYNs")
}

// repeatConnections reads from one connection after another for duration, and counts those that end within it.
func repeatConnections(server netip.AddrPort, duration time.Duration, connectionCount *atomic.Int64) error {
	// Blocking calls keep the locked thread out of Go's scheduler.
	readConnection := func() error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		err = unix.Connect(socket, &unix.SockaddrInet4{Port: int(server.Port()), Addr: server.Addr().As4()})
		for length := 1; length > 0 && err == nil; {
			length, err = unix.Read(socket, make([]byte, 1))
		}
		return err
	}
	for deadline := time.Now().Add(duration); ; connectionCount.Add(1) {
		if err := readConnection(); err != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// BenchmarkNewPublicAddress times the commands that create an address and give it to a port, up to the first connection from
// the outside.
func BenchmarkNewPublicAddress(b *testing.B) {
	o := startOutside(b, 2)
	server := o.cluster.hosts[0].startGuest(10)
	server.startEchoServer()
	o.cluster.allowFromOutside("acme")
	o.cluster.runFathom("quota update --tenant acme --max-public-addresses 10000")
	var slowest time.Duration
	for b.Loop() {
		startedAt := time.Now()
		require.NoError(b, o.connect("tcp", server.giveNewIPv4Address()).Close())
		slowest = max(slowest, time.Since(startedAt))
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "max-ms")
}
