package conntrack_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const peerID = 0x101

var (
	local  = netip.MustParseAddrPort("10.0.0.10:80")
	remote = netip.MustParseAddrPort("10.0.0.11:40000")

	udpIn  = packet.AppendUDP(nil, remote, local, nil)
	udpOut = packet.AppendUDP(nil, local, remote, nil)
)

func buildTCPIn(flags uint8) []byte  { return packet.AppendTCP(nil, remote, local, flags, nil) }
func buildTCPOut(flags uint8) []byte { return packet.AppendTCP(nil, local, remote, flags, nil) }

func buildUnreachable(destination netip.Addr, quoted []byte) []byte {
	return packet.AppendICMP(nil, local.Addr(), destination, packet.ICMPUnreachable, 3, 0, quoted)
}

type testTable struct {
	*conntrack.Table
	t   *testing.T
	now time.Duration
}

var owner = conntrack.Owner{TenantID: 1, PortID: 2}

// opener is the part of conntrack.Marks that names a reply's opening.
type opener struct {
	PortID          uint64
	Protocol        uint8
	DestinationPort uint16
}

func newTable(t *testing.T) *testTable {
	return &testTable{conntrack.NewTable(owner, 1000, new(conntrack.MemoryStorage)), t, time.Second}
}

func (table *testTable) parse(data []byte) *packet.Info {
	var info packet.Info
	require.NoError(table.t, info.Parse(data))
	return &info
}

// receive tracks an unmarked packet.
func (table *testTable) receive(data []byte, peerPortID uint64) {
	table.TrackInbound(table.now, table.parse(data), &geneve.Header{Source: geneve.Binding{PortID: peerPortID}})
}

// send returns the zero opener if data is not a reply.
func (table *testTable) send(data []byte) opener {
	marks := table.TrackOutbound(table.now, 1, table.parse(data), data)
	if marks.Flags&geneve.FlagReply == 0 {
		return opener{}
	}
	return opener{marks.OpenerPortID, marks.OpenerService.Protocol, marks.OpenerService.Port}
}

func TestRepliesAreRecognized(t *testing.T) {
	local6, remote6 := netip.MustParseAddr("fd00::10"), netip.MustParseAddr("fd00::11")
	echoIn := packet.AppendEchoRequest(nil, remote.Addr(), local.Addr(), 7, 1, nil)
	udp := opener{PortID: peerID, Protocol: packet.ProtocolUDP, DestinationPort: 80}
	tcp := opener{PortID: peerID, Protocol: packet.ProtocolTCP, DestinationPort: 80}
	for name, test := range map[string]struct {
		inbound, outbound []byte
		expected          opener
	}{
		"UDP":                   {udpIn, udpOut, udp},
		"UDP from another port": {udpIn, packet.AppendUDP(nil, netip.AddrPortFrom(local.Addr(), 81), remote, nil), opener{}},
		"TCP after UDP":         {udpIn, buildTCPOut(packet.TCPAck), opener{}},
		"TCP handshake":         {buildTCPIn(packet.TCPSyn), buildTCPOut(packet.TCPSyn | packet.TCPAck), tcp},
		"TCP mid-stream":        {buildTCPIn(packet.TCPAck), buildTCPOut(packet.TCPAck), tcp},
		"TCP new local SYN":     {buildTCPIn(packet.TCPAck), buildTCPOut(packet.TCPSyn), opener{}},
		"TCP unmarked SYN-ACK":  {buildTCPIn(packet.TCPSyn | packet.TCPAck), buildTCPOut(packet.TCPAck), opener{}},
		"TCP reset":             {buildTCPIn(packet.TCPRst), buildTCPOut(packet.TCPAck), opener{}},
		"echo": {
			echoIn, packet.AppendEchoReply(nil, local.Addr(), remote.Addr(), 7, 1, nil),
			opener{PortID: peerID, Protocol: packet.ProtocolICMP},
		},
		"echo with another ID":   {echoIn, packet.AppendEchoReply(nil, local.Addr(), remote.Addr(), 8, 1, nil), opener{}},
		"echo request in return": {echoIn, packet.AppendEchoRequest(nil, local.Addr(), remote.Addr(), 7, 1, nil), opener{}},
		"IPv6 echo": {
			packet.AppendEchoRequest(nil, remote6, local6, 7, 1, nil),
			packet.AppendEchoReply(nil, local6, remote6, 7, 1, nil),
			opener{PortID: peerID, Protocol: packet.ProtocolICMPv6},
		},
		"related error":          {udpIn, buildUnreachable(remote.Addr(), udpIn), udp},
		"error to another host":  {udpIn, buildUnreachable(remote.Addr().Next(), udpIn), opener{}},
		"error about other flow": {udpIn, buildUnreachable(remote.Addr(), buildTCPIn(packet.TCPSyn)), opener{}},
		"error with short quote": {udpIn, buildUnreachable(remote.Addr(), udpIn[:22]), opener{}},
	} {
		table := newTable(t)
		table.receive(test.inbound, peerID)
		require.Equal(t, test.expected, table.send(test.outbound), name)
	}
}

func TestOpenerIsKeptWhenPeerLosesItsEntry(t *testing.T) {
	table := newTable(t)
	reply := geneve.Header{Source: geneve.Binding{PortID: peerID}, Flags: geneve.FlagReply, OpenerPortID: owner.PortID}
	table.TrackInbound(table.now, table.parse(udpIn), &reply)
	table.receive(udpIn, peerID)
	require.Zero(t, table.send(udpOut))
	table.receive(udpIn, peerID+1)
	require.EqualValues(t, peerID+1, table.send(udpOut).PortID, "a new owner of the address opens its own connection")
}

func TestIdleConnectionsExpire(t *testing.T) {
	table := newTable(t)
	table.receive(udpIn, peerID)
	table.receive(buildTCPIn(packet.TCPSyn), peerID)
	table.send(buildTCPOut(packet.TCPSyn | packet.TCPAck))
	table.receive(buildTCPIn(packet.TCPFin|packet.TCPAck), peerID)
	table.now += time.Hour
	require.Zero(t, table.send(udpOut))
	require.NotZero(t, table.send(buildTCPOut(packet.TCPFin|packet.TCPAck)))
	table.RemoveExpired(table.now)
	require.Equal(t, 2, table.Len())
	table.RemoveExpired(table.now + 3*time.Minute)
	require.Zero(t, table.Len())
}

func TestFloodFromOnePeerEvictsOnlyItsOwnEntries(t *testing.T) {
	table := newTable(t)
	table.receive(udpIn, peerID)
	for sourcePort := range uint16(60000) {
		table.now += time.Microsecond
		table.receive(packet.AppendUDP(nil, netip.AddrPortFrom(remote.Addr().Next(), sourcePort), local, nil), peerID+0x100)
	}
	require.Equal(t, 1000, table.Len())
	require.EqualValues(t, 60000-999, table.TakeEvictionCount())
	require.EqualValues(t, peerID, table.send(udpOut).PortID)
}

func TestRecordsCarryConnectionsToAnotherClock(t *testing.T) {
	source, target := newTable(t), newTable(t)
	source.receive(udpIn, peerID)
	records := source.AppendRecords(nil, source.now+time.Minute, 0, 1)
	target.now, target.ObservedSince = time.Hour, time.Hour
	require.ErrorContains(t, target.ImportRecords(target.now, records[1:]), "103 bytes")
	require.ErrorContains(t,
		target.ImportRecords(target.now, append(records, make([]byte, conntrack.RecordLength)...)), "format version 0")
	require.Zero(t, target.Len())
	require.NoError(t, target.ImportRecords(target.now, records))
	require.Equal(t, records, target.AppendRecords(nil, target.now, 0, 1))
	require.EqualValues(t, peerID, target.send(udpOut).PortID)
}
