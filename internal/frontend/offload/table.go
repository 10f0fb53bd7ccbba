package offload

import (
	"net/netip"
	"slices"
	"time"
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
type Key struct {
	PortID        uint64
	Local, Remote netip.Prefix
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

// withdrawal remembers a withdrawn flow, so that it is held longer if it returns.
type withdrawal struct {
	key  Key
	at   time.Duration
	hold time.Duration
}

// Table holds the offloaded flows of one host.
type Table[V any] struct {
	thresholds *Thresholds
	// flows is in order of admission, which makes every result deterministic.
	flows       []*Flow[V]
	flowsByKey  map[Key]*Flow[V]
	portCounts  map[uint64]int
	withdrawals []withdrawal
}

// NewTable returns an empty table.
func NewTable[V any](thresholds *Thresholds) *Table[V] {
	return &Table[V]{thresholds: thresholds, flowsByKey: map[Key]*Flow[V]{}, portCounts: map[uint64]int{}}
}

// Flows returns the flows in order of admission, valid until the table changes.
func (t *Table[V]) Flows() []*Flow[V] { return t.flows }

// Find returns the flow with this key, or nil.
func (t *Table[V]) Find(key Key) *Flow[V] { return t.flowsByKey[key] }

// IsEmpty reports whether the table has no flow and remembers none.
func (t *Table[V]) IsEmpty() bool { return len(t.flows) == 0 && len(t.withdrawals) == 0 }

// CanAdmit reports whether a flow is heavy enough to be offloaded, and the caps leave
// room for it or it may evict another. A flow that a peer requests (isInitiator
// false) counts as at least at the threshold.
func (t *Table[V]) CanAdmit(now time.Duration, key Key, rate uint64, isInitiator bool) bool {
	threshold := t.thresholds.OffloadRate()
	if threshold == 0 || isInitiator && rate < threshold {
		return false
	}
	victim := t.findVictim(now, key.PortID)
	return victim == nil || victim.Rate(now) <= max(rate, threshold)/evictionFactor
}

// findVictim returns the lightest flow whose removal makes room for one of portID, or nil if there is room.
func (t *Table[V]) findVictim(now time.Duration, portID uint64) (victim *Flow[V]) {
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

// Admit adds a flow that is not in the table and for which CanAdmit is true.
// evicted is the flow that it replaced, or nil.
func (t *Table[V]) Admit(now time.Duration, key Key, rate uint64, isInitiator bool) (admitted, evicted *Flow[V]) {
	if evicted = t.findVictim(now, key.PortID); evicted != nil {
		t.Remove(evicted)
	}
	admitted = &Flow[V]{
		Key: key, Initiator: isInitiator, CreatedAt: now, isMirror: !isInitiator,
		rate: max(rate, t.thresholds.OffloadRate()), reportedAt: now, heavyAt: now, hold: t.takeHold(key),
	}
	t.flows = append(t.flows, admitted)
	t.flowsByKey[key] = admitted
	t.portCounts[key.PortID]++
	return admitted, evicted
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
	flow.rate, flow.reportedAt = rate, now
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
	index := slices.Index(t.flows, flow)
	t.flows = slices.Delete(t.flows, index, index+1)
	t.unindexFlow(flow)
}

func (t *Table[V]) unindexFlow(flow *Flow[V]) {
	delete(t.flowsByKey, flow.Key)
	if t.portCounts[flow.Key.PortID]--; t.portCounts[flow.Key.PortID] == 0 {
		delete(t.portCounts, flow.Key.PortID)
	}
}

// Expire removes and returns the flows that are due for withdrawal. Call it about
// once per ReportInterval.
func (t *Table[V]) Expire(now time.Duration) []*Flow[V] {
	config := &t.thresholds.config
	var expired []*Flow[V]
	t.flows = slices.DeleteFunc(t.flows, func(flow *Flow[V]) bool {
		if !t.isExpired(now, flow) {
			return false
		}
		expired = append(expired, flow)
		t.unindexFlow(flow)
		if config.Policy != PolicyFixed {
			t.withdrawals = append(t.withdrawals, withdrawal{key: flow.Key, at: now, hold: flow.hold})
		}
		return true
	})
	forgottenCount := max(0, len(t.withdrawals)-maxRememberedFlows)
	for forgottenCount < len(t.withdrawals) && now-t.withdrawals[forgottenCount].at > config.MaxHold {
		forgottenCount++
	}
	t.withdrawals = slices.Delete(t.withdrawals, 0, forgottenCount)
	return expired
}

func (t *Table[V]) isExpired(now time.Duration, flow *Flow[V]) bool {
	switch {
	case flow.isMirror:
		return now-flow.heavyAt >= flow.hold+mirrorHoldMargin
	case t.thresholds.config.Policy == PolicyFixed:
		return flow.Rate(now) < t.thresholds.OffloadRate()
	default:
		return now-flow.heavyAt >= flow.hold
	}
}
