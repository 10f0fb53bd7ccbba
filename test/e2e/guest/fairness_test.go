package guest

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// startFlood makes two guests of another tenant send UDP as fast as they can to a guest on target, which it returns.
func startFlood(c *cluster, target *host) *guest {
	c.createTenant("flooder")
	flooded := target.createGuest("flooder", 0, 20)
	flooded.attachNamespace()
	for index, h := range []*host{c.hosts[0], c.hosts[2]} {
		source := h.createGuest("flooder", 0, 21+index)
		source.attachNamespace()
		offloadFlows(source, flooded)
		source.startDaemon("iperf3 --client %s --port %d -u -b 0 -l 1200 -t 0", flooded.ipv4, flooded.startIperfServer())
	}
	return flooded
}

func TestFullReceiveQueueDropsOnlyItsPortsPackets(t *testing.T) {
	c := startCluster(t, offloadNever)
	c.createTenant("flooder")
	target := c.hosts[1]
	client := c.hosts[0].startGuest(10)
	server := target.startGuest(11)
	source := c.hosts[0].createGuest("flooder", 0, 10)
	flooded := target.createGuest("flooder", 0, 11)
	source.attachNamespace()
	flooded.attachNamespace()
	client.requirePing(server.ipv4)

	// A paused agent reads nothing, so the flood overflows its queue on any machine.
	require.NoError(t, c.Pause(target.Name))
	waitUntil(t, "a receive queue overflows", func() bool {
		_, _ = source.try("ping -q -c 50 -l 50 -W 0.01 -s 60000 %s", flooded.ipv4) // It gets no reply.
		_, err := namespace{t: t}.try("ss -Huam src %s | grep -E ',d[1-9]'", target.Address)
		return err == nil
	})
	echoCount := server.readKernelCounters()["IcmpInEchos"]
	client.requireNoPingReply("-s 1300", server.ipv4)
	require.NoError(t, c.Resume(target.Name))
	waitUntil(t, "the other tenant's packets arrive", func() bool {
		return server.readKernelCounters()["IcmpInEchos"] == echoCount+3
	})
	waitUntil(t, "the drops name the tenant and the host", func() bool {
		counters, _ := c.runFathom("drop list --tenant flooder")["counters"].([]any)
		return slices.ContainsFunc(counters, func(counter any) bool {
			fields := counter.(map[string]any)
			return fields["reason"] == "socket_overflow" && fields["host"] == target.Name
		})
	})
}

// BenchmarkPingBesideFlood measures what one tenant's UDP flood costs another tenant on the same hosts.
func BenchmarkPingBesideFlood(b *testing.B) {
	c := startCluster(b, offloadForever)
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	offloadFlows(client, server)
	startFlood(c, server.host)
	for b.Loop() {
		output := client.run("ping -q -c 1000 -i 0.003 %s", server.ipv4)
		match := regexp.MustCompile(`([\d.]+)% packet loss(?s:.*) = [\d.]+/([\d.]+)/([\d.]+)/`).FindStringSubmatch(output)
		for index, unit := range []string{"loss-%", "mean-ms", "max-ms"} {
			value, err := strconv.ParseFloat(match[1+index], 64)
			require.NoError(b, err)
			b.ReportMetric(value, unit)
		}
	}
}

func TestRateLimitBoundsWhatAPortSends(t *testing.T) {
	const maxBitsPerSecond = 20_000_000
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	c.runFathom("port update %s --tenant acme --max-bits-per-second %d --wait", client.name, maxBitsPerSecond)
	result := runIperf(client, server, server.ipv4, fmt.Sprint("--bytes ", 3*maxBitsPerSecond/8))
	t.Logf("%.0f bits per second", result.Received.BitsPerSecond)
	require.Less(t, result.Received.BitsPerSecond, 1.25*maxBitsPerSecond)
}
