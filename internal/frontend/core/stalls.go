package core

import (
	"math"
	"slices"
	"time"
)

// journal/decisions/slow-frontends.md has the measurements behind these parameters.
const (
	// RunTimers shows a stall if it is at least minStallDuration late. One stall counts as maxCountedStall at most, so that a
	// single pause does not make a frontend slow.
	minStallDuration = 40 * time.Millisecond
	maxCountedStall  = 500 * time.Millisecond
	// The time for which the replica is staler than maxPromptStaleness counts as a stall too, but starves no frontend: a machine's
	// network can stall for much longer than its processes. A silent feed counts as one stall.
	maxPromptStaleness = 200 * time.Millisecond
	// A frontend is starved while its stalls add up to starvedStallTime. Their weights decay over starvedTimeConstant.
	starvedStallTime    = 250 * time.Millisecond
	starvedTimeConstant = time.Second
	// The same makes a frontend slow, if that is also slowFactor times the median of the other frontends.
	slowFactor       = 3
	slowStallTime    = time.Second
	slowTimeConstant = 20 * time.Second
	// The comparison waits for slowConfirmationDelay, in which the others report the stalls that they have shared.
	slowConfirmationDelay = 1500 * time.Millisecond
	// It stays slow for minSlowDuration. A frontend without hosts stalls less, so that doubles, up to maxSlowDuration, each time
	// that it becomes slow again within maxSlowDuration.
	minSlowDuration = time.Minute
	maxSlowDuration = 16 * time.Minute
)

// stallMeter measures the times in which the frontend's process did not run.
type stallMeter struct {
	// measuredAt is the time of the last measurement, or 0 if there is none. The sums are those at that time.
	measuredAt        time.Duration
	shortSum, longSum time.Duration
	// feedDelay is set by MeasureFeedDelay for the next measurement. silentFeedTime has been counted since the feed was last heard.
	feedDelay, silentFeedTime time.Duration
	// suspectedAt is the time at which longSum reached slowStallTime, or 0 unless a comparison is pending.
	suspectedAt time.Duration
	// slowPercent is the stall percent at the last comparison that found the frontend slow.
	slowPercent  uint32
	slowDuration time.Duration
	slowUntil    time.Duration
}

// MeasureFeedDelay precedes MeasureStalls. isReceiving is true if the controllers' messages arrive, however late.
func (f *Frontend) MeasureFeedDelay(staleness time.Duration, isReceiving bool) {
	m := &f.stalls
	if isReceiving {
		m.silentFeedTime = 0
	}
	m.feedDelay = 0
	if staleness > maxPromptStaleness && m.silentFeedTime < maxCountedStall {
		m.feedDelay = TimerInterval
		m.silentFeedTime += TimerInterval
	}
}

// MeasureStalls is called every TimerInterval. Unless isLoaded is true, the loading of the replica explains a stall.
func (f *Frontend) MeasureStalls(now time.Duration, isLoaded bool) {
	m := &f.stalls
	if !isLoaded {
		m.measuredAt = 0
		return
	}
	m.shortSum = m.addStall(m.shortSum, now, starvedTimeConstant)
	m.longSum = m.addStall(m.longSum, now, slowTimeConstant)
	if now-m.measuredAt < TimerInterval+minStallDuration { // A stall of the process explains the staleness.
		m.longSum += m.feedDelay
	}
	m.measuredAt = now
	// The reports of peers that were just as slow can arrive late. The state does not return when their median falls again.
	if now < m.slowUntil && m.slowPercent < slowFactor*f.membership.findMedianStallPercent() {
		m.slowUntil = now
	}
	if m.suspectedAt == 0 && m.longSum >= slowStallTime {
		m.suspectedAt = now
	}
	if m.suspectedAt == 0 || now-m.suspectedAt < slowConfirmationDelay {
		return
	}
	m.suspectedAt = 0
	if f.GetStallPercent() < slowFactor*f.membership.findMedianStallPercent() {
		return
	}
	if m.slowUntil == 0 || now-m.slowUntil > maxSlowDuration {
		m.slowDuration = minSlowDuration
	} else if now > m.slowUntil {
		m.slowDuration = min(2*m.slowDuration, maxSlowDuration)
	}
	m.slowUntil = now + m.slowDuration
	m.slowPercent = f.GetStallPercent()
}

// GetStallPercent returns feedv1.MemberInfo.stall_percent.
func (f *Frontend) GetStallPercent() uint32 { return uint32(100 * f.stalls.longSum / slowTimeConstant) }

// findMedianStallPercent returns that of the peers, or the highest possible value if there is none.
func (m *membership) findMedianStallPercent() uint32 {
	if len(m.peers) == 0 {
		return 100
	}
	percents := make([]uint32, len(m.peers))
	for index, p := range m.peers {
		percents[index] = p.GetStallPercent()
	}
	slices.Sort(percents)
	return percents[(len(percents)-1)/2]
}

// addStall returns sum as of now, with the stall that has lasted until then, if any.
func (m *stallMeter) addStall(sum, now, timeConstant time.Duration) time.Duration {
	if m.measuredAt == 0 {
		return 0
	}
	elapsed := max(0, now-m.measuredAt)
	sum = time.Duration(float64(sum) * math.Exp(-float64(elapsed)/float64(timeConstant)))
	if stall := elapsed - TimerInterval; stall >= minStallDuration {
		sum += min(stall, maxCountedStall)
	}
	return sum
}

// IsStarved reports whether the process has lately lacked CPU time. It also counts a stall that MeasureStalls has not seen
// yet, because a resumed process runs its work in any order.
func (f *Frontend) IsStarved(now time.Duration) bool {
	return f.stalls.addStall(f.stalls.shortSum, now, starvedTimeConstant) >= starvedStallTime
}

// IsSlow returns feedv1.MemberInfo.is_slow.
func (f *Frontend) IsSlow() bool { return max(f.now, f.stalls.measuredAt) < f.stalls.slowUntil }
