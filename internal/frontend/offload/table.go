package offload

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// staleRateAge is the age at which a reported rate counts as 0, since hosts do
	// not report idle flows.
	staleRateAge = 5 * ReportInterval / 2
	// evictionFactor is how many times heavier than its victim a flow must be.
	evictionFactor = 4
	// holdGrowthFactor multiplies the hold time of a flow that returns.
	holdGrowthFactor = 4
	// mirrorHoldMargin extends the hold time of a rule that a peer requested, so that
	// the peer withdraws first and has none of its packets returned.
	mirrorHoldMargin = 3 * ReportInterval
	// maxRememberedFlows bounds a host's memory of withdrawn flows.
	maxRememberedFlows = 256
)

// Key names the traffic between a local port and a remote address range.
type Key = sessioncodec.FlowKey

// Candidate is a flow that a host has reported.
type Candidate struct {
	Key Key
	// Rate is in bytes per second.
	Rate uint64
	// IsInitiator is false if a peer requests the flow. It then counts as at least at the threshold.
	IsInitiator bool
}

// Flow is an offloaded flow. Value belongs to the caller.
type Flow[V any] struct {
	Key Key
	// Initiator is true while the flow is offloaded for its own rate, and false
	// if only a peer's request keeps it.
	Initiator bool
	// CreatedAt is the time of admission.
	CreatedAt time.Duration
	Value     V

	index      int
	rate       uint64
	reportedAt time.Duration
	// heavyAt is the time of the last report at or above the withdrawal rate.
	heavyAt time.Duration
	hold    time.Duration
	// isMirror is true if a peer's request created the flow.
	isMirror bool
}

// Rate returns the last reported rate in bytes per second, or 0 if that is old.
func (f *Flow[V]) Rate(now time.Duration) uint64 {
	if now-f.reportedAt >= staleRateAge {
		return 0
	}
	return f.rate
}

// GetReportAge returns the time since the admission or the last reported rate.
func (f *Flow[V]) GetReportAge(now time.Duration) time.Duration { return now - f.reportedAt }

// withdrawal remembers a withdrawn flow, so that it is held longer if it returns.
type withdrawal struct {
	key  Key
	at   time.Duration
	hold time.Duration
}

// Table holds the offloaded flows of one host.
type Table[V any] struct {
	thresholds *Thresholds
	// flows has a deterministic order, unlike flowsByKey.
	flows       []*Flow[V]
	flowsByKey  map[Key]*Flow[V]
	portCounts  map[uint64]int
	withdrawals []withdrawal
}

// NewTable returns an empty table.
func NewTable[V any](thresholds *Thresholds) *Table[V] {
	return &Table[V]{thresholds: thresholds, flowsByKey: map[Key]*Flow[V]{}, portCounts: map[uint64]int{}}
}

// Flows returns the flows, valid until the table changes.
func (t *Table[V]) Flows() []*Flow[V] { return t.flows }

// Find returns the flow with this key, or nil.
func (t *Table[V]) Find(key Key) *Flow[V] { return t.flowsByKey[key] }

// CanAdmit reports whether a flow is heavy enough to be offloaded, and is within the caps or may evict another.
func (t *Table[V]) CanAdmit(now time.Duration, candidate Candidate) bool {
	threshold := t.thresholds.OffloadRate()
	if threshold == 0 || candidate.IsInitiator && candidate.Rate < threshold {
		return false
	}
	victim := t.FindVictim(now, candidate.Key.PortID)
	return victim == nil || victim.Rate(now) <= max(candidate.Rate, threshold)/evictionFactor
}

// FindVictim returns the lightest flow whose removal lets the caps allow one of portID, or nil if they do already.
func (t *Table[V]) FindVictim(now time.Duration, portID uint64) (victim *Flow[V]) {
	config := &t.thresholds.config
	isPortFull := t.portCounts[portID] >= config.MaxRulesPerPort
	if !isPortFull && len(t.flows) < config.MaxRulesPerHost {
		return nil
	}
	for _, flow := range t.flows {
		if (!isPortFull || flow.Key.PortID == portID) && (victim == nil || flow.Rate(now) < victim.Rate(now)) {
			victim = flow
		}
	}
	return victim
}

// Admit adds a flow that is not in the table. The caller has checked CanAdmit, and removed any victim.
func (t *Table[V]) Admit(now time.Duration, candidate Candidate) *Flow[V] {
	t.forgetOldWithdrawals(now)
	key := candidate.Key
	admitted := &Flow[V]{
		Key: key, Initiator: candidate.IsInitiator, CreatedAt: now, isMirror: !candidate.IsInitiator,
		rate: max(candidate.Rate, t.thresholds.OffloadRate()), reportedAt: now, heavyAt: now, hold: t.takeHold(key),
		index: len(t.flows),
	}
	t.flows = append(t.flows, admitted)
	t.flowsByKey[key] = admitted
	t.portCounts[key.PortID]++
	return admitted
}

// takeHold returns the hold time for a new flow, and forgets its withdrawal.
func (t *Table[V]) takeHold(key Key) time.Duration {
	config := &t.thresholds.config
	index := slices.IndexFunc(t.withdrawals, func(w withdrawal) bool { return w.key == key })
	if index < 0 {
		return config.MinHold
	}
	hold := min(t.withdrawals[index].hold*holdGrowthFactor, config.MaxHold)
	t.withdrawals = slices.Delete(t.withdrawals, index, index+1)
	return hold
}

// ObserveRate records a measured rate of flow, and reports whether the flow became an initiator.
func (t *Table[V]) ObserveRate(now time.Duration, flow *Flow[V], rate uint64) bool {
	flow.rate = rate
	flow.reportedAt = now
	if rate >= t.thresholds.computeWithdrawRate() {
		flow.heavyAt = now
	}
	if flow.Initiator || rate < t.thresholds.OffloadRate() {
		return false
	}
	flow.Initiator = true
	return true
}

// Remove deletes a flow of this table.
func (t *Table[V]) Remove(flow *Flow[V]) {
	lastIndex := len(t.flows) - 1
	last := t.flows[lastIndex]
	last.index = flow.index
	t.flows[flow.index] = last
	t.flows = slices.Delete(t.flows, lastIndex, lastIndex+1)
	delete(t.flowsByKey, flow.Key)
	t.portCounts[flow.Key.PortID]--
	if t.portCounts[flow.Key.PortID] == 0 {
		delete(t.portCounts, flow.Key.PortID)
	}
}

// HasExpiredFlow reports whether Expire would return a flow.
func (t *Table[V]) HasExpiredFlow(now time.Duration) bool {
	return slices.ContainsFunc(t.flows, func(flow *Flow[V]) bool { return flow.isExpired(now) })
}

// Expire returns the flows that are due for withdrawal, and remembers their hold times. The caller must remove them.
func (t *Table[V]) Expire(now time.Duration) (expired []*Flow[V]) {
	for _, flow := range t.flows {
		if flow.isExpired(now) {
			expired = append(expired, flow)
			t.withdrawals = append(t.withdrawals, withdrawal{key: flow.Key, at: now, hold: flow.hold})
		}
	}
	t.forgetOldWithdrawals(now)
	return expired
}

func (t *Table[V]) forgetOldWithdrawals(now time.Duration) {
	forgottenCount := max(0, len(t.withdrawals)-maxRememberedFlows)
	for forgottenCount < len(t.withdrawals) && now-t.withdrawals[forgottenCount].at > t.thresholds.config.MaxHold {
		forgottenCount++
	}
	t.withdrawals = slices.Delete(t.withdrawals, 0, forgottenCount)
}

func (f *Flow[V]) isExpired(now time.Duration) bool {
	if f.isMirror {
		return now-f.heavyAt >= f.hold+mirrorHoldMargin
	}
	return now-f.heavyAt >= f.hold
}
