package core

import (
	"net/netip"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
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
	// ConnectionLimit is the number of tracked connections per port. The default is conntrack.DefaultLimit.
	ConnectionLimit int
	// ReplyPort is the UDP port on which the host receives. If it is set, flows are spread over outer source ports.
	ReplyPort uint16
	// ConnectionStorage keeps the tracked connections for the next Restore. The default is a conntrack.MemoryStorage.
	ConnectionStorage conntrack.Storage
}

// Machine is the state of one host between a start and a stop. It is not safe for concurrent use.
type Machine struct {
	config Config
	codec  geneve.Codec

	// The slice.
	tenants    densemap.Map[uint64, tenant]
	ports      densemap.Map[uint64, *port]
	tombstones densemap.Map[geneve.Binding, tombstone]
	// permissionSets holds those that the current session's rules may name.
	permissionSets permissionSets
	ruleCount      int
	epoch          uint64
	indexes        []uint64
	keyRing        *geneve.KeyRing
	gateways       gatewaySelector
	gatewayPool    *sessionv1.GatewayPool
	settings       *sessionv1.Settings
	packetKeys     *sessionv1.PacketKeys
	frontends      *sessionv1.FrontendList
	isSynchronized bool
	// unreadShards is that of the last update that replaced the slice.
	unreadShards []uint32

	// attachedPorts includes ports that are not bound to the host.
	attachedPorts densemap.Map[uint64, struct{}]
	holds         holdQueue
	returns       returnTracker
	handoffs      handoffs
	lastRejectAt  Time
	lastDelivered deliveredPacket
	paths         pathWatcher

	counters counters
	report   pendingReport
	// sequence is that of the session's last Update.
	sequence progress
	// connectionSequence is that of the last Update from the connection; those above it arrived as datagrams.
	connectionSequence uint64
	// datagramSequence is that of the last Update that arrived as a datagram and has not been repeated, or 0.
	datagramSequence uint64
	// hasUnsavedVersions and hasUnsavedSlice say which records the next save writes.
	hasUnsavedVersions bool
	hasUnsavedSlice    bool

	sweepAt      Time
	ruleReportAt Time
}

// progress follows a number from memory to the disk and to the frontend: reported <= durable <= saving <= applied.
type progress struct {
	applied, saving, durable, reported uint64
}

// tenant is a tenant with a port on the host.
type tenant struct {
	sliceVersion uint64
	version      progress
	// minReportedVersion is at or above every report from before the restart, which the disk may not have.
	minReportedVersion uint64
}

// port is a binding on this host with its per-port state. A new generation is a new port value.
type port struct {
	*Port
	learnedAt  Time
	isAttached bool

	connections *conntrack.Table // nil while the port has no connection
	fragments   fragmentTracker
	limiter     rateLimiter
	meters      meterTable
	rules       ruleTable
	counters    counters
}

// tombstone records the tenant version at which a binding no longer exists, or 0 if the tenant was deleted.
type tombstone struct {
	version   uint64
	expiresAt Time
}

// addressPair is the local and the remote address of a flow, in a form that is hashed as one block of memory.
type addressPair struct {
	local, remote [16]byte
}

func makeAddressPair(local, remote netip.Addr) addressPair {
	return addressPair{local.As16(), remote.As16()}
}

// NewMachine returns the state of a host that has just started with an empty disk.
func NewMachine(config Config) *Machine {
	if config.ConnectionLimit == 0 {
		config.ConnectionLimit = conntrack.DefaultLimit
	}
	if config.ConnectionStorage == nil {
		config.ConnectionStorage = new(conntrack.MemoryStorage)
	}
	return &Machine{config: config}
}

func (p *port) getBinding() geneve.Binding { return makeBinding(p.ID, p.Generation) }

func makeBinding(portID uint64, generation uint32) geneve.Binding {
	return geneve.Binding{PortID: portID, Generation: uint64(generation)}
}

// findDestination returns the port whose tenant and binding are those that header names as its destination, or nil.
func (m *Machine) findDestination(header *geneve.Header) *port {
	p := m.ports.Get(header.Destination.PortID)
	if p == nil || p.TenantID != header.TenantID || p.getBinding() != header.Destination {
		return nil
	}
	return p
}

// SetAttached records whether a VM is attached to portID, which need not be bound to the host.
func (m *Machine) SetAttached(now Time, portID uint64, isAttached bool, output Output) {
	if isAttached {
		m.attachedPorts.Set(portID, struct{}{})
	} else {
		m.attachedPorts.Delete(portID)
	}
	if p := m.ports.Get(portID); p != nil {
		p.isAttached = isAttached
		m.report.attachments.Set(portID, isAttached)
		m.releaseHolds(now, p.TenantID, output)
	}
}

// NextDeadline returns the time at which HandleTimers has work, or 0 if it has none.
func (m *Machine) NextDeadline() Time {
	var earliest Time
	for _, deadline := range [...]Time{
		m.sweepAt, m.ruleReportAt, m.holds.expiresAt, m.handoffs.dueAt, m.report.dropsDueAt,
		m.gateways.getDeadline(), m.paths.deadline,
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
	if takeIfDue(&m.holds.expiresAt, now) {
		m.expireHolds(now, output)
	}
	if takeIfDue(&m.handoffs.dueAt, now) {
		m.handoffs.poll(now, m.gateways.listAddresses(), controlLink{m, output})
	}
	if deadline := m.gateways.getDeadline(); deadline != 0 && deadline <= now {
		m.handleGatewayDeadlines(now, output)
	}
	if takeIfDue(&m.paths.deadline, now) {
		m.handlePathDeadlines(now, output)
	}
	if takeIfDue(&m.ruleReportAt, now) {
		m.reportRules(now)
	}
	if takeIfDue(&m.report.dropsDueAt, now) {
		m.report.areDropsDue = true
	}
	if takeIfDue(&m.sweepAt, now) {
		m.sweep(now)
	}
}

func (m *Machine) scheduleSweep(now Time) {
	if m.sweepAt == 0 {
		m.sweepAt = now + sweepInterval
	}
}

// sweep frees expired state, and schedules itself again while any state is left.
func (m *Machine) sweep(now Time) {
	m.tombstones.DeleteFunc(func(_ geneve.Binding, record *tombstone) bool { return record.expiresAt <= now })
	m.returns.removeExpired(now)
	remainingCount := m.tombstones.Len()
	for _, entry := range m.ports.Entries() {
		p := entry.Value
		if p.connections != nil {
			p.connections.RemoveExpired(now)
			remainingCount += p.connections.Len()
			if p.connections.Len() == 0 {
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

// GetKeyRing returns the keys with which datagrams are authenticated, or nil.
func (m *Machine) GetKeyRing() *geneve.KeyRing { return m.keyRing }

// sendDatagrams sends payloads, which must stay unchanged, with one header.
func (m *Machine) sendDatagrams(destination netip.AddrPort, header *geneve.Header, payloads [][]byte, output Output) {
	if m.keyRing != nil {
		header.ReplyPort = m.config.ReplyPort
		output.Transmit(Transmission{destination, *header, payloads, m.keyRing})
	}
}

// emptyPayloads saves most control messages an allocation.
var emptyPayloads = [][]byte{nil}

// sendDatagram sends a control message, whose body must stay unchanged.
func (m *Machine) sendDatagram(destination netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	payloads := emptyPayloads
	if len(body) > 0 {
		payloads = [][]byte{body}
	}
	m.sendDatagrams(destination, header, payloads, output)
}
