package guest

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/slowlink"
)

var (
	linkRoundTrips   = flag.String("round-trips", "0s,300ms,1s,2s,4s,10s", "the steps of BenchmarkSlowLink")
	linkStepDuration = flag.Duration("step-duration", 30*time.Second, "the length of each step of BenchmarkSlowLink")

	// getNetwork configures the namespace of TestMain, which is possible only once.
	getNetwork = sync.OnceValues(faults.NewNetworkInOwnNamespace)
)

// BenchmarkSlowLink prints the packets on the link of an agent or an uplink by kind, for each round trip of that link. The guests
// send at constant rates: through gateways, by a direct rule, through a load balancer, to and from the outside, and name queries.
func BenchmarkSlowLink(b *testing.B) {
	var steps []slowlink.Step
	for text := range strings.SplitSeq(*linkRoundTrips, ",") {
		roundTrip, err := time.ParseDuration(text)
		require.NoError(b, err, "-round-trips")
		steps = append(steps, slowlink.Step{Conditions: slowlink.Conditions{RoundTrip: roundTrip}, Duration: *linkStepDuration})
	}
	for _, role := range []inventory.Role{"agent", inventory.Gateway} {
		b.Run(string(role), func(b *testing.B) {
			o := startOutsideWithOffload(b, 2, "")
			startConstantTraffic(o)
			network, err := getNetwork()
			require.NoError(b, err)
			link, err := network.AddLink(b.Context(), o.cluster.ListByRole(role)[0].IP, slowlink.NewClassifier(o.cluster.ListServices()))
			require.NoError(b, err)
			for b.Loop() {
				points, err := link.MeasureCurve(b.Context(), steps)
				require.NoError(b, err)
				require.NoError(b, slowlink.WriteTable(os.Stdout, points))
			}
		})
	}
}

// startConstantTraffic returns when the heavy flow between the first two hosts is direct.
func startConstantTraffic(o *outside) {
	c := o.cluster
	var backends []*backend
	for index, h := range c.hosts {
		backends = append(backends, h.startBackend(10+index))
	}
	c.createBalancer("front", balancerIPv4, "--protocol udp --health-check tcp:8080")
	c.allowFromOutside("acme")
	o.startEchoServer(outsideIPv4)
	for index, h := range c.hosts {
		client, server := h.startGuest(20+index), h.startGuest(30+index)
		server.startEchoServer(server.ipv4)
		client.waitForResolver()
		publicAddress := server.givePublicAddresses()[0]
		client.givePublicAddresses()
		for range 5 {
			o.startConstantFlow(publicAddress, time.Second, 100)
			for _, destination := range []netip.Addr{outsideIPv4, balancerIPv4, netip.AddrFrom4([4]byte{10, 0, 0, byte(30 + (index+1)%3)})} {
				client.startConstantFlow(destination, time.Second, 100)
			}
		}
		client.startNameQueries()
	}
	sender, receiver := c.hosts[0].startGuest(40), c.hosts[1].startGuest(41)
	receiver.startEchoServer(receiver.ipv4)
	sender.startConstantFlow(receiver.ipv4, 10*time.Millisecond, 1200)
	sender.startConstantFlow(receiver.ipv4, 10*time.Millisecond, 1200)
	waitUntil(c.t, "the flow is offloaded", func() bool { return sender.hasDirectPath(receiver.ipv4) })
	c.waitForHealth("front", "healthy", backends...)
}

// startConstantFlow sends distinct UDP datagrams of length bytes to the echoPort of address.
func (n namespace) startConstantFlow(address netip.Addr, interval time.Duration, length int) {
	n.sendPeriodically(netip.AddrPortFrom(address, echoPort), interval, func(sequence uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, length-8, length), sequence)
	})
}

// startNameQueries asks for a new internal name twice per second.
func (n namespace) startNameQueries() {
	n.sendPeriodically(netip.MustParseAddrPort(ipv4Resolver+":53"), time.Second/2, func(sequence uint64) []byte {
		query, _ := new(dns.Msg).SetQuestion(fmt.Sprintf("port-%d.internal.", sequence), dns.TypeA).Pack() // The name is valid.
		return query
	})
}

// sendPeriodically sends until the test ends, and discards the answers.
func (n namespace) sendPeriodically(destination netip.AddrPort, interval time.Duration, buildDatagram func(sequence uint64) []byte) {
	socket := openIn(n, func() (net.Conn, error) { return net.Dial("udp", destination.String()) })
	go func() { _, _ = io.Copy(io.Discard, socket) }() // It ends with the socket.
	go func() {
		ticks := time.Tick(interval)
		for sequence := uint64(0); n.t.Context().Err() == nil; sequence++ {
			_, _ = socket.Write(buildDatagram(sequence)) // The table shows a lack of packets.
			<-ticks
		}
	}()
}
