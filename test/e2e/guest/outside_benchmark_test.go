package guest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkOutsideIperf reports the throughput of one iperf3 stream between a guest and the outside, and between two guests
// through a gateway of the same cluster. Each iteration takes 3 seconds.
func BenchmarkOutsideIperf(b *testing.B) {
	for _, variant := range []struct{ name, flags string }{
		{"guests", ""}, {"address-outbound", ""}, {"address-inbound", "--reverse"}, {"nat-outbound", ""}, {"nat-inbound", "--reverse"},
	} {
		b.Run(variant.name, func(b *testing.B) {
			o := startOutsideWithOffload(b, 2, offloadNever)
			client := o.cluster.hosts[0].startGuest(10)
			server := &guest{namespace: o.namespace, ipv4: outsideIPv4}
			switch variant.name {
			case "guests":
				server = o.cluster.hosts[1].startGuest(11)
			case "nat-outbound", "nat-inbound":
				o.cluster.createNAT(1024, client)
			default:
				client.givePublicAddresses()
			}
			var bitRateSum, retransmissionCount float64
			for b.Loop() {
				result := runIperf(client, server, server.ipv4, "--time 3 "+variant.flags)
				bitRateSum += result.Received.BitsPerSecond
				retransmissionCount += result.Sent.Retransmits
			}
			b.ReportMetric(bitRateSum/1e9/float64(b.N), "Gbit/s")
			b.ReportMetric(retransmissionCount/float64(b.N), "retransmissions/op")
		})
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
