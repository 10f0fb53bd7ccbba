// Package core is the frontend's state machine: it turns a replica and the messages of hosts into each host's updates.
//
// A Frontend follows the replica, and each of its Loops serves a fixed share of the hosts. A method of Frontend needs
// exclusive access to the replica and to all loops, unless it only reads. A method of Loop needs exclusive access to
// that loop and shared access to the rest.
//
// The package has no goroutines or I/O, and its output does not depend on map order, so a seeded simulation can drive
// it. Times are durations since any fixed instant of a monotonic clock.
//
// Inputs only mark what is out of date; Loop.Poll builds each update from the replica's current state. So a slow host
// or a tenant beyond its budget gets fewer and larger updates, and no queue of messages exists.
package core

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessiontick"
)

// TimerInterval is the period at which the caller calls RunTimers.
const TimerInterval = 50 * time.Millisecond

// Config holds the parameters of a Frontend.
type Config struct {
	// Name is this frontend's name in the membership.
	Name string
	// VersionInterval is the period of the ticks of hosts that accept hints.
	VersionInterval time.Duration
	// MaxSessionCount is the number of connected hosts beyond which others are refused.
	MaxSessionCount int
	// LoopCount loops take turns with blocks of LoopBlockSize consecutive host IDs, so that the hosts of a rack that were
	// enrolled together share a tick.
	LoopCount, LoopBlockSize int
	Offload                  offload.Config
	// RefreshBurst is the CPU time that a tenant may spend at once on changes to services that its direct rules do not
	// carry, before those are narrowed.
	RefreshBurst time.Duration
	// FirstTickNumber must differ widely between frontends, so that a relay does not confuse their receipts.
	FirstTickNumber uint64
	// ReadStopwatch returns the time by which steps are measured.
	ReadStopwatch func() time.Duration
	// ChargeTenant receives the cost of each step that a tenant caused.
	ChargeTenant func(tenantID uint64, cpuTime time.Duration, byteCount int)
	// HandleRegistration is called when the result of GetRegistration or FindRegistrar has changed, and RequestClearance when a
	// wait needs the next clearance. The loops call them concurrently. They must neither block nor call the frontend.
	HandleRegistration, RequestClearance func()
	// GetShardStaleness returns the time since shard was last known to be current with its quorum. The same applies to it.
	GetShardStaleness func(shard int) time.Duration
}

// DefaultConfig returns the default parameters, without a name, for a loop whose steps take no time.
func DefaultConfig() Config {
	return Config{
		VersionInterval: 380 * time.Millisecond,
		MaxSessionCount: 19_000,
		LoopCount:       1,
		LoopBlockSize:   sessiontick.MaxMemberCount,
		Offload:         offload.DefaultConfig(),
		RefreshBurst:    30 * time.Millisecond,
		ReadStopwatch:   func() time.Duration { return 0 },
		ChargeTenant:    func(uint64, time.Duration, int) {},

		HandleRegistration: func() {},
		RequestClearance:   func() {},
		GetShardStaleness:  func(int) time.Duration { return 0 },
	}
}

// ComputeLoopCount returns Config.LoopCount for a machine. A loop's readers, writes and garbage need three times its own
// CPU time, and each change visits every loop. journal/measurements/frontend-cost.md has the measurements.
func ComputeLoopCount(processorCount int) int {
	const processorsPerLoop, maxLoopCount = 4, 4
	return min(max(1, processorCount/processorsPerLoop), maxLoopCount)
}

// Validate returns an error that names the first invalid parameter by its flag.
func (c Config) Validate() error {
	if c.VersionInterval < 0 || c.VersionInterval > heartbeatInterval {
		return fmt.Errorf("version-interval %v: expected 0 to %v", c.VersionInterval, heartbeatInterval)
	}
	if c.MaxSessionCount < 1 {
		return fmt.Errorf("max-sessions %d: expected at least 1", c.MaxSessionCount)
	}
	return c.Offload.Validate()
}

// Frontend holds what follows from the replica. Its Handle methods make it a model.Observer.
type Frontend struct {
	config Config
	state  *model.State
	loops  []*Loop
	// now is the time of the last RunTimers, and lastBatchAt its value when the replica last advanced.
	now            time.Duration
	lastBatchAt    time.Duration
	staleness      time.Duration
	portsRetriedAt time.Duration
	// Linearizable reads are numbered from 1.
	startedBarrier   uint64
	completedBarrier uint64
	// lastReadBarriers has an entry for each shard that the completed barrier did not read: the last one that did.
	lastReadBarriers map[uint32]uint64

	stable     stableTracker
	settlement settlementTracker
	thresholds *offload.Thresholds
	membership membership
	balancer   balancer
	silences   peerSilences
	stalls     stallMeter
	registrars registrarSet
	// registrations is queryv1.Clearance.registrations. It is immutable.
	registrations []*queryv1.Registration

	// standbyDelay is Settings.standby_delay_ms.
	standbyDelay time.Duration

	// positionSamples starts with the one of the last Progress.
	positionSamples []positionSample

	changeCount  uint64
	sessionCount atomic.Int64
}

// New returns a frontend over state, whose shards must index hosts. config must be valid.
func New(config Config, state *model.State) *Frontend {
	f := &Frontend{config: config, state: state, thresholds: offload.NewThresholds(config.Offload)}
	f.balancer.frontend = f
	f.registrars.frontend = f
	f.membership.servers = state.Registry.Servers()
	f.silences.hints = map[string]silenceHint{}
	f.stable.reset(state.Positions)
	f.settlement.frontend = f
	f.followQuarantine()
	f.settlement.advancePositionSnapshot(state.Positions, &f.stable)
	for index := range config.LoopCount {
		f.loops = append(f.loops, newLoop(f, index))
	}
	return f
}

// ListLoops returns the loops, which never change.
func (f *Frontend) ListLoops() []*Loop { return f.loops }

// GetLoopIndex returns the index of the loop that serves a host. It needs no lock, nor does GetLoop.
func (f *Frontend) GetLoopIndex(hostID uint64) int {
	return int(model.CounterOfID(hostID) / uint64(f.config.LoopBlockSize) % uint64(len(f.loops)))
}

// GetLoop returns the loop that serves a host.
func (f *Frontend) GetLoop(hostID uint64) *Loop { return f.loops[f.GetLoopIndex(hostID)] }

// FindOpenSession returns the host's open session, or nil. It needs access to the host's loop.
func (f *Frontend) FindOpenSession(hostID uint64) *Session {
	if session := f.GetLoop(hostID).sessions.byHost[hostID]; session != nil && session.phase != phaseClosed {
		return session
	}
	return nil
}

// GetSessionCount returns the number of connected hosts. It needs no lock.
func (f *Frontend) GetSessionCount() int { return int(f.sessionCount.Load()) }

// FindHostAddress returns a registered host's underlay address.
func (f *Frontend) FindHostAddress(hostID uint64) netip.AddrPort {
	host, _ := f.state.Registry.Host(hostID)
	return host.UnderlayAddress
}

// HandleSnapshot is called after the state of shards has been replaced. With the system shard, any other may have been too.
func (f *Frontend) HandleSnapshot(shards []int) {
	f.stable.reset(f.state.Positions)
	f.followQuarantine()
	for _, loop := range f.loops {
		loop.sessions.handleSnapshot(shards)
		for _, tenantID := range sortKeys(loop.tenants.byID) {
			loop.rules.invalidator.invalidateTenant(loop.tenants.byID[tenantID], 0)
		}
		loop.waits.handleSnapshot()
	}
	f.followServerList()
	f.advanceStableVersions()
	f.registrars.confirmReachedAnswers()
}

// HandleChange is called after the replica has applied the change at index of shard. It resolves and encodes nothing.
func (f *Frontend) HandleChange(shard int, index uint64, delta *model.Delta) {
	f.changeCount++
	if delta.TenantDeleted {
		f.followQuarantine()
	}
	f.stable.recordChange(shard, index, delta.TenantID, delta.Version)
	for _, change := range delta.Ports {
		if change.BindingChanged() {
			f.markPort(change.Before, delta.Version, delta.Version)
			f.hintPortChange(shard, index, change.Before, false)
		}
		f.markPort(change.After, delta.Version, 0)
		f.hintPortChange(shard, index, change.After, change.BindingChanged())
	}
	for _, loop := range f.loops {
		loop.handleChange(delta)
	}
}

// markPort sends port, which version has changed, to its host. departureVersion is the version that ended that binding, or 0.
func (f *Frontend) markPort(port model.Port, version, departureVersion uint64) {
	if !port.Exists() {
		return
	}
	loop := f.GetLoop(port.HostID())
	session := loop.sessions.byHost[port.HostID()]
	loop.clearance.addPortChange(session, port, version)
	if session != nil && session.phase == phaseActive {
		loop.counters.SliceChangeCount++
		entry := loop.tenants.ensureEntry(session, port.TenantID())
		if departureVersion != 0 {
			session.recordUnsentBinding(port, departureVersion)
		}
		entry.markPort(port.ID(), departureVersion)
		loop.scheduler.enqueueEntry(entry, classPorts)
	}
}

// HandleRegistryChange is called after the replica has applied change.
func (f *Frontend) HandleRegistryChange(change *statev1.RegistryChange) {
	for _, host := range change.PutHosts {
		f.GetLoop(host.Id).sessions.handleHostChange(host.Id)
		for port := range iteratePortsOnHost(f.state, host.Id) {
			for _, loop := range f.loops {
				loop.rules.invalidator.invalidatePort(port.ID(), noVersionLimit)
			}
		}
	}
	for _, hostID := range change.DeleteHostIds {
		f.GetLoop(hostID).sessions.handleHostChange(hostID)
	}
	if change.PacketKeys != nil {
		f.broadcast(partPacketKeys)
	}
	f.followServerList()
}

func (f *Frontend) followServerList() {
	f.broadcast(f.membership.updateServerList(f.now, f.state.Registry.Servers(), f.state.Registry.PacketKeys().GetCertificatePolicy()))
}

// HandleBatchEnd is called after the replica's position in a shard has advanced.
func (f *Frontend) HandleBatchEnd(int) {
	f.lastBatchAt = f.now
	f.advanceStableVersions()
	f.registrars.confirmReachedAnswers()
	for _, loop := range f.loops {
		if len(loop.sessions.waiting) <= maxWaitingSessionsPerBatch {
			loop.sessions.activateWaiting()
		}
	}
}

// HandleStatus takes the stable positions and the membership from the feed.
func (f *Frontend) HandleStatus(status model.FeedStatus) {
	f.stable.positions = f.stable.positions.Advance(status.Stable)
	f.advanceStableVersions()
	f.broadcast(f.membership.update(f.now, status.Membership, f.config.Name, f.countRequiredFrontends()))
	f.monitorGateways()
	f.hintSilences()
}

// advanceStableVersions brings the tenants' stable versions, and the position snapshot that describes them, up to date.
func (f *Frontend) advanceStableVersions() {
	affectsAllTenants := f.stable.advance(f.state.Positions, f.refreshStableVersion)
	if affectsAllTenants {
		for _, loop := range f.loops {
			for _, tenantID := range sortKeys(loop.tenants.byID) {
				loop.versions.refreshStableVersion(loop.tenants.byID[tenantID], f.state.GetTenant(tenantID))
			}
		}
		f.settlement.restartPositionSnapshots()
	}
	f.settlement.advancePositionSnapshot(f.state.Positions, &f.stable)
}

func (f *Frontend) refreshStableVersion(tenantID uint64) {
	var current *model.Tenant
	for _, loop := range f.loops {
		if tenant := loop.tenants.byID[tenantID]; tenant != nil {
			if current == nil {
				current = f.state.GetTenant(tenantID)
			}
			loop.versions.refreshStableVersion(tenant, current)
		}
	}
}

// broadcast sends parts to every connected host.
func (f *Frontend) broadcast(parts partSet) {
	if parts == 0 {
		return
	}
	for _, loop := range f.loops {
		for _, session := range loop.sessions.open {
			loop.markParts(session, parts)
		}
	}
}

// RunTimers does the periodic work. staleness is the time since the replica was last known to be current
// with a quorum.
func (f *Frontend) RunTimers(now, staleness time.Duration) {
	f.now = max(f.now, now)
	f.staleness = staleness
	for _, loop := range f.loops {
		loop.runTimers(now)
	}
	if f.thresholds.ObserveGatewayLoad(f.now, f.membership.gatewayLoad) {
		f.broadcast(partSettings)
	}
	f.retryWithheldPorts()
	f.updateStandbyDelay()
	f.registrars.update()
	f.balancer.runTimers(f.now)
	f.monitorGateways()
	f.hintSilences()
}

// StartBarrier returns 0 unless the frontend awaits a linearizable read that has not started. The caller then starts
// one, waits for the replica to reach its positions, and passes the result of this call to CompleteBarrier.
func (f *Frontend) StartBarrier() (sequence uint64) {
	isWaiting := func(loop *Loop) bool { return loop.sessions.requiredBarrier > f.startedBarrier }
	if len(f.lastReadBarriers) == 0 && !slices.ContainsFunc(f.loops, isWaiting) && !f.NeedsBarrierForRegistrars() {
		return 0
	}
	f.startedBarrier++
	return f.startedBarrier
}

// CompleteBarrier releases the sessions that were open when StartBarrier returned sequence.
// unreadShards lacked a quorum, so those hosts report their tenants only after a later barrier.
func (f *Frontend) CompleteBarrier(sequence uint64, unreadShards ...int) {
	lastReadBarriers := map[uint32]uint64{}
	for _, shard := range unreadShards {
		lastRead, wasUnread := f.lastReadBarriers[uint32(shard)]
		if !wasUnread {
			lastRead = f.completedBarrier
		}
		lastReadBarriers[uint32(shard)] = lastRead
	}
	f.lastReadBarriers = lastReadBarriers
	f.completedBarrier = max(f.completedBarrier, sequence)
	for _, loop := range f.loops {
		loop.sessions.handleBarrier()
	}
}

// listUnreadShards returns the shards that no barrier has read since the session's host restarted.
func (f *Frontend) listUnreadShards(session *Session) (shards []uint32) {
	for shard, lastRead := range f.lastReadBarriers {
		if lastRead < session.requiredBarrier {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// HasGateways reports whether a gateway has been known. From then on, a host has a pool no later than its next port.
func (f *Frontend) HasGateways() bool { return len(f.membership.gateways) > 0 }

// StartDrain makes the frontend refuse new hosts and redirect its own.
func (f *Frontend) StartDrain() { f.balancer.isDraining = true }

// IsDraining reports whether StartDrain has been called.
func (f *Frontend) IsDraining() bool { return f.balancer.isDraining }

// IsDrained reports whether no host is connected, or no other frontend could take one.
func (f *Frontend) IsDrained() bool { return f.GetSessionCount() == 0 || len(f.membership.peers) == 0 }
