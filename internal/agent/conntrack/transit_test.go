package conntrack_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/packet"
)

// sendFromLaterPort is sendThroughNAT for a new UDP flow to webServer, while other flows occupy the first ports of its sequence.
func (table *testTable) sendFromLaterPort(datagram []byte) uint16 {
	for localPort := range natBlock.PortCount - 1 {
		table.sendThroughNAT(packet.AppendUDP(nil, getLocal(1000+localPort), webServer, nil))
	}
	return table.sendThroughNAT(datagram)
}

func TestLateHandoffChangesNoNATPortThatIsInUse(t *testing.T) {
	former, successor := newTable(t), newTable(t)
	former.fillBlock(webServer)
	datagram := packet.AppendUDP(nil, getLocal(200), webServer, nil)
	formerPort := former.sendFromLaterPort(datagram)
	successor.now += 5 * time.Second
	former.now += 5 * time.Second
	connectionPort, flowPort := successor.connectThroughNAT(100, webServer), successor.sendThroughNAT(datagram)
	require.NotEqual(t, formerPort, flowPort)

	require.NoError(t, successor.ImportRecords(successor.now, former.AppendRecords(nil, former.now, 0, former.Len())))
	successor.requireMappings(webServer, map[uint16]uint16{100: connectionPort})
	require.Equal(t, flowPort, successor.sendThroughNAT(datagram))
}

func TestHandoffRightAfterARestartChangesNoNATPort(t *testing.T) {
	storage := new(conntrack.MemoryStorage)
	former, successor := newTable(t), &testTable{conntrack.NewTable(owner, 1000, storage), t, 5 * time.Second}
	datagram := packet.AppendUDP(nil, getLocal(200), webServer, nil)
	formerPort, flowPort := former.sendFromLaterPort(datagram), successor.sendThroughNAT(datagram)
	require.NotEqual(t, formerPort, flowPort)

	restarted := &testTable{conntrack.NewTable(owner, 1000, storage), t, 6 * time.Second}
	restarted.ObservedSince = restarted.now
	restarted.Restore(restarted.now, storage.List()[0])
	require.NoError(t, restarted.ImportRecords(restarted.now, former.AppendRecords(nil, restarted.now, 0, former.Len())))
	require.Equal(t, flowPort, restarted.sendThroughNAT(datagram))
}
