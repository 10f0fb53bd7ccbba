package core

// A gateway watches the load balancers that it has used recently: it queries the host of each backend every second, and
// marks the backends that are unhealthy or whose host is silent. A mark only steers packets, and needs no controller. The
// backend's host decides what it accepts. See journal/decisions/backend-health.md.

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// watchInterval is the length of a round, in which a backend gets at most one query. Durations are counted in rounds,
	// so neither a pause of the gateway nor a step of its clock makes a host silent.
	watchInterval = 200 * time.Millisecond
	// queryPeriodRounds is the period of the queries for a backend whose health is known.
	queryPeriodRounds = 5
	// silentRounds unanswered queries mark a backend, just before a client repeats a SYN that waits for it. So do as many
	// rounds in which the backend's host lacks the port.
	silentRounds = 4
	// idleRounds without a packet end a watch.
	idleRounds = int(10 * time.Minute / watchInterval)
	// maxRoundTripRounds bounds the time by which a host's round trip delays the repetition of a query.
	maxRoundTripRounds = 5 * queryPeriodRounds
	// A receive queue that has not been empty for overflowQueueingDelay grows, and may drop answers. A flood that the
	// gateway can still read leaves it empty, so that hides no dead host.
	overflowQueueingDelay = 40 * time.Millisecond
	// maxExtendedAttempts bounds the attempts beyond geneve.FinalAttempt for one load balancer in a round, because a
	// segment of no connection visits every backend.
	maxExtendedAttempts = 8192
	// maxPolledBackends bounds the work between two batches of packets.
	maxPolledBackends = 64
)

// watchedBackend is what the gateway knows about one binding of a backend.
type watchedBackend struct {
	binding geneve.Binding
	// host is invalid if the port cannot serve, for the reason in status.
	host   netip.AddrPort
	status backendhealth.Status
	// waitRounds is the number of rounds until the next query.
	waitRounds      int
	unansweredCount int
	// roundTripRounds is the number of whole rounds that the last answer has taken.
	roundTripRounds int
	// missingCount is the number of consecutive answers with backendhealth.PortMissing.
	missingCount int
	// minToken is the lowest token of an answer that is not outdated.
	minToken uint64
}

// balancerWatch holds the backends of one load balancer.
type balancerWatch struct {
	tenantID, balancerID uint64
	wasUsed              atomic.Bool
	// marks has the backends that are not available, and is nil if there are none. The map is immutable.
	marks atomic.Pointer[map[geneve.Binding]policy.BackendHealth]
	// verified has the backends whose status is known, in the order of the port IDs. The slice is immutable.
	verified atomic.Pointer[[]geneve.Binding]
	// starting has the backends for which isStarting is true. The slice is immutable.
	starting atomic.Pointer[[]geneve.Binding]
	// roundAt is the time of the last round in Unix nanoseconds.
	roundAt atomic.Int64
	// reorderedRounds is positive for at least one round after a change of marks.
	reorderedRounds atomic.Int32
	// extendedAttemptCount counts those of the current round.
	extendedAttemptCount atomic.Int64

	// The remaining fields are guarded by backendMarks.mutex.
	// backends is in the order of the port IDs.
	backends  []watchedBackend
	dueAt     time.Time
	idleCount int
	// overflowCount is the number of consecutive rounds in which a receive queue may have overflowed.
	overflowCount int
	waiting       []waitingPackets
	// isWoken is true while the watch is in backendMarks.woken.
	isWoken bool
}

// backendMarks is safe for concurrent use. Its mutex is acquired after the state lock.
type backendMarks struct {
	// watches maps the ID of a load balancer to its *balancerWatch.
	watches sync.Map
	budget  watchBudget
	// overflowAt is when a receive queue may last have overflowed, in Unix nanoseconds.
	overflowAt atomic.Int64
	// dueAt is the due time of the first watch in Unix nanoseconds, 1 if it is due at once, or 0 without a watch.
	dueAt atomic.Int64
	// hasWoken is true if woken is not empty.
	hasWoken atomic.Bool

	mutex sync.Mutex
	// added has the watches before their first round, and queue the others in the order of dueAt.
	added, queue []*balancerWatch
	// woken has the watches whose waiting packets may need a query, or may be released.
	woken         []*balancerWatch
	waitingMemory queueMemory
	lastToken     uint64
}

// GetBackendHealth returns the mark of a backend, and keeps its load balancer watched. The caller must call Poll soon.
func (m *backendMarks) GetBackendHealth(balancerID uint64, backend model.Port) policy.BackendHealth {
	if watch := m.useWatch(backend.TenantID(), balancerID); watch != nil {
		return watch.getMark(geneve.Binding{PortID: backend.ID(), Generation: uint64(backend.Generation())})
	}
	return policy.BackendAvailable
}

// IsBackendStarting implements policy.HealthView.
func (m *backendMarks) IsBackendStarting(balancerID uint64, backend model.Port) bool {
	watch := m.findWatch(balancerID)
	if watch == nil {
		return false
	}
	starting := watch.starting.Load()
	return starting != nil && slices.Contains(*starting, geneve.Binding{PortID: backend.ID(), Generation: uint64(backend.Generation())})
}

func (w *balancerWatch) getMark(binding geneve.Binding) policy.BackendHealth {
	if marks := w.marks.Load(); marks != nil {
		return (*marks)[binding]
	}
	return policy.BackendAvailable
}

// hasReordered reports whether the marks of a load balancer may have changed during the attempts of a packet.
func (m *backendMarks) hasReordered(balancerID uint64) bool {
	watch := m.findWatch(balancerID)
	return watch != nil && watch.reorderedRounds.Load() > 0
}

func (m *backendMarks) findWatch(balancerID uint64) *balancerWatch {
	value, _ := m.watches.Load(balancerID)
	watch, _ := value.(*balancerWatch)
	return watch
}

// useWatch returns nil if the load balancer has no watch, and there is no room for one.
func (m *backendMarks) useWatch(tenantID, balancerID uint64) *balancerWatch {
	watch := m.findWatch(balancerID)
	if watch == nil && m.budget.admitsWatch(tenantID) {
		m.mutex.Lock()
		if watch = m.findWatch(balancerID); watch == nil {
			watch = &balancerWatch{tenantID: tenantID, balancerID: balancerID}
			m.watches.Store(balancerID, watch)
			m.added = append(m.added, watch)
			m.budget.addBackends(tenantID, 1)
			m.dueAt.Store(1)
		}
		m.mutex.Unlock()
	}
	if watch != nil && !watch.wasUsed.Load() {
		watch.wasUsed.Store(true)
	}
	return watch
}

func (w *balancerWatch) findBackend(portID uint64) *watchedBackend {
	index, isFound := slices.BinarySearchFunc(w.backends, portID, func(backend watchedBackend, portID uint64) int {
		return cmp.Compare(backend.binding.PortID, portID)
	})
	if !isFound {
		return nil
	}
	return &w.backends[index]
}

// recordRefusal queries a backend that has refused an opening packet in the next round. The refusal itself marks nothing,
// because a backend that drains or has no result yet refuses too, and must keep its flows.
func (m *backendMarks) recordRefusal(balancerID, portID uint64) {
	if watch := m.findWatch(balancerID); watch != nil && m.mutex.TryLock() { // Another refusal or the period follows.
		defer m.mutex.Unlock()
		if backend := watch.findBackend(portID); backend != nil && backend.getMark() == policy.BackendAvailable && backend.unansweredCount == 0 {
			backend.waitRounds = 0
		}
	}
}

// recordQueueingDelay is for a receive queue that gets the hosts' answers.
func (m *backendMarks) recordQueueingDelay(now time.Time, delay time.Duration) {
	if delay >= overflowQueueingDelay {
		m.overflowAt.Store(now.UnixNano())
	}
}

// admitsAttempt returns false if the packet of permitted is to be dropped, because its load balancer has used up maxExtendedAttempts.
func (m *backendMarks) admitsAttempt(permitted *verdict) bool {
	if permitted.balancing != geneve.Balanced|geneve.FinalAttempt {
		return true
	}
	watch := m.findWatch(permitted.balancerID)
	return watch != nil && watch.extendedAttemptCount.Add(1) <= maxExtendedAttempts
}

func (b *watchedBackend) isStarting() bool {
	return b.status.Reason == backendhealth.Starting || b.status.Reason == backendhealth.PortMissing
}

func (b *watchedBackend) getMark() policy.BackendHealth {
	switch {
	case b.status.Reason == backendhealth.HostSilent:
		return policy.BackendSilent
	case b.status.Reason == backendhealth.PortMissing && b.missingCount > silentRounds:
		return policy.BackendMissing
	case b.status.Reason == backendhealth.Detached:
		return policy.BackendDetached
	case b.status.GetState() == backendhealth.StateUnhealthy:
		return policy.BackendUnhealthy
	}
	return policy.BackendAvailable
}

func (w *balancerWatch) publishMarks() {
	marks := map[geneve.Binding]policy.BackendHealth{}
	verified := make([]geneve.Binding, 0, len(w.backends))
	var starting []geneve.Binding
	for index := range w.backends {
		backend := &w.backends[index]
		if backend.isStarting() {
			starting = append(starting, backend.binding)
		}
		if backend.getMark() != policy.BackendAvailable {
			marks[backend.binding] = backend.getMark()
		}
		if backend.status.Reason != backendhealth.NotQueried {
			verified = append(verified, backend.binding)
		}
	}
	if previous := w.marks.Load(); previous == nil && len(marks) > 0 || previous != nil && !maps.Equal(*previous, marks) {
		w.reorderedRounds.Store(2)
	}
	if len(marks) == 0 {
		w.marks.Store(nil)
	} else {
		w.marks.Store(&marks)
	}
	w.starting.Store(&starting)
	w.verified.Store(&verified)
}

// readBackends replaces w.backends by those in state, and keeps what is known about unchanged ones. It returns false if the
// load balancer does not exist.
func (w *balancerWatch) readBackends(state *model.State) bool {
	tenant := state.GetTenant(w.tenantID)
	if tenant == nil || tenant.GetBalancer(w.balancerID) == nil {
		return false
	}
	balancer := tenant.GetBalancer(w.balancerID)
	portIDs := tenant.ListBackendIDs(balancer)
	isSameSet := slices.EqualFunc(w.backends, portIDs, func(backend watchedBackend, portID uint64) bool {
		return backend.binding.PortID == portID
	})
	backends, isChanged := w.backends, !isSameSet
	if !isSameSet {
		backends = make([]watchedBackend, len(portIDs))
	}
	for index, portID := range portIDs {
		current := locateBackend(state, tenant, balancer, portID)
		if known := w.findBackend(portID); known != nil && known.binding == current.binding && known.host == current.host &&
			(current.host.IsValid() || known.status == current.status) {
			current = *known
		} else {
			isChanged = true
		}
		backends[index] = current
	}
	if w.backends = backends; isChanged {
		w.publishMarks()
	}
	return true
}

func locateBackend(state *model.State, tenant *model.Tenant, balancer *model.Balancer, portID uint64) watchedBackend {
	backend := watchedBackend{binding: geneve.Binding{PortID: portID}, status: backendhealth.Status{Reason: backendhealth.Unbound}}
	if port, exists := tenant.Port(portID); exists {
		backend.binding.Generation = uint64(port.Generation())
		if host, isRegistered := state.Registry.Host(port.HostID()); !port.CanServe(balancer) {
			backend.status.Reason = backendhealth.NoAddress
		} else if isRegistered && !state.Registry.IsFenced(port.HostID()) {
			backend.host, backend.status.Reason = host.UnderlayAddress, backendhealth.NotQueried
		}
	}
	return backend
}

// pollBackends runs the rounds that are due, and returns when the next is, or the zero time.
func (f *Forwarder) pollBackends(now time.Time) time.Time {
	dueAt := f.runDueRounds(now)
	if f.gateway.backendMarks.hasWoken.Load() {
		f.serveWaitingPackets(now)
		if f.gateway.backendMarks.hasWoken.Load() || f.gateway.backendMarks.dueAt.Load() == 1 {
			return now // A released packet waits for another backend.
		}
	}
	return dueAt
}

func (f *Forwarder) runDueRounds(now time.Time) time.Time {
	m := &f.gateway.backendMarks
	if dueAt := m.dueAt.Load(); dueAt == 0 {
		return time.Time{}
	} else if delay := time.Duration(dueAt - now.UnixNano()); delay > 0 && delay <= 2*watchInterval {
		return now.Add(delay)
	}
	f.updateKeys()
	for polledCount := 0; polledCount < maxPolledBackends; {
		watch, delay := m.takeDueWatch(now)
		if watch == nil {
			f.flush(now)
			return now.Add(delay)
		}
		polledCount += 1 + f.runWatchRound(now, watch)
	}
	f.flush(now)
	return now
}

// takeDueWatch removes a watch that is due from the queue, or else returns the time until one can be.
func (m *backendMarks) takeDueWatch(now time.Time) (watch *balancerWatch, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case len(m.added) > 0:
		watch, m.added = m.added[0], m.added[1:]
	case len(m.queue) == 0:
		m.dueAt.Store(0)
		delay = watchInterval
	case m.queue[0].dueAt.After(now):
		delay = m.queue[0].dueAt.Sub(now)
		m.dueAt.Store(now.Add(delay).UnixNano())
	default:
		watch, m.queue = m.queue[0], m.queue[1:]
	}
	return watch, delay
}

// runWatchRound queues watch again or ends it, and returns the number of its backends.
func (f *Forwarder) runWatchRound(now time.Time, watch *balancerWatch) int {
	m := &f.gateway.backendMarks
	f.gateway.config.StateReadLock.Lock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	exists := f.readBackends(watch)
	f.gateway.config.StateReadLock.Unlock()
	m.wakeWatch(watch)
	if watch.idleCount++; watch.wasUsed.Swap(false) {
		watch.idleCount = 0
	}
	if !exists || watch.idleCount > idleRounds || m.budget.isExceededBy(watch.tenantID) {
		m.watches.Delete(watch.balancerID)
		m.budget.addBackends(watch.tenantID, -1-len(watch.backends))
		return 0
	}
	if watch.isOutdated(now) {
		watch.discardAnswers()
	}
	watch.overflowCount++
	if previousRoundAt := watch.roundAt.Swap(now.UnixNano()); m.overflowAt.Load() <= previousRoundAt {
		watch.overflowCount = 0
	}
	watch.extendedAttemptCount.Store(0)
	watch.reorderedRounds.Store(max(watch.reorderedRounds.Load()-1, 0))
	token, hasNewMark := m.makeToken(now), false
	for index := range watch.backends {
		backend := &watch.backends[index]
		if backend.waitRounds--; backend.waitRounds > 0 || !backend.host.IsValid() || f.ring == nil {
			continue
		}
		if watch.overflowCount > 0 && backend.unansweredCount > 0 && backend.status.Reason != backendhealth.HostSilent {
			// This gateway may have dropped the answer, so the query does not count. The next ones slow down to the usual period.
			backend.unansweredCount, backend.waitRounds = backend.unansweredCount-1, min(watch.overflowCount, queryPeriodRounds)
			continue
		}
		if backend.unansweredCount >= silentRounds {
			hasNewMark = hasNewMark || backend.status.Reason != backendhealth.HostSilent
			backend.status, backend.waitRounds = backendhealth.Status{Reason: backendhealth.HostSilent}, queryPeriodRounds
		}
		f.queryBackend(watch, backend, token)
	}
	if hasNewMark {
		watch.publishMarks()
	}
	watch.dueAt = now.Add(watchInterval)
	m.queue = append(m.queue, watch)
	m.dueAt.CompareAndSwap(0, 1)
	return len(watch.backends)
}

// discardAnswers makes the unmarked backends unverified. A mark stays until an answer contradicts it.
func (w *balancerWatch) discardAnswers() {
	for index := range w.backends {
		if backend := &w.backends[index]; backend.status.Reason != backendhealth.NotQueried && backend.getMark() == policy.BackendAvailable {
			*backend = watchedBackend{binding: backend.binding, host: backend.host}
		}
	}
	w.publishMarks()
}

// makeToken returns a token that exceeds all earlier ones, also those of an earlier process.
func (m *backendMarks) makeToken(now time.Time) uint64 {
	m.lastToken = max(m.lastToken+1, uint64(now.UnixMicro()))
	return m.lastToken
}

// queryBackend asks the backend's host. A repeated query takes another subpath, and also goes through a peer.
func (f *Forwarder) queryBackend(watch *balancerWatch, backend *watchedBackend, token uint64) {
	if backend.minToken == 0 {
		backend.minToken = token
	}
	if backend.unansweredCount == 0 {
		backend.waitRounds = backend.roundTripRounds + 1 // A slow link causes neither more queries nor a mark.
	}
	header := geneve.Header{
		Control: geneve.ControlHealthQuery, TenantID: watch.tenantID, Destination: backend.binding, OpenerPortID: watch.balancerID,
		Version: token, SubpathIndex: uint8(backend.unansweredCount % geneve.SubpathCount),
	}
	var body [geneve.RelayAddressLength + backendhealth.EncodedLength]byte
	f.sendControl(&header, backend.host, body[:])
	if pool := f.gateway.peerPool.Load(); backend.unansweredCount > 0 && pool != nil && pool.countPeers() > 0 {
		geneve.AppendRelayAddress(body[:0], backend.host)
		f.sendControl(&header, pool.getPeer(backend.binding.PortID, backend.unansweredCount-1), body[:])
	}
	backend.unansweredCount++
}

// handleHealthQuery relays a peer's query or its answer, or records the answer to one of this gateway.
func (f *Forwarder) handleHealthQuery(now time.Time, header *geneve.Header, datagram *packet.Datagram) {
	receiver, content := geneve.CutRelayAddress(datagram.Data[geneve.HeaderLength:])
	status, isValid := backendhealth.Decode(content)
	switch {
	case isValid && receiver.IsValid() && header.HopCount == 0:
		f.relayMessage(now, header, datagram)
	case isValid && header.Flags&geneve.FlagReply != 0:
		f.gateway.backendMarks.recordAnswer(now, header, status)
	default:
		f.drops.add(header.TenantID, packet.DropMalformed)
	}
}

func (m *backendMarks) recordAnswer(now time.Time, header *geneve.Header, status backendhealth.Status) {
	watch := m.findWatch(header.OpenerPortID)
	if watch == nil || watch.tenantID != header.TenantID {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	backend := watch.findBackend(header.Destination.PortID)
	if backend == nil || backend.binding != header.Destination || backend.minToken == 0 || header.Version < backend.minToken {
		return
	}
	previousMark, wasStarting, wasVerified := backend.getMark(), backend.isStarting(), backend.status.Reason != backendhealth.NotQueried
	backend.status, backend.minToken, backend.unansweredCount, backend.waitRounds = status, header.Version+1, 0, queryPeriodRounds
	roundTrip := now.Sub(time.UnixMicro(int64(header.Version))) // A token is the time of its query.
	backend.roundTripRounds = min(max(int(roundTrip/watchInterval), 0), maxRoundTripRounds)
	if backend.missingCount++; status.Reason != backendhealth.PortMissing {
		backend.missingCount = 0
	}
	if backend.isStarting() {
		backend.waitRounds = 0
	}
	if backend.getMark() != previousMark || backend.isStarting() != wasStarting || !wasVerified {
		watch.publishMarks()
		m.wakeWatch(watch)
	}
}

// ListBackendHealth returns the health of a load balancer's backends by port ID, and keeps it watched. The result is empty
// until Poll has been called.
func (g *Gateway) ListBackendHealth(tenantID, balancerID uint64) map[uint64]backendhealth.Status {
	statuses := map[uint64]backendhealth.Status{}
	if watch := g.backendMarks.useWatch(tenantID, balancerID); watch != nil && watch.tenantID == tenantID {
		g.backendMarks.mutex.Lock()
		defer g.backendMarks.mutex.Unlock()
		for _, backend := range watch.backends {
			statuses[backend.binding.PortID] = backend.status
		}
	}
	return statuses
}

// BackendCounts summarizes the watched backends.
type BackendCounts struct {
	Unhealthy, Silent int
	// UsageRatio is the used share of the limit of watched backends.
	UsageRatio float64
}

// CountBackends delays no packet.
func (g *Gateway) CountBackends() BackendCounts {
	counts := BackendCounts{UsageRatio: float64(g.backendMarks.budget.totalCount.Load()) / maxWatchedBackends}
	for _, watch := range g.backendMarks.watches.Range {
		if marks := watch.(*balancerWatch).marks.Load(); marks != nil {
			for _, mark := range *marks {
				if mark == policy.BackendSilent {
					counts.Silent++
				} else {
					counts.Unhealthy++
				}
			}
		}
	}
	return counts
}
