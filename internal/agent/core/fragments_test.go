package core_test

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const udpOverhead = packet.IPv4HeaderLength + packet.UDPHeaderLength

func parsePacket(t require.TestingT, data []byte) *packet.Info {
	var info packet.Info
	require.NoError(t, info.Parse(data))
	return &info
}

// buildFragmentable returns a datagram without DF whose payload bytes differ by position.
func buildFragmentable(id, destinationPort uint16, length int) []byte {
	data := client.BuildUDP(40000, server, destinationPort, length-udpOverhead)
	for index := udpOverhead; index < length; index++ {
		data[index] = byte(index % 251)
	}
	binary.BigEndian.PutUint32(data[4:], uint32(id)<<16)
	packet.SetIPv4Checksum(data)
	return data
}

func splitDatagram(t require.TestingT, data []byte, mtu int) (fragments [][]byte) {
	for offset := 0; len(fragments) == 0 || offset != 0; {
		var fragment []byte
		fragment, offset = packet.AppendIPv4Fragment(nil, data, parsePacket(t, data), offset, mtu)
		fragments = append(fragments, fragment)
	}
	return fragments
}

func TestOversizePacketWithDontFragmentGetsICMPError(t *testing.T) {
	client6 := agenttest.Port{TenantID: tenantID, ID: 5, Generation: 1, Address: netip.MustParseAddr("fd00::10")}
	server6 := agenttest.Port{Address: netip.MustParseAddr("fd00::11")}
	for _, ports := range [][2]agenttest.Port{{client, server}, {client6, server6}} {
		host := newHost(t, clientHostAddress, ports[0])
		fullPayload := geneve.TenantMTU - packet.GetIPHeaderLength(ports[0].Address) - packet.UDPHeaderLength
		for _, excess := range []int{-1, 0, 1} {
			host.send(ports[0], ports[0].BuildUDP(1, ports[1], 2, fullPayload+excess))
		}
		require.Len(t, host.takeDatagrams(), 2)
		deliveries := host.takeDeliveries()
		require.Len(t, deliveries, 1)
		require.Equal(t, core.PathLocal, deliveries[0].Path)
		info := parsePacket(t, deliveries[0].Packet)
		require.True(t, info.IsICMPError())
		require.Equal(t, host.ListPorts()[0].Routers[0], info.Source)
		require.EqualValues(t, geneve.TenantMTU, binary.BigEndian.Uint32(deliveries[0].Packet[info.TransportOffset+4:]))
	}
}

func TestFragmentsGetTheirDatagramsServiceInAnyOrder(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		host := newHost(t, clientHostAddress, client)
		// The second round reuses the IDs with the ports exchanged.
		for _, ports := range [][]uint16{{22, 80}, {80, 22}} {
			var originals, fragments [][]byte
			for id, port := range ports {
				originals = append(originals,
					buildFragmentable(uint16(id), port, rapid.IntRange(geneve.TenantMTU-1, 9000).Draw(rt, "length")))
				fragments = append(fragments,
					splitDatagram(rt, originals[id], rapid.IntRange(500, 9000).Draw(rt, "guest MTU"))...)
			}
			host.send(client, rapid.Permutation(fragments).Draw(rt, "order")...)
			reassembled := [][]byte{make([]byte, len(originals[0])), make([]byte, len(originals[1]))}
			lastFragmentCount := 0
			for _, datagram := range host.takeDatagrams() {
				info := parsePacket(rt, datagram.getPayload())
				require.LessOrEqual(rt, info.Length, geneve.TenantMTU)
				require.Equal(rt, geneve.Service{Protocol: packet.ProtocolUDP, Port: ports[info.FragmentID]},
					datagram.header.Service)
				copy(reassembled[info.FragmentID][packet.IPv4HeaderLength+info.FragmentOffset:],
					datagram.getPayload()[info.TransportOffset:])
				if !info.MoreFragments {
					lastFragmentCount++
				}
			}
			require.Equal(rt, 2, lastFragmentCount)
			require.True(rt, slices.EqualFunc(originals, reassembled, func(a, b []byte) bool {
				return bytes.Equal(a[packet.IPv4HeaderLength:], b[packet.IPv4HeaderLength:])
			}))
		}
	})
}

func TestFragmentsWithoutFirstFragmentAreBoundedAndExpire(t *testing.T) {
	host := newHost(t, clientHostAddress, client, otherClient)
	for id := range uint16(1000) {
		fragments := splitDatagram(t, buildFragmentable(id, 80, 2400), 1300)
		host.send(otherClient, fragments[0])
		host.takeDatagram()
		host.send(client, fragments[1])
		require.Empty(t, host.takeDatagrams(), "a first fragment of another tenant releases nothing")
	}
	host.advance(time.Minute)
	require.Positive(t, host.getCounter("dropped_fragment_limit"))
	require.EqualValues(t, 1000, host.getCounter("dropped_fragment_limit")+host.getCounter("dropped_fragment_timeout"))
}

func TestHeldFragmentsOfRemovedPortAreCounted(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.send(client, splitDatagram(t, buildFragmentable(1, 80, 2400), 1300)[1])
	host.startSession(agenttest.BuildSlice(startVersion+1, gateways))
	require.EqualValues(t, 1, host.getCounter("dropped_port_inactive"))
}

func TestFragmentBeyondTheLongestDatagramIsDropped(t *testing.T) {
	const capacity = (geneve.TenantMTU - packet.IPv4HeaderLength) &^ 7
	for offset, expectedCount := range map[int]int{1<<16 - capacity: 0, 1<<16 - 2*capacity: 2} {
		host := newHost(t, clientHostAddress, client)
		last := buildFragmentable(1, 53, geneve.TenantMTU+100)
		host.send(client, splitDatagram(t, last, 100)[0])
		require.Len(t, host.takeDatagrams(), 1)

		binary.BigEndian.PutUint16(last[6:], uint16(offset>>3))
		host.send(client, last)
		require.Equal(t, expectedCount, len(host.takeDatagrams()), "offset %d", offset)
	}
}

func TestFragmentsThatTheHostMakesCountTowardsThePacketRate(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.setRateLimit(11, 0, 100)
	for id := range uint16(1000) {
		host.send(client, buildFragmentable(id, 53, 8900))
		host.advance(10 * time.Millisecond)
	}
	require.InDelta(t, 1025, host.getCounter("sent_gateway_packets"), 10, "10 s and the burst")
}
