package core

import "time"

const (
	// An update is late if its host has not acknowledged it after lateUpdateAge.
	lateUpdateAge = 150 * time.Millisecond
	// maxSampledUpdateCount bounds the updates of one loop that await their judgment.
	maxSampledUpdateCount = 512
	// maxOpenedSessionsPerTick is the number of new sessions above which a loop counts as overloaded.
	maxOpenedSessionsPerTick = 20
	// latenessDecay is the weight that earlier samples keep at each tick.
	latenessDecay = 0.75
	// minLateUpdateWeight keeps a few failed hosts of a quiet frontend from counting as its own fault.
	minLateUpdateWeight = 4
)

type sampledUpdate struct {
	session  *Session
	sequence uint64
	sentAt   time.Duration
}

// latenessMeter estimates the share of a loop's updates that are acknowledged late. A frontend whose
// share is far above its peers' has a slow, lossy or broken path to the hosts, which no heartbeat shows.
type latenessMeter struct {
	samples                 []sampledUpdate
	lateWeight, totalWeight float64
	lastTickAt              time.Duration
	lastCounters            Counters
}

func (m *latenessMeter) recordUpdate(now time.Duration, session *Session) {
	if len(m.samples) < maxSampledUpdateCount && session.sentSequence == session.acknowledgedSequence+1 {
		m.samples = append(m.samples, sampledUpdate{session, session.sentSequence, now})
	}
}

func (m *latenessMeter) tick(now time.Duration, counters Counters) {
	// A loop that is stalled or overloaded reads its reports late, and moving all its hosts would spread the overload.
	isOverloaded := counters.LateMessageCount != m.lastCounters.LateMessageCount ||
		counters.OpenedSessionCount > m.lastCounters.OpenedSessionCount+maxOpenedSessionsPerTick
	if isOverloaded || now-m.lastTickAt > lateUpdateAge {
		*m = latenessMeter{}
	}
	m.lastTickAt = now
	m.lastCounters = counters
	m.lateWeight *= latenessDecay
	m.totalWeight *= latenessDecay
	for ; len(m.samples) > 0 && now-m.samples[0].sentAt >= lateUpdateAge; m.samples = m.samples[1:] {
		sample := m.samples[0]
		m.totalWeight++
		if sample.session.phase != phaseClosed && sample.session.acknowledgedSequence < sample.sequence {
			m.lateWeight++
		}
	}
}

// GetLateUpdateShare returns the share of recent updates that hosts acknowledged late, or 0 if those are few.
func (f *Frontend) GetLateUpdateShare() float32 {
	var lateWeight, totalWeight float64
	for _, loop := range f.loops {
		lateWeight += loop.lateness.lateWeight
		totalWeight += loop.lateness.totalWeight
	}
	if lateWeight < minLateUpdateWeight {
		return 0
	}
	return float32(lateWeight / totalWeight)
}
