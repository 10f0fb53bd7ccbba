package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestOverloadGivesMaxMinFairShares(t *testing.T) {
	// Packets per millisecond. With a capacity of 20 the fair share is (20 - 1 - 5) / 2 = 7.
	const capacity, milliseconds = 20, 2000
	offeredRates, expectedRates := []int{1, 5, 15, 60}, []int{1, 5, 7, 7}
	f := newFixture(t, capacity*1000)
	getTenantID := func(index int) uint64 { return otherTenantID + uint64(index)*100<<8 }
	var batch []message
	for index, rate := range offeredRates {
		f.createTenant(getTenantID(index))
		batch = append(slices.Repeat([]message{newRequest(getTenantID(index))}, rate), batch...)
	}
	forwardedCounts := map[uint64]int{}
	for elapsed := range milliseconds {
		for _, sent := range append(f.receive(batch...), f.advance(time.Millisecond)...) {
			if elapsed >= milliseconds/2 {
				forwardedCounts[sent.header.TenantID]++
			}
		}
	}
	for index, expectedRate := range expectedRates {
		require.InEpsilon(t, expectedRate*milliseconds/2, forwardedCounts[getTenantID(index)], 0.02)
		dropCount := f.getDropCounts()[DropKey{getTenantID(index), packet.DropOverload}]
		require.Equal(t, offeredRates[index] > expectedRate, dropCount > 0, "tenant %d dropped %d packets", index, dropCount)
	}
	f.advance(time.Second)
	require.False(t, f.forwarder.HasBacklog())
	require.Zero(t, f.forwarder.backlog.memory)
}

func TestBacklogIsBoundedAndServesALightTenantFirst(t *testing.T) {
	f, flood := newFixture(t, 0), newRequest(tenantID)
	f.createTenant(otherTenantID)
	flood.payload = append(flood.payload, make([]byte, 1200)...)
	const floodCount = BacklogLimitBytes / 1200
	f.forwarder.Enqueue(f.now, sealMessages(slices.Repeat([]message{flood}, floodCount)...))
	require.InDelta(t, BacklogLimitBytes/2, f.forwarder.backlog.memory.byteCount, 2*geneve.MaxDatagramLength)

	flood.header.Flags = geneve.FlagConfirm
	sent := f.receive(flood, newRequest(otherTenantID))
	require.Equal(t, geneve.ControlGatewayReply, sent[0].header.Control, "an overloaded gateway is alive")
	require.EqualValues(t, otherTenantID, sent[1+backlogQuantum].header.TenantID)
	require.Equal(t, map[DropKey]uint64{{tenantID, packet.DropOverload}: uint64(floodCount + 3 - len(sent))}, f.getDropCounts())
}

func TestBacklogKeepsOrderAndIsDecidedWhenServed(t *testing.T) {
	f := newFixture(t, 0)
	var requests []message
	for index := range 3 * batchSize {
		requests = append(requests, newRequest(tenantID))
		requests[index].payload = append(requests[index].payload, byte(index))
	}
	f.forwarder.Enqueue(f.now, sealMessages(requests[:100]...))
	version := f.Commit(tenantID)
	sent := f.receive(requests[100:]...)
	require.Len(t, sent, len(requests))
	for index := range sent {
		require.Equal(t, requests[index].payload, sent[index].payload)
		require.Equal(t, version, sent[index].header.Version)
	}
}

func TestOnlyTheLongestQueuesAreMarkedAsFloods(t *testing.T) {
	f := newFixture(t, 0)
	f.createTenant(otherTenantID)
	requests := slices.Repeat([]message{newRequest(tenantID), newRequest(tenantID), newRequest(otherTenantID)}, batchSize)
	f.forwarder.Enqueue(f.now, sealMessages(requests...))
	require.Empty(t, f.forwarder.SampleFloods())
	f.forwarder.Enqueue(f.now, sealMessages(requests...))
	f.forwarder.MarkLongestQueuesAsFloods()
	f.forwarder.Poll(f.now)
	require.Equal(t, []Flood{{TenantID: tenantID, OfferedCount: 2 * batchSize, ServedCount: batchSize / 2}}, f.forwarder.SampleFloods())
}
