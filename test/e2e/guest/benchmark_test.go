package guest

import (
	"fmt"
	"testing"
)

// BenchmarkIperf reports the throughput of iperf3 between guests on two agents. Each iteration takes 3 seconds.
func BenchmarkIperf(b *testing.B) {
	for _, path := range [][2]string{{"gateway", offloadNever}, {"direct", offloadForever}} {
		for _, streamCount := range []int{1, 4} {
			b.Run(fmt.Sprintf("%s/streams=%d", path[0], streamCount), func(b *testing.B) {
				c := startCluster(b, path[1])
				client, server := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)
				var bitRateSum, retransmissionCount float64
				for b.Loop() {
					result := runIperf(client, server, server.ipv4, fmt.Sprint("--time 3 --parallel ", streamCount))
					bitRateSum += result.Received.BitsPerSecond
					retransmissionCount += result.Sent.Retransmits
				}
				b.ReportMetric(bitRateSum/1e9/float64(b.N), "Gbit/s")
				b.ReportMetric(retransmissionCount/float64(b.N), "retransmissions/op")
			})
		}
	}
}
