package conntrack_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var (
	// natBlock ends with the highest port number.
	natBlock  = conntrack.Block{FirstPort: 65472, PortCount: 64}
	webServer = netip.MustParseAddrPort("198.51.100.1:443")
	dnsServer = netip.MustParseAddrPort("198.51.100.1:53")
)

func getLocal(port uint16) netip.AddrPort { return netip.AddrPortFrom(local.Addr(), port) }

// sendThroughNAT returns the NAT port of an outbound packet, and advances the clock.
func (table *testTable) sendThroughNAT(data []byte) uint16 {
	table.now += 2 * time.Millisecond
	table.send(data)
	return table.GetNATPort(table.now, table.parse(data), data, natBlock, true)
}

func (table *testTable) receiveReply(data []byte) {
	table.now += time.Millisecond
	table.TrackInbound(table.now, table.parse(data), &geneve.Header{
		Source: geneve.Binding{PortID: geneve.ExternalPortID}, Flags: geneve.FlagReply, OpenerPortID: owner.PortID,
	})
}

// connectThroughNAT returns the NAT port of a new established connection, or 0.
func (table *testTable) connectThroughNAT(localPort uint16, server netip.AddrPort) uint16 {
	natPort := table.sendThroughNAT(packet.AppendTCP(nil, getLocal(localPort), server, packet.TCPSyn, nil))
	if natPort != 0 {
		table.receiveReply(packet.AppendTCP(nil, server, getLocal(localPort), packet.TCPSyn|packet.TCPAck, nil))
		require.Equal(table.t, natPort, table.sendThroughNAT(packet.AppendTCP(nil, getLocal(localPort), server, packet.TCPAck, nil)))
	}
	return natPort
}

// fillBlock connects the local ports from 1, and returns their NAT ports by local port.
func (table *testTable) fillBlock(server netip.AddrPort) map[uint16]uint16 {
	natPorts := map[uint16]uint16{}
	for localPort := uint16(1); localPort <= natBlock.PortCount; localPort++ {
		natPorts[localPort] = table.connectThroughNAT(localPort, server)
		require.GreaterOrEqual(table.t, natPorts[localPort], natBlock.FirstPort)
	}
	return natPorts
}

func (table *testTable) requireMappings(server netip.AddrPort, natPorts map[uint16]uint16) {
	table.t.Helper()
	for expected, natPort := range natPorts {
		localPort, found := table.FindPrivatePort(table.now, packet.ProtocolTCP, server, natPort)
		require.True(table.t, found)
		require.Equal(table.t, expected, localPort)
	}
}

func TestEachDestinationCanUseTheWholeBlock(t *testing.T) {
	table := newTable(t)
	webPorts, dnsPorts := table.fillBlock(webServer), table.fillBlock(dnsServer)
	require.Zero(t, table.connectThroughNAT(100, webServer))
	table.requireMappings(webServer, webPorts)
	table.requireMappings(dnsServer, dnsPorts)
	_, found := table.FindPrivatePort(table.now, packet.ProtocolUDP, webServer, webPorts[1])
	require.False(t, found)
}

func TestFullBlockReusesClosedAndThenIdleConnections(t *testing.T) {
	table := newTable(t)
	natPorts := table.fillBlock(webServer)
	table.now += 2*time.Hour + 3*time.Minute
	require.Zero(t, table.connectThroughNAT(100, webServer))
	table.now += 2 * time.Minute
	for _, localPort := range []uint16{9, 5} {
		table.sendThroughNAT(packet.AppendTCP(nil, getLocal(localPort), webServer, packet.TCPFin|packet.TCPAck, nil))
		table.receiveReply(packet.AppendTCP(nil, webServer, getLocal(localPort), packet.TCPFin|packet.TCPAck, nil))
	}
	for index, formerPort := range []uint16{9, 5, 1, 2} {
		localPort := uint16(101 + index)
		natPorts[localPort] = table.connectThroughNAT(localPort, webServer)
		require.Equal(t, natPorts[formerPort], natPorts[localPort])
		delete(natPorts, formerPort)
	}
	table.requireMappings(webServer, natPorts)
}

func TestReusedPortsSuitAServerInTimeWait(t *testing.T) {
	const connectionCount = 2000
	table, random := newTable(t), rand.New(rand.NewPCG(1, 2))
	// timeWait holds the last sequence number and timestamp of each NAT port.
	timeWait := map[uint16][2]uint32{}
	var refusedSequenceCount, refusedTimestampCount int
	for localPort := range uint16(connectionCount) {
		sequence, timestamp := random.Uint32(), random.Uint32()
		buildSegment := func(flags uint8, sequence uint32) []byte {
			options := binary.BigEndian.AppendUint64([]byte{1, 1, 8, 10}, uint64(timestamp)<<32)
			data := packet.AppendTCP(nil, getLocal(1+localPort), webServer, flags, options)
			binary.BigEndian.PutUint32(data[packet.IPv4HeaderLength+4:], sequence)
			data[packet.IPv4HeaderLength+12] = 8 << 4 // The header has 8 words, with the options.
			return data
		}
		natPort := table.sendThroughNAT(buildSegment(packet.TCPSyn, sequence))
		require.NotZero(t, natPort)
		if last, isUsed := timeWait[natPort]; isUsed {
			refusedSequenceCount += int((sequence - last[0]) >> 31)
			refusedTimestampCount += int((timestamp - last[1]) >> 31)
		}
		table.receiveReply(setNumbers(packet.AppendTCP(nil, webServer, getLocal(1+localPort), packet.TCPSyn|packet.TCPAck, nil), 0, sequence+1))
		table.receiveReply(setNumbers(packet.AppendTCP(nil, webServer, getLocal(1+localPort), packet.TCPFin|packet.TCPAck, nil), 1, sequence+1))
		table.sendThroughNAT(buildSegment(packet.TCPFin|packet.TCPAck, sequence+1))
		timeWait[natPort] = [2]uint32{sequence + 2, timestamp}
	}
	require.Zero(t, refusedTimestampCount)
	require.Zero(t, refusedSequenceCount)
}

func TestOnlyAnsweredDNSQueriesGiveUpTheirPorts(t *testing.T) {
	for server, isReusable := range map[netip.AddrPort]bool{dnsServer: true, webServer: false} {
		table := newTable(t)
		for localPort := range natBlock.PortCount {
			require.NotZero(t, table.sendThroughNAT(packet.AppendUDP(nil, getLocal(1+localPort), server, nil)))
		}
		query := packet.AppendUDP(nil, getLocal(100), server, nil)
		require.Zero(t, table.sendThroughNAT(query))
		table.receiveReply(packet.AppendUDP(nil, server, getLocal(7), nil))
		require.Equal(t, isReusable, table.sendThroughNAT(query) != 0)

		table.now += 3 * time.Minute
		table.RemoveExpired(table.now)
		require.NotZero(t, table.sendThroughNAT(query))
	}
}

func TestHandoffKeepsNATPorts(t *testing.T) {
	former, successor := newTable(t), newTable(t)
	natPorts := former.fillBlock(webServer)
	segment := packet.AppendTCP(nil, getLocal(1), webServer, packet.TCPAck, nil)
	require.Zero(t, successor.sendThroughNAT(segment), "the entry may be in transit")
	require.NoError(t, successor.ImportRecords(successor.now, former.AppendRecords(nil, former.now, 0, former.Len())))
	require.Equal(t, natPorts[1], successor.sendThroughNAT(segment))
	successor.requireMappings(webServer, natPorts)

	withoutHandoff := newTable(t)
	withoutHandoff.now += 10 * time.Second
	require.NotZero(t, withoutHandoff.sendThroughNAT(segment), "the server must get a segment to reset the connection")
}

func TestHandoffLeavesOneConnectionForEachNATPort(t *testing.T) {
	former, successor := newTable(t), newTable(t)
	natPorts := former.fillBlock(webServer)
	successor.ObservedSince = successor.now // The handoff is timely.
	require.NotZero(t, successor.connectThroughNAT(100, webServer))
	require.NoError(t, successor.ImportRecords(successor.now, former.AppendRecords(nil, former.now, 0, former.Len())))
	successor.requireMappings(webServer, natPorts)
	require.Zero(t, successor.sendThroughNAT(packet.AppendTCP(nil, getLocal(100), webServer, packet.TCPAck, nil)))
}
