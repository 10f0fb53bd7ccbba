package conntrack_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// outsideFlow has one packet of each direction, neither of which shows who has opened it.
type outsideFlow struct{ inbound, outbound []byte }

func buildESP(source, destination netip.AddrPort) []byte {
	const protocolESP = 50
	return packet.AppendIPHeader(nil, source.Addr(), destination.Addr(), protocolESP, packet.DefaultTTL, 0)
}

var outsideFlows = map[string]outsideFlow{
	"UDP":                     {packet.AppendUDP(nil, webServer, local, nil), packet.AppendUDP(nil, local, webServer, nil)},
	"ESP":                     {buildESP(webServer, local), buildESP(local, webServer)},
	"TCP without a handshake": {packet.AppendTCP(nil, webServer, local, packet.TCPAck, nil), packet.AppendTCP(nil, local, webServer, packet.TCPAck, nil)},
}

// buildOutsideHeader returns the header that an uplink gives to a packet with the verdict flags.
func buildOutsideHeader(info *packet.Info, flags geneve.Flags) *geneve.Header {
	if info.Protocol == packet.ProtocolTCP && info.TCPFlags != packet.TCPSyn {
		flags |= geneve.FlagGuess
	}
	return &geneve.Header{Source: geneve.Binding{PortID: geneve.ExternalPortID}, Flags: flags | geneve.FlagForwarded}
}

// receiveFromOutside tracks a packet that the rules permit in its own direction.
func (table *testTable) receiveFromOutside(data []byte) {
	table.now += time.Microsecond
	info := table.parse(data)
	table.TrackInbound(table.now, info, buildOutsideHeader(info, geneve.FlagDecided))
}

// acceptsReply reports whether a packet from the outside passes while the rules allow only the local port to open connections.
func (table *testTable) acceptsReply(data []byte) bool {
	info := table.parse(data)
	return table.MeetsConditions(table.now, info, data, buildOutsideHeader(info, geneve.FlagIfDestinationOpened))
}

// exchangePackets tracks two round trips of flow.
func (table *testTable) exchangePackets(flow outsideFlow, isOutsideFirst bool) {
	for index := range 4 {
		if table.now += time.Millisecond; (index%2 == 0) == isOutsideFirst {
			table.receiveFromOutside(flow.inbound)
		} else {
			table.send(flow.outbound)
		}
	}
}

// createSuccessor returns the table of the port's next host.
func (table *testTable) createSuccessor(storage conntrack.Storage) *testTable {
	successor := &testTable{conntrack.NewTable(owner, 1000, storage), table.t, table.now + time.Millisecond}
	successor.ObservedSince = successor.now
	return successor
}

// restartFrom returns the table of the agent's next run.
func (table *testTable) restartFrom(storage conntrack.Storage) *testTable {
	restarted := table.createSuccessor(storage)
	restarted.Restore(restarted.now, storage.List()...)
	return restarted
}

func (table *testTable) exportRecords(now time.Duration) []byte {
	return table.AppendRecords(nil, now, 0, table.Len())
}

func (table *testTable) importFrom(former *testTable) {
	require.NoError(table.t, table.ImportRecords(table.now, former.exportRecords(table.now)))
}

func TestHandoffRestoresTheOpenerOfAConnectionWithTheOutside(t *testing.T) {
	// Each case gets the table that has seen the opening, and returns the last one. continueFlow starts with the other end.
	for caseName, movePort := range map[string]func(first *testTable, continueFlow func(*testTable)) *testTable{
		"answer before the handoff": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second := first.createSuccessor(new(conntrack.MemoryStorage))
			continueFlow(second)
			second.importFrom(first)
			return second
		},
		"delayed record": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second, records := first.createSuccessor(new(conntrack.MemoryStorage)), first.exportRecords(first.now)
			continueFlow(second)
			second.now += 3 * time.Second
			require.NoError(first.t, second.ImportRecords(second.now, records))
			return second
		},
		"record of release 5": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second := first.createSuccessor(new(conntrack.MemoryStorage))
			continueFlow(second)
			require.NoError(first.t, second.ImportRecords(second.now, first.exportRecords(second.now)[:conntrack.RecordLength]))
			return second
		},
		"record that has expired meanwhile": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second := first.createSuccessor(new(conntrack.MemoryStorage))
			for range 9 {
				continueFlow(second)
				second.now += time.Minute
			}
			second.importFrom(first)
			return second
		},
		"restart before the handoff": func(first *testTable, continueFlow func(*testTable)) *testTable {
			storage := new(conntrack.MemoryStorage)
			second := first.createSuccessor(storage)
			continueFlow(second)
			second = second.restartFrom(storage)
			second.importFrom(first)
			return second
		},
		"two moves, handoffs in order": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second, storage := first.createSuccessor(new(conntrack.MemoryStorage)), new(conntrack.MemoryStorage)
			continueFlow(second)
			third := second.createSuccessor(storage)
			third.importFrom(first)
			third = third.restartFrom(storage)
			third.importFrom(second)
			return third
		},
		"two moves, handoffs in reverse order": func(first *testTable, continueFlow func(*testTable)) *testTable {
			second := first.createSuccessor(new(conntrack.MemoryStorage))
			continueFlow(second)
			third := second.createSuccessor(new(conntrack.MemoryStorage))
			third.importFrom(second)
			third.importFrom(first)
			return third
		},
	} {
		for flowName, flow := range outsideFlows {
			t.Run(caseName+"/"+flowName, func(t *testing.T) {
				for _, isOutsideOpener := range []bool{true, false} {
					first := newTable(t)
					first.exchangePackets(flow, isOutsideOpener)
					last := movePort(first, func(table *testTable) { table.exchangePackets(flow, !isOutsideOpener) })
					require.Equal(t, !isOutsideOpener, last.acceptsReply(flow.inbound), "isOutsideOpener %t", isOutsideOpener)
					require.Equal(t, isOutsideOpener, last.send(flow.outbound).PortID == geneve.ExternalPortID)
				}
			})
		}
	}
}

func TestRecordOfAnEarlierFlowChangesNoOpener(t *testing.T) {
	flow, first := outsideFlows["UDP"], newTable(t)
	first.exchangePackets(flow, true)
	second := first.createSuccessor(new(conntrack.MemoryStorage))
	second.now += 3 * time.Minute
	second.exchangePackets(flow, false)
	second.importFrom(first)
	require.True(t, second.acceptsReply(flow.inbound))
}

func TestAnswerAfterAnEvictionOpensNoConnection(t *testing.T) {
	for name, flow := range outsideFlows {
		table := &testTable{conntrack.NewTable(owner, 1, new(conntrack.MemoryStorage)), t, time.Hour}
		evictEntry := func() { table.receive(udpIn, peerID) }
		table.receiveFromOutside(flow.inbound)
		evictEntry()
		table.exchangePackets(flow, false)
		require.False(t, table.acceptsReply(flow.inbound), name)

		evictEntry()
		table.now += 6 * 24 * time.Hour
		table.exchangePackets(flow, false)
		require.True(t, table.acceptsReply(flow.inbound), "%s: the evicted entry would have expired", name)
	}
}

// Release 5 reads the version, and skips a record whose idle time exceeds its timeout, which is at most 5 days.
func TestExtensionIsAnExpiredConnectionToRelease5(t *testing.T) {
	storage := new(conntrack.MemoryStorage)
	table := newTable(t).createSuccessor(storage)
	table.exchangePackets(outsideFlows["UDP"], true)
	records := table.exportRecords(table.now)
	require.Len(t, records, conntrack.EntryLength)
	extension := records[conntrack.RecordLength:]
	require.Equal(t, []byte{2, 0xff, 0xff, 0xff, 0xff}, slices.Concat(extension[:1], extension[48:]))

	saved := storage.List()
	require.Len(t, saved, 2)
	storage.Delete(saved[1].Slot) // That release has deleted the extension.
	require.False(t, table.restartFrom(storage).acceptsReply(outsideFlows["UDP"].inbound))
	require.Equal(t, 1, table.restartFrom(storage).Len())

	storage.Delete(saved[0].Slot)
	storage.Write(saved[1])
	require.Zero(t, table.restartFrom(storage).Len())
	require.Empty(t, storage.List(), "an extension without a base is deleted")
}
