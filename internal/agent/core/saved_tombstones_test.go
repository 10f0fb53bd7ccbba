package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
)

// listSavedDepartures returns the port IDs of the tombstones in records, each once.
func listSavedDepartures(t *testing.T, records ...[]byte) map[uint64]bool {
	portIDs := map[uint64]bool{}
	for _, record := range records {
		var update sessionv1.Update
		require.NoError(t, update.UnmarshalVT(record[min(1, len(record)):]))
		for _, departure := range update.Departures {
			portIDs[departure.PortId] = true
		}
	}
	return portIDs
}

func (h *testHost) saveDeparture(portID uint64) {
	h.apply(&sessionv1.Update{Departures: []*sessionv1.Departure{{PortId: portID, Generation: 1, Version: 12}}})
	h.save()
}

func TestSaveOfOneDepartureDoesNotRewriteAllTombstones(t *testing.T) {
	const departureCount, firstPortID = 300, 1 << 20
	host := newHost(t, serverHostAddress, server)
	host.apply(&sessionv1.Update{
		RemovedTenantIds: []uint64{tenantID},
		Departures:       []*sessionv1.Departure{{PortId: server.ID, Generation: server.Generation, Version: 12}},
	})
	archiveCount := 0
	for index := range departureCount {
		previousLength := len(host.disk.Tombstones)
		host.saveDeparture(uint64(firstPortID + index))
		require.Len(t, listSavedDepartures(t, host.disk.Slice, host.disk.Tombstones), index+2)
		require.LessOrEqual(t, len(listSavedDepartures(t, host.disk.Slice)), 16)
		if len(host.disk.Tombstones) != previousLength {
			archiveCount++
		}
	}
	require.LessOrEqual(t, archiveCount, departureCount/16)

	host.restart()
	host.receive(client.BuildDecidedHeader(server, 11), request)
	require.EqualValues(t, 12, host.takeDatagram().header.Version, "the oldest tombstone returns the packet")
}

func TestExpiredTombstonesLeaveTheDisk(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		host := newHost(t, serverHostAddress, server)
		for index := range 40 {
			host.saveDeparture(uint64(1<<20 + index))
		}
		if restarts {
			host.restart()
			host.startSession(agenttest.BuildSlice(startVersion, gateways, server))
		}
		host.advance(2 * time.Minute)
		host.saveDeparture(1 << 30)
		require.Equal(t, map[uint64]bool{1 << 30: true}, listSavedDepartures(t, host.disk.Slice, host.disk.Tombstones))
	}
}
