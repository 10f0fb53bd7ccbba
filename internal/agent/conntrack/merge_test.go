package conntrack_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

// The old host sees the segments before moveIndex, and its record reaches the new host after those before importIndex.
func TestConnectionIsEstablishedInAnyOrderOfSegmentsAndHandoff(t *testing.T) {
	segments := []func(*testTable){
		func(table *testTable) { table.receive(buildTCPIn(packet.TCPSyn), peerID) },
		func(table *testTable) { table.send(buildTCPOut(packet.TCPSyn | packet.TCPAck)) },
		func(table *testTable) { table.receive(buildTCPIn(packet.TCPAck), peerID) },
		func(table *testTable) { table.send(buildTCPOut(packet.TCPAck)) },
		func(table *testTable) { table.receive(buildTCPIn(packet.TCPAck), peerID) },
	}
	trackSegments := func(table *testTable, firstIndex, endIndex int) {
		for _, trackSegment := range segments[firstIndex:endIndex] {
			trackSegment(table)
		}
	}
	for count := 3; count <= len(segments); count++ {
		for moveIndex := 1; moveIndex <= count; moveIndex++ {
			for importIndex := moveIndex; importIndex <= count; importIndex++ {
				oldHost, newHost := newTable(t), newTable(t)
				trackSegments(oldHost, 0, moveIndex)
				newHost.now += time.Second
				trackSegments(newHost, moveIndex, importIndex)
				require.NoError(t, newHost.ImportRecords(newHost.now, oldHost.AppendRecords(nil, newHost.now, 0, 1)))
				trackSegments(newHost, importIndex, count)
				newHost.now += time.Hour
				assert.Equal(t, opener{peerID, packet.ProtocolTCP, local.Port()}, newHost.send(buildTCPOut(packet.TCPAck)),
					"count %d, moveIndex %d, importIndex %d", count, moveIndex, importIndex)
			}
		}
	}
}

func TestLateRecordOfASYNKeepsTheNumberOfAHalfOpenConnection(t *testing.T) {
	const sequence = 1 << 30
	oldHost, newHost := newTable(t), newTable(t)
	oldHost.receive(buildTCPIn(packet.TCPSyn), peerID)
	newHost.receive(buildTCPIn(packet.TCPSyn), peerID)
	newHost.send(setNumbers(buildTCPOut(packet.TCPSyn|packet.TCPAck), sequence, 1))
	newHost.receive(buildTCPIn(packet.TCPSyn), peerID)
	newHost.importFrom(oldHost)
	require.True(t, newHost.ownsSegment(setNumbers(buildTCPIn(packet.TCPAck), 1, sequence+1)))
}

func TestHandoffKeepsTheTimeOfALaterPacket(t *testing.T) {
	oldHost, newHost := newTable(t), newTable(t)
	oldHost.receive(udpIn, peerID)
	newHost.now += 110 * time.Second
	newHost.send(udpOut)
	require.NoError(t, newHost.ImportRecords(newHost.now, oldHost.AppendRecords(nil, newHost.now, 0, 1)))
	newHost.now += 110 * time.Second
	require.Equal(t, opener{peerID, packet.ProtocolUDP, local.Port()}, newHost.send(udpOut))
}
