// Package core is the frontend's state machine: it turns a replica and the
// messages of hosts into each host's updates.
//
// It has no goroutines, I/O or clock, and its output does not depend on map
// order, so a seeded simulation can drive it. The caller serializes all calls with
// each other and with changes to the replica, and after any call takes output from
// Poll. Times are durations since any fixed instant of a monotonic clock.
//
// Inputs only mark what is out of date; Poll builds each update from the replica's
// current state. So a slow host or an overloaded frontend gets fewer and larger
// updates, and no queue of messages exists.
package core

import (
	"fmt"
	"net/netip"
	"time"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
)

// TickInterval is the period at which the caller calls Tick.
const TickInterval = 50 * time.Millisecond

// maxWaitingSessionsPerBatch is the number of waiting sessions beyond which only Tick checks
// them, so that they do not slow the replica for which they wait.
const maxWaitingSessionsPerBatch = 64

// Config holds the parameters of a Frontend.
type Config struct {
	// Name is this frontend's name in the membership.
	Name string
	// VersionInterval is the time between two updates to one host that only advance versions.
	// A frontend with few sessions uses a shorter one, and one with very many changes a longer one.
	// journal/version-interval.md compares values.
	VersionInterval time.Duration
	// MaxSessionCount is the number of connected hosts beyond which others are refused.
	MaxSessionCount int
	Offload         offload.Config
}

// DefaultConfig returns the default parameters, without a name.
func DefaultConfig() Config {
	return Config{VersionInterval: 160 * time.Millisecond, MaxSessionCount: 19_000, Offload: offload.DefaultConfig()}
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

// Frontend holds the sessions of one frontend. Its Handle methods without a time
// parameter make it a model.Observer.
type Frontend struct {
	compiler policy.Compiler

	config Config
	state  *model.State
	// now is the latest time that the caller passed.
	now       time.Duration
	staleness time.Duration
	// lastBatchAt is the time at which the replica last advanced.
	lastBatchAt time.Duration

	// sessions holds each host's latest session, open or closed.
	sessions map[uint64]*Session
	// openSessions holds the sessions that are not closed.
	openSessions indexedList[*Session]
	// waitingSessions holds the sessions that have not been sent a slice yet.
	waitingSessions []*Session
	// closedSessions is in order of closing.
	closedSessions []*Session
	// lastBarrierTicket counts the sessions of restarted agents; those up to
	// completedBarrierTicket have had their linearizable read.
	lastBarrierTicket, completedBarrierTicket uint64

	tenants    map[uint64]*tenantIndex
	stable     stableTracker
	scheduler  scheduler
	wakeUps    wakeUpLimiter
	changeRate rateMeter
	rules      ruleIndex
	thresholds *offload.Thresholds
	membership membership
	overload   overloadState

	nextMaintenanceAt time.Duration
	scratch           updateScratch
	counters          Counters
}

// New returns a frontend over state, whose shards must index hosts. config must be valid.
func New(config Config, state *model.State) *Frontend {
	frontend := &Frontend{
		config:     config,
		state:      state,
		sessions:   map[uint64]*Session{},
		tenants:    map[uint64]*tenantIndex{},
		rules:      ruleIndex{byPort: map[uint64][]*directRule{}},
		thresholds: offload.NewThresholds(config.Offload),
	}
	frontend.stable.reset(state.Positions)
	return frontend
}

// HandleSnapshot is called after the replica's whole state has been replaced.
func (f *Frontend) HandleSnapshot() {
	f.stable.reset(f.state.Positions)
	for _, session := range f.openSessions.snapshot() {
		switch {
		case f.isHostExcluded(session.hostID):
			f.refuseFencedHost(session)
		case session.phase == phaseActive:
			f.markWholeSlice(session)
		}
	}
	f.advanceStableVersions()
	f.activateWaitingSessions()
}

// HandleChange is called after the replica has applied the change at index of shard.
// Its cost depends on the ports that the change names, not on the tenant's size.
func (f *Frontend) HandleChange(shard int, index uint64, delta *model.Delta) {
	f.counters.ChangeCount++
	f.stable.recordChange(shard, index, delta.TenantID, delta.Version)
	for _, port := range delta.Ports {
		f.markPortChange(delta, port)
	}
	if tenant := f.tenants[delta.TenantID]; tenant != nil && delta.SubnetsChanged {
		for _, entry := range tenant.hosts {
			f.markTenantPorts(entry.session, tenant.id)
		}
	}
	f.markAffectedRules(delta)
}

func (f *Frontend) markTenantPorts(session *Session, tenantID uint64) {
	for _, portID := range sortKeys(session.ports) {
		if session.phase == phaseActive && session.ports[portID].tenantID == tenantID {
			f.markPort(session, tenantID, portID, 0)
			f.scheduleSession(session)
		}
	}
}

// HandleRegistryChange is called after the replica has applied change.
func (f *Frontend) HandleRegistryChange(change *statev1.RegistryChange) {
	for _, host := range change.PutHosts {
		f.handleHostChange(host.Id)
	}
	for _, hostID := range change.DeleteHostIds {
		f.handleHostChange(hostID)
	}
	f.markRulesOfChangedPeers()
	if change.PacketKeys != nil {
		f.broadcast(partPacketKeys)
	}
}

func (f *Frontend) handleHostChange(hostID uint64) {
	session := f.sessions[hostID]
	if session == nil || !f.isHostExcluded(hostID) {
		return
	}
	if session.phase != phaseClosed {
		f.refuseFencedHost(session)
	}
	if f.state.Registry.IsDeleted(hostID) {
		f.forgetSession(session)
	}
}

// HandleBatchEnd is called after the replica's position in a shard has advanced.
func (f *Frontend) HandleBatchEnd(int) {
	f.lastBatchAt = f.now
	f.advanceStableVersions()
	if len(f.waitingSessions) <= maxWaitingSessionsPerBatch {
		f.activateWaitingSessions()
	}
}

// HandleStatus takes the stable positions and the membership from the feed.
func (f *Frontend) HandleStatus(status model.FeedStatus) {
	f.stable.positions = f.stable.positions.Advance(status.Stable)
	f.advanceStableVersions()
	f.updateMembership(status.Membership)
}

// Tick runs the timers. staleness is the time since the replica was last known to
// be current with a quorum.
func (f *Frontend) Tick(now, staleness time.Duration) {
	f.advanceTime(now)
	f.staleness = staleness
	f.changeRate.observeCount(f.now, f.counters.ChangeCount)
	f.scheduler.pacer.setRate(len(f.openSessions), f.config.VersionInterval)
	f.activateWaitingSessions()
	f.redirectForDrain()
	if f.thresholds.ObserveGatewayLoad(f.now, f.membership.gatewayLoad) {
		f.broadcast(partSettings)
	}
	if f.now < f.nextMaintenanceAt {
		return
	}
	f.nextMaintenanceAt = f.now + offload.ReportInterval
	for _, session := range f.openSessions.snapshot() {
		f.expireRules(session)
		f.checkAcknowledgementTimeout(session)
	}
	f.forgetOldSessions()
	f.shedOverload()
	f.rebalanceSessions()
}

func (f *Frontend) advanceTime(now time.Duration) { f.now = max(f.now, now) }

// findPort returns the port with this ID in any shard.
func (f *Frontend) findPort(portID uint64) (model.Port, bool) {
	if shard := f.state.GetShard(portID); shard != nil {
		return shard.Port(portID)
	}
	return model.Port{}, false
}

// FindHostAddress returns a registered host's underlay address.
func (f *Frontend) FindHostAddress(hostID uint64) netip.AddrPort {
	host, _ := f.state.Registry.Host(hostID)
	return host.UnderlayAddress
}

// getTenantVersion returns the tenant's current version, or 0 if the replica has no such tenant.
func (f *Frontend) getTenantVersion(tenantID uint64) uint64 {
	if tenant := f.state.GetTenant(tenantID); tenant != nil {
		return tenant.Version()
	}
	return 0
}
