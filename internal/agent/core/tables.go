package core

import (
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
)

// hostTables is what all parts of a Machine share: the slice as packets see it, and the counters and the report to
// which they add. Only the synchronizer changes the slice.
type hostTables struct {
	config Config

	tenants    densemap.Map[uint64, tenant]
	ports      densemap.Map[uint64, *port]
	tombstones densemap.Map[geneve.Binding, tombstone]
	keyRing    *geneve.KeyRing
	settings   *sessionv1.Settings
	// hasResolver is the Port.HasResolver of all ports.
	hasResolver bool
	// epoch is that of the slice.
	epoch uint64
	// hasCurrentSlice is false while the host may have applied and reported versions, before its restart, that it no longer has.
	hasCurrentSlice bool
	// isReportedFenced is true from a gateway's ControlFenceAnswer until a current frontend is heard, or a gateway of a
	// later epoch knows no fence.
	isReportedFenced bool
	fenceQueries     fenceQueries

	counters Counters
	report   pendingReport
	sweepAt  Time

	unansweredProbes unansweredProbes

	// probesDueAt is at or before the dueAt of every healthMonitor.
	probesDueAt    Time
	lastProbeToken uint64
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
	// isProvisional is true, and all versions are 0, while only provisional ports have the tenant.
	isProvisional bool
}

// port is a binding on this host with its per-port state. A new generation is a new port value.
type port struct {
	*Port
	learnedAt  Time
	isAttached bool
	// provisionalIndex is sessionv1.HintedPort.index until a session lists the port, and otherwise 0.
	provisionalIndex uint64

	connections *conntrack.Table // nil while the port has no connection
	fragments   fragmentTracker
	limiter     rateLimiter
	meters      meterTable
	rules       ruleTable
	dns         *dnsLimiter // nil until the first query
	counters    Counters

	healthMonitors []healthMonitor // empty unless the port is attached
	// lacksCarrier is true while the attached device has no VM.
	lacksCarrier bool
}

// tombstone records the tenant version at which a binding no longer exists, or 0 if the tenant was deleted.
type tombstone struct {
	version   uint64
	expiresAt Time
	// isArchived is true if SavedState.Tombstones has the tombstone.
	isArchived bool
}

// addressPair is the local and the remote address of a flow, in a form that is hashed as one block of memory.
type addressPair struct {
	local, remote [16]byte
}

func makeAddressPair(local, remote netip.Addr) addressPair {
	return addressPair{local.As16(), remote.As16()}
}

func (p *port) getBinding() geneve.Binding { return makeBinding(p.ID, p.Generation) }

func (p *port) getOwner() conntrack.Owner { return conntrack.Owner{TenantID: p.TenantID, PortID: p.ID} }

func makeBinding(portID uint64, generation uint32) geneve.Binding {
	return geneve.Binding{PortID: portID, Generation: uint64(generation)}
}

// findDestination returns the port whose tenant and binding are those that header names as its destination, or nil.
func (h *hostTables) findDestination(header *geneve.Header) *port {
	p := h.ports.Get(header.Destination.PortID)
	if p == nil || p.TenantID != header.TenantID || p.getBinding() != header.Destination {
		return nil
	}
	return p
}

func (h *hostTables) scheduleSweep(now Time) {
	if h.sweepAt == 0 {
		h.sweepAt = now + sweepInterval
	}
}

// GetKeyRing returns the keys with which datagrams are authenticated, or nil.
func (h *hostTables) GetKeyRing() *geneve.KeyRing { return h.keyRing }

// sendDatagrams sends payloads, which must stay unchanged, with one header.
func (h *hostTables) sendDatagrams(destination netip.AddrPort, header *geneve.Header, payloads [][]byte, output Output) {
	if h.keyRing != nil {
		header.ReplyPort = h.config.ReplyPort
		output.Transmit(Transmission{destination: destination, header: *header, payloads: payloads, keyRing: h.keyRing})
	}
}

// emptyPayloads saves most control messages an allocation.
var emptyPayloads = [][]byte{nil}

// sendDatagram sends a control message, whose body must stay unchanged.
func (h *hostTables) sendDatagram(destination netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	payloads := emptyPayloads
	if len(body) > 0 {
		payloads = [][]byte{body}
	}
	h.sendDatagrams(destination, header, payloads, output)
}
