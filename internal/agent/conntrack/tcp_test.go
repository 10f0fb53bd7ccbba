package conntrack_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/packet"
)

const (
	syn = packet.TCPSyn
	ack = packet.TCPAck
	fin = packet.TCPFin | packet.TCPAck
	rst = packet.TCPRst

	// The first sequence numbers after the handshake. Those of the guest wrap around.
	guestStart, serverStart uint32 = 1<<32 - 50, 1 << 20
	farOffset                      = 1 << 30
)

func setNumbers(data []byte, sequence, acknowledgement uint32) []byte {
	binary.BigEndian.PutUint64(data[packet.IPv4HeaderLength+4:], uint64(sequence)<<32|uint64(acknowledgement))
	return data
}

// natConnection is a TCP connection in a full block. Its methods take numbers relative to guestStart and serverStart.
type natConnection struct {
	*testTable
	storage *conntrack.MemoryStorage
	natPort uint16
}

func startNATConnection(t *testing.T) *natConnection {
	c := &natConnection{storage: new(conntrack.MemoryStorage)}
	c.testTable = newTable(t).createSuccessor(c.storage)
	for localPort := uint16(2); localPort <= natBlock.PortCount; localPort++ {
		require.NotZero(t, c.connectThroughNAT(localPort, webServer))
	}
	c.natPort = c.sendSegment(syn, -1, 0, 0)
	return c
}

func establishNATConnection(t *testing.T) *natConnection {
	c := startNATConnection(t)
	c.receiveSegment(syn|ack, -1, 0, 0)
	c.sendSegment(ack, 0, 0, 0)
	return c
}

func (c *natConnection) sendSegment(flags uint8, sequence, acknowledgement, length int) uint16 {
	data := packet.AppendTCP(nil, getLocal(1), webServer, flags, make([]byte, length))
	return c.sendThroughNAT(setNumbers(data, guestStart+uint32(sequence), serverStart+uint32(acknowledgement)))
}

func (c *natConnection) receiveSegment(flags uint8, sequence, acknowledgement, length int) {
	data := packet.AppendTCP(nil, webServer, getLocal(1), flags, make([]byte, length))
	c.receiveFromOutside(setNumbers(data, serverStart+uint32(sequence), guestStart+uint32(acknowledgement)))
}

// isPortReusedAfter reports whether a new connection gets the NAT port after idleTime.
func (c *natConnection) isPortReusedAfter(idleTime time.Duration) bool {
	c.now += idleTime
	natPort := c.connectThroughNAT(100, webServer)
	require.Contains(c.t, []uint16{0, c.natPort}, natPort)
	return natPort != 0
}

func (c *natConnection) hasEntry() bool {
	return !c.LacksEntry(c.now, c.parse(packet.AppendTCP(nil, getLocal(1), webServer, ack, nil)))
}

// interruptions keep a connection's entry, but may lose some of its numbers.
var interruptions = map[string]func(c *natConnection){
	"none":    func(*natConnection) {},
	"restart": func(c *natConnection) { c.testTable = c.restartFrom(c.storage) },
	"move": func(c *natConnection) {
		former := c.testTable
		c.testTable = former.createSuccessor(new(conntrack.MemoryStorage))
		c.importFrom(former)
	},
}

func TestRepeatedSYNWithoutAnAnswerLeavesAConnectionEstablished(t *testing.T) {
	c := &natConnection{testTable: newTable(t)}
	c.receiveSegment(syn, -1, 0, 0)
	c.sendSegment(syn|ack, -1, 0, 0)
	c.receiveSegment(syn, -1, 0, 0)
	c.receiveSegment(ack, 0, 0, 0)
	c.now += time.Hour
	require.True(t, c.hasEntry())
}

func TestIdleConnectionThatMayHaveEndedGetsOneKeepalive(t *testing.T) {
	for name, interrupt := range map[string]func(c *natConnection){
		"none": interruptions["none"], "restart": interruptions["restart"], "move": interruptions["move"],
		"RST after a gap": func(c *natConnection) { c.receiveSegment(rst, 1000, 0, 0); c.sendSegment(ack, 0, 0, 0) },
	} {
		c := establishNATConnection(t)
		interrupt(c)
		var keepalives [][3]uint32
		for _, idleTime := range []time.Duration{3 * time.Minute, 2 * time.Minute, time.Hour} {
			c.now += idleTime
			c.SendKeepalives(c.now, func(segment []byte, _ conntrack.Translation) {
				if info := c.parse(segment); info.DestinationPort == 1 {
					keepalives = append(keepalives, [3]uint32{uint32(idleTime / time.Minute), info.TCPSequence, info.TCPAcknowledgement})
				}
			})
		}
		if name == "none" {
			require.Empty(t, keepalives)
		} else {
			require.Equal(t, [][3]uint32{{2, serverStart - 1, guestStart}}, keepalives, name)
		}
	}
}

func TestEveryCloseFreesTheEntryAndItsNATPort(t *testing.T) {
	// The guest has sent 100 bytes, and the server 200.
	for name, closeConnection := range map[string]func(c *natConnection){
		"guest first":  func(c *natConnection) { c.sendSegment(fin, 100, 200, 0); c.receiveSegment(fin, 200, 101, 0) },
		"server first": func(c *natConnection) { c.receiveSegment(fin, 200, 100, 10); c.sendSegment(fin, 100, 211, 0) },
		"guest's RST":  func(c *natConnection) { c.sendSegment(rst|ack, 100, 200, 0) },
		"server's RST": func(c *natConnection) { c.receiveSegment(rst, 200, 0, 0) },
		"cancelled request": func(c *natConnection) {
			c.sendSegment(fin, 100, 200, 0)
			c.receiveSegment(ack, 200, 100, 10)
			c.receiveSegment(ack, 210, 101, 0)
			c.sendSegment(rst, 100, 0, 0)
		},
		"server's RST with the number of its FIN": func(c *natConnection) {
			c.receiveSegment(fin, 200, 100, 0)
			c.sendSegment(ack, 100, 201, 0)
			c.receiveSegment(rst, 200, 0, 0)
		},
		"data in flight after the guest's RST": func(c *natConnection) { c.sendSegment(rst, 100, 0, 0); c.receiveSegment(ack, 200, 100, 10) },
		"acknowledgement in flight after the server's RST": func(c *natConnection) {
			c.receiveSegment(ack, 200, 100, 10)
			c.sendSegment(ack, 100, 210, 0)
			c.receiveSegment(ack, 210, 100, 10)
			c.receiveSegment(rst, 220, 0, 0)
			c.sendSegment(ack, 100, 220, 0)
		},
		"RST after lost data": func(c *natConnection) {
			c.receiveSegment(rst, 1200, 0, 0)
			c.sendSegment(ack, 100, 200, 0)
			c.receiveSegment(rst, 200, 0, 0)
		},
		"FIN that overtakes data": func(c *natConnection) {
			c.sendSegment(fin, 100, 200, 0)
			c.receiveSegment(fin, 5_000_200, 101, 0)
			c.sendSegment(ack, 101, 5_000_201, 0)
		},
		"refusal of the next SYN": func(c *natConnection) {
			c.sendSegment(syn, farOffset, 0, 0)
			c.receiveSegment(rst|ack, -farOffset, farOffset+1, 0)
		},
	} {
		for interruptionName, interrupt := range interruptions {
			t.Run(name+"/"+interruptionName, func(t *testing.T) {
				c := establishNATConnection(t)
				c.sendSegment(ack, 0, 0, 100)
				c.receiveSegment(ack, 0, 100, 200)
				c.sendSegment(ack, 100, 200, 0)
				interrupt(c)
				closeConnection(c)
				require.True(t, c.isPortReusedAfter(0))
				c.now += 130 * time.Second
				require.False(t, c.hasEntry())
			})
		}
	}
}

func TestResetAfterALongTransferAndACrashFreesTheNATPort(t *testing.T) {
	const length = 1000
	for _, segmentCount := range []int{1, 60, 70, 400} {
		c := establishNATConnection(t)
		for index := range segmentCount {
			c.receiveSegment(ack, index*length, 0, length)
		}
		c.testTable = c.restartFrom(c.storage)
		c.receiveSegment(rst, segmentCount*length, 0, 0)
		require.True(t, c.isPortReusedAfter(0), "segmentCount %d", segmentCount)
	}
}

func TestResetThatMatchesNoSavedNumberKeepsTheEntry(t *testing.T) {
	c := establishNATConnection(t)
	c.receiveSegment(ack, 0, 0, 1000)
	c.sendSegment(ack, 0, 1000, 0)
	c.testTable = c.restartFrom(c.storage)
	c.receiveSegment(rst, 500, 0, 0)
	c.now += 24 * time.Hour
	require.True(t, c.hasEntry())
}

func TestSegmentsOutsideTheWindowChangeNoEntry(t *testing.T) {
	for interruptionName, interrupt := range interruptions {
		c := establishNATConnection(t)
		c.sendSegment(fin, 0, 0, 0)
		c.receiveSegment(ack, 0, 1, 0)
		interrupt(c)
		c.now += time.Minute
		expected := c.exportRecords(c.now + time.Second)
		at := c.now + time.Second
		for _, flags := range []uint8{ack, fin, packet.TCPFin, rst, rst | ack, syn | ack} {
			for _, numbers := range [][2]int{{farOffset, 1}, {-farOffset, 1}, {farOffset, farOffset}, {-100_000, 1}} {
				c.receiveSegment(flags, numbers[0], numbers[1], 0)
			}
			if flags&rst == 0 {
				c.receiveSegment(flags, 0, farOffset, 10)
			}
		}
		require.Equal(t, expected, c.exportRecords(at), interruptionName)
	}
}

func TestSegmentsThatTheGuestRejectsEndNoConnection(t *testing.T) {
	for name, disturb := range map[string]func(c *natConnection){
		"distant ACK and RST": func(c *natConnection) { c.receiveSegment(ack, farOffset, 0, 0); c.receiveSegment(rst, farOffset, 0, 0) },
		"inexact RST":         func(c *natConnection) { c.receiveSegment(rst, 1000, 0, 0); c.sendSegment(ack, 0, 0, 0) },
		"RST after a gap": func(c *natConnection) {
			c.receiveSegment(ack, 1000, 0, 10)
			c.sendSegment(ack, 0, 0, 0)
			c.receiveSegment(rst, 1010, 0, 0)
		},
		"RST just before the window": func(c *natConnection) { c.receiveSegment(rst, -1, 0, 0) },
		"FIN after a gap": func(c *natConnection) {
			c.receiveSegment(fin, 1000, 0, 0)
			c.sendSegment(fin, 0, 0, 0)
			c.receiveSegment(ack, 0, 1, 0)
		},
		"SYN and RST": func(c *natConnection) {
			c.receiveSegment(syn, farOffset, 0, 0)
			c.receiveSegment(rst, farOffset+1, 0, 0)
		},
	} {
		for interruptionName, interrupt := range interruptions {
			t.Run(name+"/"+interruptionName, func(t *testing.T) {
				c := establishNATConnection(t)
				interrupt(c)
				disturb(c)
				require.False(t, c.isPortReusedAfter(3*time.Minute))
				c.now += 24 * time.Hour
				require.True(t, c.hasEntry())
			})
		}
	}
}

func TestOnlyAnAnswerToTheSYNChangesAHandshake(t *testing.T) {
	c := startNATConnection(t)
	for _, flags := range []uint8{rst, rst | ack, syn | ack, ack} {
		c.receiveSegment(flags, farOffset, farOffset, 0)
	}
	require.False(t, c.isPortReusedAfter(0))
	c.receiveSegment(rst|ack, farOffset, 0, 0)
	require.True(t, c.isPortReusedAfter(0))
}

// discardExtensions leaves the entries as release 5 hands them over.
func (c *natConnection) discardExtensions() {
	records := c.exportRecords(c.now)
	c.storage = new(conntrack.MemoryStorage)
	c.testTable = c.createSuccessor(c.storage)
	for ; len(records) > 0; records = records[conntrack.EntryLength:] {
		require.NoError(c.t, c.ImportRecords(c.now, records[:conntrack.RecordLength]))
	}
}

func TestRetransmissionDoesNotBoundWhatTheGuestHasSent(t *testing.T) {
	const sentLength = 1 << 20
	for name, interrupt := range interruptions {
		c := establishNATConnection(t)
		c.discardExtensions()
		c.sendSegment(ack, 0, 0, 1000)
		c.sendSegment(ack, 0, 0, 1000)
		interrupt(c)
		data := setNumbers(packet.AppendTCP(nil, webServer, getLocal(1), ack, nil), serverStart, guestStart-(1<<32-sentLength))
		require.True(t, c.ownsSegment(data), name)
		c.receiveFromOutside(data)
		c.now += time.Hour
		require.True(t, c.hasEntry(), name)
	}
}

func (table *testTable) ownsSegment(data []byte) bool {
	connection, _ := conntrack.IdentifyInbound(table.parse(data), data, nil)
	return table.OwnsPacket(table.now, connection, table.parse(data), data)
}

func TestBusyConnectionOwnsAReorderedAcknowledgement(t *testing.T) {
	const length = 1000
	c := establishNATConnection(t)
	for index := range 1000 {
		c.sendSegment(ack, index*length, 0, length)
		c.receiveSegment(ack, 0, (index+1)*length, 0)
	}
	late := setNumbers(packet.AppendTCP(nil, webServer, getLocal(1), ack, nil), serverStart, guestStart)
	require.True(t, c.ownsSegment(late))
	c.now += 5 * time.Second
	require.False(t, c.ownsSegment(late), "it is more likely to be of another connection by now")
}

func TestEntryOfAStraySegmentOwnsNoOtherOne(t *testing.T) {
	table, stray := newTable(t), setNumbers(buildTCPIn(ack), farOffset, farOffset)
	table.receiveFromOutside(stray)
	require.False(t, table.ownsSegment(stray))
	table.send(setNumbers(buildTCPOut(ack), farOffset, farOffset))
	require.True(t, table.ownsSegment(stray), "the guest has the connection")
}

// A host tracks only the first and the last segment of a run, so it can miss the highest acknowledgement.
func TestConnectionIsAbandonedOnlyAfterAnUnansweredRepetition(t *testing.T) {
	for _, sendCount := range []int{1, 2} {
		c := establishNATConnection(t)
		for range sendCount {
			c.sendSegment(ack, 0, 0, 1000)
		}
		if sendCount > 1 {
			c.receiveSegment(ack, 0, 500, 0)
		}
		c.now += time.Hour
		require.True(t, c.hasEntry(), "sendCount %d", sendCount)
	}
}

func TestResetOfAnEntryOfRelease5FreesOnlyItsNATPort(t *testing.T) {
	c := establishNATConnection(t)
	c.discardExtensions()
	c.receiveSegment(ack, farOffset, 0, 0)
	c.receiveSegment(rst, farOffset, 0, 0)
	require.True(t, c.isPortReusedAfter(time.Hour))
	require.True(t, c.hasEntry())
}

func TestFullBlockReusesThePortsOfAbandonedConnections(t *testing.T) {
	c := startNATConnection(t)
	require.False(t, c.isPortReusedAfter(900*time.Millisecond))
	require.True(t, c.isPortReusedAfter(100*time.Millisecond), "an unanswered SYN")

	c = establishNATConnection(t)
	c.sendSegment(ack, 0, 0, 100)
	c.sendSegment(ack, 0, 0, 100)
	require.False(t, c.isPortReusedAfter(3*time.Minute))
	require.True(t, c.isPortReusedAfter(time.Minute), "unacknowledged data")
	require.False(t, c.hasEntry())

	c = establishNATConnection(t)
	c.sendSegment(fin, 0, 0, 0)
	c.receiveSegment(ack, 0, 1, 0)
	require.False(t, c.isPortReusedAfter(3*time.Minute))
	require.True(t, c.isPortReusedAfter(time.Minute), "a server that never closes")

	table := newTable(t)
	for localPort := range natBlock.PortCount {
		require.NotZero(t, table.sendThroughNAT(packet.AppendUDP(nil, getLocal(1+localPort), webServer, nil)))
	}
	table.now += 5 * time.Second
	require.NotZero(t, table.sendThroughNAT(packet.AppendUDP(nil, getLocal(100), webServer, nil)), "an unanswered datagram")
}
