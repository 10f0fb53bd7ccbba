package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// sweepInterval is the period at which expired connections, meters and tombstones are freed.
	sweepInterval = 15 * time.Second
	// tombstoneLifetime and maxTombstoneCount bound the record of bindings that ended.
	tombstoneLifetime = time.Minute
	maxTombstoneCount = 4096
)

// Config configures a Machine. The zero value selects the defaults.
type Config struct {
	// HostID is the ID about whose fence the host asks the gateways. With 0 it does not ask.
	HostID uint64
	// ProcessID must differ from that of every earlier Machine of the host. With 0, waits need the host's own report.
	ProcessID uint64
	// ConnectionLimit is the number of tracked connections per port. The default is conntrack.DefaultLimit.
	ConnectionLimit int
	// ReplyPort is the UDP port on which the host receives. If it is set, flows are spread over outer source ports.
	ReplyPort uint16
	// ConnectionStorage keeps the tracked connections for the next Restore. The default is a conntrack.MemoryStorage.
	ConnectionStorage conntrack.Storage
	// FitsPathMTU, if not nil, reports whether the kernel would send a UDP payload of length to destination unfragmented.
	FitsPathMTU func(destination netip.AddrPort, length int) bool
	// SendMTUProbe, if not nil, sends a UDP payload unfragmented, whatever path MTU the kernel has learned.
	SendMTUProbe func(destination netip.AddrPort, datagram []byte)
	// ObserveGuest is nil if no packet of a guest is delayed or lost before SendPackets.
	ObserveGuest conntrack.Observer
	// KeyRings, if not nil, lets the hosts of one process share their expanded packet keys.
	KeyRings *geneve.KeyRingCache
	// ForwardDNSQuery, if not nil, starts a query at the upstream, and must lead to one later call of FinishUpstreamQuery.
	// It must not block, call the Machine or modify query.
	ForwardDNSQuery func(token uint32, query *dnscodec.Query)
	// StartHealthProbe returns the result of a probe, or else leads to a later call of FinishHealthProbe. It must neither block
	// nor call the Machine. If it is nil, every probe passes.
	StartHealthProbe func(probe HealthProbe) (result backendhealth.Status, isFinished bool)
}

// Machine is the state of one host between a start and a stop. It is not safe for concurrent use. It connects parts
// with one job each, and runs their timers. A part uses only those that precede it here.
type Machine struct {
	hostTables
	tracker   connectionTracker
	selector  pathSelector
	offloader offloader
	underlayChecker
	dnsResolver
	sender
	receiver
	synchronizer
}

// NewMachine returns the state of a host that has just started with an empty disk.
func NewMachine(config Config) *Machine {
	if config.ConnectionLimit == 0 {
		config.ConnectionLimit = conntrack.DefaultLimit
	}
	if config.ConnectionStorage == nil {
		config.ConnectionStorage = new(conntrack.MemoryStorage)
	}
	m := new(Machine)
	tables := &m.hostTables
	tables.config = config
	tables.report.drops.MaxKeyCount = sessioncodec.MaxDropCounters
	m.tracker = connectionTracker{hostTables: tables}
	m.selector = pathSelector{hostTables: tables}
	m.offloader = offloader{hostTables: tables, selector: &m.selector}
	m.underlayChecker = underlayChecker{hostTables: tables, selector: &m.selector}
	m.dnsResolver = dnsResolver{hostTables: tables, selector: &m.selector}
	m.sender = sender{hostTables: tables, tracker: &m.tracker, selector: &m.selector, offloader: &m.offloader, resolver: &m.dnsResolver}
	m.receiver = receiver{
		hostTables: tables, tracker: &m.tracker, selector: &m.selector, checker: &m.underlayChecker, resolver: &m.dnsResolver,
	}
	m.synchronizer = synchronizer{
		hostTables: tables, tracker: &m.tracker, selector: &m.selector, offloader: &m.offloader, receiver: &m.receiver,
		checker: &m.underlayChecker,
	}
	return m
}

// NextDeadline returns the time at which HandleTimers has work, or 0 if it has none.
func (m *Machine) NextDeadline() Time {
	var earliest Time
	for _, deadline := range [...]Time{
		m.sweepAt, m.offloader.ruleReportAt, m.holds.expiresAt, m.tracker.handoffs.dueAt, m.report.dropsDueAt,
		m.getLinkDeadline(), m.ticks.relay.flushAt, m.fenceQueries.repeatAt, m.tracker.arrivals.dueAt, m.queriesDueAt, m.probesDueAt,
	} {
		earliest = getEarlier(earliest, deadline)
	}
	return earliest
}

// getEarlier returns the earlier of two deadlines, where 0 means none.
func getEarlier(first, second Time) Time {
	if first == 0 || second != 0 && second < first {
		return second
	}
	return first
}

// takeIfDue clears deadline and returns true if it is set and has passed.
func takeIfDue(deadline *Time, now Time) bool {
	if *deadline == 0 || *deadline > now {
		return false
	}
	*deadline = 0
	return true
}

// HandleTimers does the work that is due at now.
func (m *Machine) HandleTimers(now Time, output Output) {
	if takeIfDue(&m.tracker.arrivals.dueAt, now) {
		m.releaseOutboundPackets(now, output)
		m.expireHolds(now, output)
	}
	if takeIfDue(&m.holds.expiresAt, now) {
		m.expireHolds(now, output)
	}
	if takeIfDue(&m.tracker.handoffs.dueAt, now) {
		m.tracker.handoffs.poll(now, m.selector.gateways.listAddresses(), controlLink{&m.hostTables, output})
	}
	m.handleLinkDeadlines(now, output)
	if takeIfDue(&m.offloader.ruleReportAt, now) {
		m.offloader.reportRules(now)
		m.selector.queryFence(now, output)
	}
	if takeIfDue(&m.fenceQueries.repeatAt, now) {
		m.selector.queryFence(now, output)
	}
	if takeIfDue(&m.queriesDueAt, now) {
		m.handleQueryDeadlines(now, output)
	}
	if takeIfDue(&m.probesDueAt, now) {
		m.runHealthProbes(now)
	}
	if takeIfDue(&m.report.dropsDueAt, now) {
		m.report.areDropsDue = true
	}
	if takeIfDue(&m.ticks.relay.flushAt, now) {
		m.ticks.relay.flushReceipts(output)
	}
	if takeIfDue(&m.sweepAt, now) {
		m.sweep(now, output)
	}
}

// handlePeerDeadlines runs the timers of getPeerDeadline.
func (m *Machine) handlePeerDeadlines(now Time, output Output) {
	if deadline := m.selector.gateways.getDeadline(); deadline != 0 && deadline <= now {
		m.selector.handleGatewayDeadlines(now, output)
	}
	if takeIfDue(&m.selector.paths.deadline, now) {
		m.selector.handlePathDeadlines(now, output)
	}
	if takeIfDue(&m.nextAttemptAt, now) {
		m.advanceCheck(now, output)
	}
	if takeIfDue(&m.unansweredProbes.faultAt, now) {
		m.setFault(sessioncodec.UnderlayNoGateway)
	}
}

// sweep frees expired state, and schedules itself again while any state is left.
func (m *Machine) sweep(now Time, output Output) {
	m.tombstones.DeleteFunc(func(_ geneve.Binding, record *tombstone) bool { return record.expiresAt <= now })
	m.returns.removeExpired(now)
	remainingCount := m.tombstones.Len()
	for _, entry := range m.ports.Entries() {
		p := entry.Value
		if p.connections != nil {
			p.connections.RemoveExpired(now)
			m.tracker.sendKeepalives(now, p, output)
			remainingCount += p.connections.Len()
			if p.connections.IsOwedHandoff(now) {
				remainingCount++
			} else if p.connections.IsUnused() {
				p.connections = nil
			}
		}
		m.expireFragments(now, p)
		p.meters.removeEmpty(now, m.settings)
		remainingCount += p.fragments.datagrams.Len() + p.meters.buckets.Len()
	}
	if remainingCount > 0 {
		m.scheduleSweep(now)
	}
}
