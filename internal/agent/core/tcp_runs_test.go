package core_test

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/packet"
)

func TestResetRightAfterARunOfSegmentsClosesTheConnection(t *testing.T) {
	const length, segmentCount = 1000, 10
	buildSegment := func(source, destination agenttest.Port, flags uint8, sequence, acknowledgement uint32, length int) []byte {
		data := packet.AppendTCP(nil, netip.AddrPortFrom(source.Address, 80), netip.AddrPortFrom(destination.Address, 80), flags, make([]byte, length))
		binary.BigEndian.PutUint64(data[packet.IPv4HeaderLength+4:], uint64(sequence)<<32|uint64(acknowledgement))
		return data
	}
	host, header := newHost(t, clientHostAddress, client), server.BuildDecidedHeader(client, startVersion)
	host.send(client, buildSegment(client, server, packet.TCPSyn, 0, 0, 0))
	host.receive(header, buildSegment(server, client, packet.TCPSyn|packet.TCPAck, 0, 1, 0))
	host.send(client, buildSegment(client, server, packet.TCPAck, 1, 1, 0))
	var run []packet.Datagram
	for index := range uint32(segmentCount) {
		segment := buildSegment(server, client, packet.TCPAck, 1+index*length, 1, length)
		run = append(run, packet.Datagram{Data: agenttest.Seal(1, header, segment), Source: gateways[0]})
	}
	host.ReceiveAuthenticated(host.now, run, host)
	host.receive(header, buildSegment(server, client, packet.TCPRst, 1+segmentCount*length, 0, 0))
	require.Len(t, host.takeDeliveries(), segmentCount+2)
	host.advance(3 * time.Minute)
	require.Empty(t, host.connections.List())
}
