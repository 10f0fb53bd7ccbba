package guest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// BenchmarkIperf reports the throughput of iperf3 between guests on two agents. Each iteration takes 3 seconds.
func BenchmarkIperf(b *testing.B) {
	for _, path := range [][2]string{{"gateway", offloadNever}, {"direct", offloadForever}} {
		for _, variant := range []struct{ streamCount, underlayMTU int }{{1, 1500}, {4, 1500}, {1, 9000}} {
			b.Run(fmt.Sprintf("%s/streams=%d/mtu=%d", path[0], variant.streamCount, variant.underlayMTU),
				func(b *testing.B) {
					c := startClusterWithMTU(b, path[1], variant.underlayMTU)
					client := c.hosts[0].startGuest(10)
					server := c.hosts[1].startGuest(11)
					var byteCount, bitRateSum, retransmissionCount float64
					for b.Loop() {
						result := runIperf(client, server, server.ipv4,
							fmt.Sprint("--time 3 --parallel ", variant.streamCount))
						bitRateSum += result.Received.BitsPerSecond
						byteCount += result.Received.Bytes
						retransmissionCount += result.Sent.Retransmits
					}
					b.ReportMetric(bitRateSum/1e9/float64(b.N), "Gbit/s")
					b.ReportMetric(c.readAgentCPUSeconds()/(byteCount/1e9), "agent-CPU-s/GB")
					b.ReportMetric(retransmissionCount/float64(b.N), "retransmissions/op")
				})
		}
	}
}

// BenchmarkPathChange reports what one offload and one return cost a running TCP connection. A reordered
// packet is one that the receiver queued out of order; it can hold many segments.
func BenchmarkPathChange(b *testing.B) {
	for _, bitRate := range []string{"100M", "1G", "0"} { // 0 is unlimited.
		b.Run("rate="+bitRate, func(b *testing.B) {
			c := startCluster(b, offloadNever)
			client := c.hosts[0].startGuest(10)
			server := c.hosts[1].startGuest(11)
			client.startDaemon("iperf3 --client %s --port %d --time 0 --fq-rate %s", server.ipv4,
				server.startIperfServer(), bitRate)
			totals := map[string]int{}
			addCounters := func(change string, sign int) {
				sender := client.readKernelCounters()
				receiver := server.readKernelCounters()
				totals["retransmitted/"+change] += sign * sender["TcpRetransSegs"]
				totals["timeouts/"+change] += sign * sender["TcpExtTCPTimeouts"]
				totals["reordered/"+change] += sign * receiver["TcpExtTCPOFOQueue"]
			}
			for b.Loop() {
				for _, step := range [][2]string{{"offload", "adaptive"}, {"return", "off"}} {
					addCounters(step[0], -1)
					c.restartFrontend("--offload-policy " + step[1])
					waitUntil(b, "the path has changed", func() bool {
						return client.hasDirectPath(server.ipv4) == (step[0] == "offload")
					})
					time.Sleep(500 * time.Millisecond) // This includes a retransmission timeout.
					addCounters(step[0], 1)
				}
			}
			for unit, total := range totals {
				b.ReportMetric(float64(total)/float64(b.N), unit)
			}
		})
	}
}

func (c *cluster) restartFrontend(extraFlags string) {
	frontend := &c.Processes[slices.IndexFunc(c.Processes, func(process inventory.Process) bool {
		return process.Role == inventory.Frontend
	})]
	frontend.Arguments = append(frontend.Arguments, strings.Fields(extraFlags)...)
	require.NoError(c.t, c.Kill(frontend.Name))
	c.startProcesses(frontend.Name)
}

// BenchmarkRestartPause reports the longest gap between the replies to a ping every 2 ms, while the agent of the
// replying guest restarts gracefully.
func BenchmarkRestartPause(b *testing.B) {
	for _, attachmentCount := range []int{1, 100} {
		b.Run(fmt.Sprint("attachments=", attachmentCount), func(b *testing.B) {
			c := startCluster(b, "")
			client := c.hosts[0].startGuest(10)
			server := c.hosts[1].startGuest(11)
			for number := 2; number <= attachmentCount; number++ {
				server.host.createGuest("acme", 1, number).attachNamespace()
			}
			client.startDaemon("ping -D -i 0.002 %s >/run/%s.log", server.ipv4, client.name)
			for b.Loop() {
				client.requirePing(server.ipv4)
				server.host.restartGracefully()
				time.Sleep(time.Second)
			}
			var longestGap float64
			_, err := fmt.Sscan(client.run(`awk -F '[][]' '/bytes from/ { if (last && $2 - last > gap) gap = $2 - last; last = $2 } END { print gap }' /run/%s.log`, client.name), &longestGap)
			require.NoError(b, err)
			b.ReportMetric(1000*longestGap, "longest-pause-ms")
		})
	}
}

// readAgentCPUSeconds returns the CPU time of all agents, which includes the guests' receive processing.
func (c *cluster) readAgentCPUSeconds() (seconds float64) {
	for _, h := range c.hosts {
		_, pid := c.GetState(h.Name)
		process, err := procfs.NewProc(pid)
		require.NoError(c.t, err)
		stat, err := process.Stat()
		require.NoError(c.t, err)
		seconds += stat.CPUTime()
	}
	return seconds
}
