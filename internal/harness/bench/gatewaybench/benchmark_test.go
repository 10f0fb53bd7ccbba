package gatewaybench

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

// countingOutput counts the datagrams that go to the sink that their flow names.
type countingOutput struct{ count int }

func (o *countingOutput) Send(destination netip.AddrPort, datagram []byte) {
	if destination.Port() == getSinkPort(datagram) {
		o.count++
	}
}

func (o *countingOutput) Flush() {}

// socketlessLoad passes a Case's traffic straight to a core.Forwarder.
type socketlessLoad struct {
	traffic   Case
	flows     []flow
	ring      *geneve.KeyRing
	codec     geneve.Codec
	batch     []packet.Datagram
	output    countingOutput
	forwarder *core.Forwarder
}

func buildSocketlessFleet(portCount int) *fleet {
	sinks := make([]netip.AddrPort, sinkCount)
	for index := range sinks {
		sinks[index] = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1+index))
	}
	return buildFleet(rand.New(rand.NewPCG(1, 0)), portCount, sinks)
}

func newSocketlessLoad(state *fleet, traffic Case) *socketlessLoad {
	l := &socketlessLoad{traffic: traffic, flows: state.createFlows(traffic), ring: gatewaytest.NewKeyRing(1)}
	for range underlay.DefaultBatchSize {
		l.batch = append(l.batch, packet.Datagram{Data: make([]byte, geneve.HeaderLength+traffic.PacketLength)})
	}
	l.forwarder = core.NewGateway(core.Config{State: state.State, StateReadLock: state.RLocker()}).NewForwarder(&l.output)
	return l
}

// forwardBatch returns the time that the Forwarder took.
func (l *socketlessLoad) forwardBatch() time.Duration {
	var chosen *flow
	for index, datagram := range l.batch {
		if index%l.traffic.BurstLength == 0 {
			chosen = &l.flows[rand.N(len(l.flows))]
		}
		chosen.writeDatagram(&l.codec, l.ring, datagram.Data)
	}
	start := time.Now()
	l.forwarder.Receive(start, l.batch)
	return time.Since(start)
}

func TestEveryFlowIsForwardedToItsSink(t *testing.T) {
	state := buildSocketlessFleet(20_000)
	require.Equal(t, 20_000, len(state.portTenants))
	require.Equal(t, largePolicySize, state.State.GetTenant(state.tenants[0].id).RuleCount())
	for _, traffic := range Cases {
		load := newSocketlessLoad(state, traffic)
		for range 100 {
			load.forwardBatch()
		}
		require.Equal(t, 100*len(load.batch), load.output.count, traffic.Name)
	}
}

// BenchmarkForwarder measures the packet path without the kernel.
func BenchmarkForwarder(b *testing.B) {
	state := buildSocketlessFleet(2_000_000)
	for _, traffic := range Cases {
		b.Run(traffic.Name, func(b *testing.B) {
			load := newSocketlessLoad(state, traffic)
			var total time.Duration
			for b.Loop() {
				total += load.forwardBatch()
			}
			b.ReportMetric(float64(total)/float64(load.output.count), "ns/packet")
			b.ReportMetric(0, "ns/op")
		})
	}
}
