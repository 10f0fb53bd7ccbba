package core_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/packet"
)

// buildSimilarPackets returns TCP segments and UDP datagrams of which some have one changed bit in their headers.
func buildSimilarPackets(source, destination netip.Addr) (packets [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	from := netip.AddrPortFrom(source, 40000)
	to := netip.AddrPortFrom(destination, 53)
	for index := range 20000 {
		data := packet.AppendUDP(nil, from, to, nil)
		if index/100%2 == 0 {
			data = packet.AppendTCP(nil, from, to, packet.TCPAck, make([]byte, 4))
		}
		if random.IntN(4) == 0 {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}
		packets = append(packets, data)
	}
	return packets
}

func TestRunsGetTheDecisionsOfSinglePackets(t *testing.T) {
	for _, addresses := range [][2]netip.Addr{
		{client.Address, server.Address}, {netip.MustParseAddr("fd00::10"), netip.MustParseAddr("fd00::11")},
	} {
		source := client
		source.Address = addresses[0]
		packets := buildSimilarPackets(addresses[0], addresses[1])
		single := newHost(t, clientHostAddress, source, server)
		batched := newHost(t, clientHostAddress, source, server)
		var datagrams []packet.Datagram
		for index, data := range packets {
			single.send(source, data)
			header := source.BuildDecidedHeader(server, startVersion)
			if index%17 == 0 {
				header.Version--
			}
			datagrams = append(datagrams, packet.Datagram{Data: agenttest.Seal(1, header, data), Source: gateways[0]})
		}
		for _, datagram := range datagrams {
			single.ReceiveDatagram(single.now, datagram, single)
		}
		batched.send(source, packets...)
		batched.ReceiveAuthenticated(batched.now, datagrams, batched)

		require.True(t, slices.EqualFunc(single.takeDatagrams(), batched.takeDatagrams(), func(a, b sentDatagram) bool {
			return a.header == b.header && a.destination == b.destination && slices.Equal(a.getPayload(), b.getPayload())
		}))
		require.Equal(t, single.takeDeliveries(), batched.takeDeliveries())
		require.Equal(t, single.SumCounters().IndexByName(), batched.SumCounters().IndexByName())
	}
}

func TestPortSendsAtItsRateLimit(t *testing.T) {
	data := client.BuildUDP(1, server, 2, 972)
	for _, limits := range [][2]uint64{{8_000_000, 0}, {0, 1000}, {8_000_000, 5000}, {80_000_000, 1000}} {
		host := newHost(t, clientHostAddress, client)
		host.setRateLimit(11, limits[0], limits[1])
		for range 1000 {
			host.advance(10 * time.Millisecond)
			host.send(client, slices.Repeat([][]byte{data}, 30)...)
		}
		sentCount := host.getCounter("sent_gateway_packets")
		require.InDelta(t, 10_250, sentCount, 20, "10 s and the burst at the limits %v", limits)
		require.Equal(t, 30_000-sentCount, host.getCounter("dropped_rate_limit"))
	}
}

func (h *testHost) setRateLimit(version, bitsPerSecond, packetsPerSecond uint64) {
	limited := client.BuildMessage()
	limited.MaxBitsPerSecond = bitsPerSecond
	limited.MaxPacketsPerSecond = packetsPerSecond
	h.apply(&sessionv1.Update{Versions: []uint64{tenantID, version, 0}, Ports: []*sessionv1.Port{limited}})
}

func TestChangedRateLimitAppliesAtOnce(t *testing.T) {
	data := client.BuildUDP(1, server, 2, 972)
	for _, limits := range [][4]uint64{{100e6, 0, 800e3, 0}, {0, 10_000, 0, 100}, {100, 0, 800e3, 0}} {
		host := newHost(t, clientHostAddress, client)
		host.setRateLimit(11, limits[0], limits[1])
		host.send(client, slices.Repeat([][]byte{data}, 5000)...)
		initialCount := host.getCounter("sent_gateway_packets")
		host.setRateLimit(12, limits[2], limits[3])
		for range 100 {
			host.advance(10 * time.Millisecond)
			host.send(client, data, data)
		}
		require.InDelta(t, 112, host.getCounter("sent_gateway_packets")-initialCount, 13, "1 s at the limits %v", limits)
	}
}

func TestRateLimitAdmitsWholeDatagrams(t *testing.T) {
	const datagramLength, fragmentCount = 8000, 7
	for _, isReversed := range []bool{false, true} {
		// Each limit permits about 100 datagrams per second.
		for _, limits := range [][2]uint64{{100 * 8 * datagramLength, 0}, {0, 100 * fragmentCount}} {
			host := newHost(t, clientHostAddress, client)
			host.setRateLimit(11, limits[0], limits[1])
			fragmentCounts := map[uint32]int{}
			for id := range uint16(2000) {
				host.advance(5 * time.Millisecond)
				fragments := splitDatagram(t, buildFragmentable(id, 53, datagramLength), 1280)
				require.Len(t, fragments, fragmentCount)
				if isReversed {
					slices.Reverse(fragments)
				}
				host.send(client, fragments...)
				for _, sent := range exchange(host) {
					fragmentCounts[parsePacket(t, sent.getPayload()).FragmentID]++
				}
			}
			require.InDelta(t, 1015, len(fragmentCounts), 15)
			for id, count := range fragmentCounts {
				require.Equal(t, fragmentCount, count, "datagram %d", id)
			}
			require.EqualValues(t, (2000-len(fragmentCounts))*fragmentCount, host.getCounter("dropped_rate_limit"))
		}
	}
}

func TestEndlessDatagramDoesNotEvadeTheRateLimit(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.setRateLimit(11, 800e3, 0)
	fragments := splitDatagram(t, buildFragmentable(1, 53, 8000), 1280)
	host.send(client, fragments[0])
	host.send(client, slices.Repeat(fragments[1:2], 10_000)...)
	require.Less(t, host.getCounter("sent_gateway_packets"), uint64(250))
}
