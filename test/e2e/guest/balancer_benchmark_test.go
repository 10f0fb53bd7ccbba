package guest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// balancerPaths lead from a client to a server on another host: without a load balancer, through one with and without
// offload, and through HAProxy in a guest on a third host.
var balancerPaths = []string{"none", "balancer", "balancer-gateway", "haproxy"}

// haproxyConfig forwards each port to the same one of the server. HAProxy starts a thread for each core.
const haproxyConfig = `global
  maxconn 2000
defaults
  mode tcp
  option splice-auto
  timeout connect 10s
  timeout client 1m
  timeout server 1m
listen front
  bind :7000
  bind :10000-10400
  server web %s
`

// startBalancerPath returns the address at which client reaches server.
func startBalancerPath(b *testing.B, path string) (client, server *guest, address netip.Addr) {
	frontendFlags := ""
	if path == "balancer-gateway" {
		frontendFlags = offloadNever
	}
	c := startCluster(b, frontendFlags)
	client, server = c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)
	switch path {
	case "none":
		return client, server, server.ipv4
	case "haproxy":
		_, err := exec.LookPath("haproxy")
		require.NoError(b, err, "`test/setup.sh haproxy` installs it")
		proxy, configPath := c.hosts[2].startGuest(12), filepath.Join(b.TempDir(), "haproxy.cfg")
		require.NoError(b, os.WriteFile(configPath, fmt.Appendf(nil, haproxyConfig, server.ipv4), 0o600))
		proxy.run("haproxy -c -f %s", configPath)
		proxy.startDaemon("haproxy -db -f %s", configPath)
		proxy.waitForSuccess("ss -Hltn sport = 10400 | grep LISTEN")
		return client, server, proxy.ipv4
	}
	server.setTags("web")
	c.createBalancer("front", balancerIPv4, "--protocol tcp --ports 7000,10000-10400")
	return client, server, balancerIPv4
}

// BenchmarkBalancerIperf reports the throughput of a download in 4 iperf3 streams. Each iteration takes 4 seconds, of which the
// first is not measured.
func BenchmarkBalancerIperf(b *testing.B) {
	for _, path := range balancerPaths {
		b.Run(path, func(b *testing.B) {
			client, server, address := startBalancerPath(b, path)
			var bitRateSum float64
			for b.Loop() {
				bitRateSum += runIperf(client, server, address, "--time 3 --omit 1 --parallel 4 --reverse").Received.BitsPerSecond
			}
			b.ReportMetric(bitRateSum/1e9/float64(b.N), "Gbit/s")
		})
	}
}

// BenchmarkBalancerConnections is BenchmarkOutsideConnections for balancerPaths.
func BenchmarkBalancerConnections(b *testing.B) {
	for _, path := range balancerPaths {
		b.Run(path, func(b *testing.B) {
			client, server, address := startBalancerPath(b, path)
			measureConnectionRate(b, client, server, address)
		})
	}
}

// BenchmarkBackendFailure fails one of two backends at a random time, without a control plane. It reports the time until the
// start of the last connection that reached that backend or was not answered within attemptTimeout.
func BenchmarkBackendFailure(b *testing.B) {
	for _, fault := range []string{"process", "guest", "host"} {
		b.Run(fault, func(b *testing.B) {
			c := startCluster(b, "")
			client, stable, failing := c.hosts[0].startGuest(10), c.hosts[1].startBackend(11), c.hosts[2].startBackend(12)
			c.createBalancer("front", balancerIPv4, "--protocol tcp --ports 7000 --health-check tcp:8080")
			require.NoError(b, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
			var delays []time.Duration
			for b.Loop() {
				client.waitForBackends(balancerIPv4, stable, failing)
				time.Sleep(rand.N(time.Second))
				failedAt, repair := time.Now(), failing.startHealthServer
				switch fault {
				case "process":
					require.NoError(b, failing.healthListener.Close())
				case "guest":
					failing.dropAllPackets()
					repair = func() { failing.run("nft delete table inet hang") }
				case "host":
					require.NoError(b, c.Pause(failing.host.Name))
					repair = func() { require.NoError(b, c.Resume(failing.host.Name)) }
				}
				delays = append(delays, measureLastMisdirection(client, stable, failedAt))
				repair()
			}
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds(), "median-s")
			b.ReportMetric(slices.Max(delays).Seconds(), "max-s")
		})
	}
}

// measureLastMisdirection connects every 10 ms for 4 s, and returns the time from failedAt until the start of the last
// connection that expected has not answered.
func measureLastMisdirection(client *guest, expected *backend, failedAt time.Time) time.Duration {
	var attempts sync.WaitGroup
	delays := make([]time.Duration, 400)
	for index := range delays {
		attempts.Go(func() {
			delay := time.Since(failedAt)
			connection, err := client.dialBackend(net.Dialer{Timeout: attemptTimeout}, balancerIPv4)
			if err != nil || connection.backendName != expected.name {
				delays[index] = delay
			}
			if connection != nil {
				connection.Close()
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	attempts.Wait()
	return slices.Max(delays)
}
