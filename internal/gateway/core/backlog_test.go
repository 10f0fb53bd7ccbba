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
	offeredRates := []int{1, 5, 15, 60}
	expectedRates := []int{1, 5, 7, 7}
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
		dropCount := f.getDropCounts()[packet.DropKey{TenantID: getTenantID(index), Reason: packet.DropOverload}]
		require.Equal(t, offeredRates[index] > expectedRate, dropCount > 0, "tenant %d dropped %d packets", index, dropCount)
	}
	f.advance(time.Second)
	require.False(t, f.forwarder.HasBacklog())
	require.Zero(t, f.forwarder.backlog.memory)
}

func TestBacklogIsBoundedAndServesALightTenantFirst(t *testing.T) {
	f := newFixture(t, 0)
	flood := newRequest(tenantID)
	f.createTenant(otherTenantID)
	flood.payload = append(flood.payload, make([]byte, 1200)...)
	const floodCount = BacklogLimitBytes / 1200
	f.receiveLate(slices.Repeat([]message{flood}, packetQuota+floodCount)...)
	require.InDelta(t, BacklogLimitBytes/2, f.forwarder.backlog.memory.byteCount, 2*geneve.MaxDatagramLength)

	flood.header.Flags = geneve.FlagConfirm
	sent := f.receive(flood, newRequest(otherTenantID))
	require.Equal(t, geneve.ControlGatewayReply, sent[0].header.Control, "an overloaded gateway is alive")
	require.EqualValues(t, otherTenantID, sent[1].header.TenantID)
	require.Equal(
		t,
		map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropOverload}: uint64(floodCount + 3 - len(sent))},
		f.getDropCounts(),
	)
}

func TestBacklogKeepsOrderAndIsDecidedWhenServed(t *testing.T) {
	f := newFixture(t, 0)
	var requests []message
	for index := range 3 * batchSize {
		requests = append(requests, newRequest(tenantID))
		requests[index].payload = append(requests[index].payload, byte(index))
	}
	require.Len(t, f.receiveLate(requests[:packetQuota]...), packetQuota)
	require.Empty(t, f.receiveLate(requests[:100]...))
	version := f.Commit(tenantID)
	sent := f.receive(requests[100:]...)
	require.Len(t, sent, len(requests))
	for index := range sent {
		require.Equal(t, requests[index].payload, sent[index].payload)
		require.Equal(t, version, sent[index].header.Version)
	}
}

// receiveLate passes messages that have waited for long, and returns those that bypass the backlog.
func (f *fixture) receiveLate(messages ...message) []message {
	f.forwarder.SetQueueingDelay(2 * MaxQueueingDelay)
	f.forwarder.Receive(f.now, sealMessages(messages...))
	sent := f.sent
	f.sent = nil
	return sent
}

func TestOnlyTheLongestQueuesAreMarkedAsFloods(t *testing.T) {
	f := newFixture(t, 0)
	f.createTenant(otherTenantID)
	requests := slices.Repeat([]message{newRequest(tenantID), newRequest(tenantID), newRequest(otherTenantID)}, batchSize)
	f.receiveLate(requests...)
	require.Empty(t, f.forwarder.SampleFloods())
	f.receiveLate(requests...)
	f.forwarder.MarkLongestQueuesAsFloods()
	f.forwarder.Poll(f.now)
	expected := Flood{TenantID: tenantID, OfferedCount: 2 * batchSize, ServedCount: packetQuota}
	require.Equal(t, []Flood{expected}, f.forwarder.SampleFloods())
}

func TestTenantsShareCPUTime(t *testing.T) {
	f := newFixture(t, 0)
	f.createTenant(otherTenantID)
	packetCosts := map[uint64]time.Duration{tenantID: 100 * time.Microsecond, otherTenantID: 2 * time.Microsecond}
	f.receiveLate(slices.Repeat([]message{newRequest(tenantID), newRequest(otherTenantID)}, 30_000)...)
	config := &f.forwarder.gateway.config
	config.ReadClock = func() time.Time {
		for _, sent := range f.sent {
			f.now = f.now.Add(packetCosts[sent.header.TenantID])
		}
		f.sent = nil
		return f.now
	}
	cpuTimes := map[uint64]time.Duration{}
	config.ChargeTenant = func(id uint64, cpuTime time.Duration, _ int) { cpuTimes[id] += cpuTime }
	for end := f.now.Add(100 * time.Millisecond); f.now.Before(end); {
		f.forwarder.Poll(f.now)
	}
	require.InEpsilon(t, cpuTimes[tenantID], cpuTimes[otherTenantID], 0.05)
}
