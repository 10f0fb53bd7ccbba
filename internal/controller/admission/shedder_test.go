package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shedderModel is a first-in, first-out server behind a LoadShedder, in steps of one millisecond.
type shedderModel struct {
	shedder LoadShedder
	now     time.Time
	queue   []modelWrite
}

type modelWrite struct {
	tenant    string
	startTime time.Time
}

// runLoad offers heavyCount writes of "heavy" and one of "light" per step, and finishes up to capacity.
func (m *shedderModel) runLoad(duration time.Duration, heavyCount, capacity int) (refusalCounts map[string]int, finishedCount int, maxLatency time.Duration) {
	refusalCounts = map[string]int{}
	offerWrite := func(tenant string) {
		if m.shedder.Start(tenant, m.now) {
			m.queue = append(m.queue, modelWrite{tenant, m.now})
		} else {
			refusalCounts[tenant]++
		}
	}
	for range duration / time.Millisecond {
		for range heavyCount {
			offerWrite("heavy")
		}
		offerWrite("light")
		m.now = m.now.Add(time.Millisecond)
		for range min(capacity, len(m.queue)) {
			write := m.queue[0]
			m.shedder.Finish(write.tenant, write.startTime, m.now)
			m.queue, finishedCount, maxLatency = m.queue[1:], finishedCount+1, max(maxLatency, m.now.Sub(write.startTime))
		}
	}
	return refusalCounts, finishedCount, maxLatency
}

func TestOverloadRefusesTheHeavyTenantUntilItEnds(t *testing.T) {
	model := shedderModel{now: startTime}
	model.runLoad(3*time.Second, 60, 20)
	refusalCounts, finishedCount, maxLatency := model.runLoad(5*time.Second, 60, 20)
	require.Positive(t, refusalCounts["heavy"])
	require.Zero(t, refusalCounts["light"])
	require.Equal(t, 5000*20, finishedCount, "shedding must not reduce the throughput")
	require.Less(t, maxLatency, targetLatency)

	model.runLoad(targetLatency, 10, 20)
	refusalCounts, _, _ = model.runLoad(time.Second, 10, 20)
	require.Empty(t, refusalCounts)
	require.Empty(t, model.shedder.pendingByTenant)
}

func TestBacklogOfAnElectionIsNotRefused(t *testing.T) {
	model := shedderModel{now: startTime}
	for _, capacity := range []int{40, 0, 40, 0, 40} {
		refusalCounts, _, _ := model.runLoad(500*time.Millisecond, 10, capacity)
		require.Empty(t, refusalCounts)
	}
}
