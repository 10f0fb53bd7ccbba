package core

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// HoldTimeout is how long a packet waits for its version. It exceeds the second for which the
	// stable position waits for a lagging pool.
	HoldTimeout = 2 * time.Second
	// maxScanDelay after its timeout a packet is dropped even if its version has arrived, because the gateway was paused.
	maxScanDelay = time.Second
	// A packet goes back to its sender after isolatedHoldTimeout if no peer answers, since the gateway may be cut from all
	// but the hosts.
	isolatedHoldTimeout = 500 * time.Millisecond
	// An unverified gateway returns a packet after unverifiedHoldTimeout, which exceeds a verification with a quorum.
	unverifiedHoldTimeout = 100 * time.Millisecond
	// HoldLimitBytes bounds the memory of held packets. One tenant can use at most half.
	HoldLimitBytes = 32 << 20

	holdScanInterval = 5 * time.Millisecond
	// holdScanSpacingPerTenant keeps scans after state changes to a small part of one core.
	holdScanSpacingPerTenant = time.Microsecond

	// Peers are first asked after firstQueryDelay, which the feed normally beats. The delay then doubles.
	firstQueryDelay = 10 * time.Millisecond
	maxQueryDelay   = 160 * time.Millisecond
	peersPerQuery   = 2
	// peerAnswerLifetime is how long packets are passed to a peer after its last answer.
	peerAnswerLifetime = 250 * time.Millisecond
	// A peer without an uplink passes an outbound packet to another uplink than its sender, if there is one. From
	// minLoopHopCount on, the packet therefore waits here instead of going back to that peer.
	minLoopHopCount = 4
	// From minPoolLoopHopCount on, a packet from any peer waits here. This may be the only gateway that reaches its host.
	minPoolLoopHopCount = 8
)

// hold keeps the packets of an unverified gateway, and those that need a newer tenant version than it has, until the version
// arrives or a peer says that it has the version. All Forwarders share it, because the kernel may
// deliver a peer's answer to any of them.
type hold struct {
	// isActive is true if tenants is not empty; it keeps the mutex out of the common case.
	isActive atomic.Bool

	mutex   sync.Mutex
	tenants map[uint64]*heldTenant
	// scanOrder has the values of tenants in a deterministic order.
	scanOrder       []*heldTenant
	memory          queueMemory
	lastScanAt      time.Time
	isScanRequested bool
	peers           []netip.AddrPort
	nextPeerIndex   int
	// lastAnswerAt is the time of the last answer of any peer.
	lastAnswerAt time.Time
}

type heldTenant struct {
	id    uint64
	queue packetQueue
	// lastPacketAt is when a packet was last held or passed.
	lastPacketAt time.Time
	nextQueryAt  time.Time
	queryDelay   time.Duration

	// peer had peerVersion at peerAnsweredAt.
	peer           netip.AddrPort
	peerVersion    uint64
	peerAnsweredAt time.Time
}

// versionQuery is a ControlVersionQuery to be sent.
type versionQuery struct {
	tenantID uint64
	peer     netip.AddrPort
}

// scanResult collects the work that a scan leaves to its Forwarder.
type scanResult struct {
	released, returned []*queuedPacket
	queries            []versionQuery
}

// getPeerVersion returns 0 if no peer has answered recently.
func (t *heldTenant) getPeerVersion(now time.Time) uint64 {
	if now.Sub(t.peerAnsweredAt) > peerAnswerLifetime {
		return 0
	}
	return t.peerVersion
}

// canPassPacket reports whether tenant.peer can take a packet from sender that needs version.
func (h *hold) canPassPacket(now time.Time, tenant *heldTenant, version uint64, sender netip.AddrPort, hopCount uint8) bool {
	isLooping := hopCount >= minLoopHopCount && sender == tenant.peer || hopCount >= minPoolLoopHopCount && slices.Contains(h.peers, sender)
	return tenant.getPeerVersion(now) >= version && !isLooping
}

// admit takes a packet that state cannot decide. It returns the peer to pass the packet to, or a reason
// to drop it, or neither if it kept a copy. The caller holds the state lock, so that the state
// change that releases the packet cannot be reported before the packet is here.
func (h *hold) admit(now time.Time, state *model.State, held *job) (netip.AddrPort, packet.DropReason) {
	tenantID, version, sender, hopCount := held.request.tenantID, held.request.version, held.sender, held.header.HopCount
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tenant := h.tenants[tenantID]
	if tenant == nil {
		if !h.memory.hasCapacity(&packetQueue{}, HoldLimitBytes) {
			return netip.AddrPort{}, packet.DropHoldOverflow
		}
		tenant = &heldTenant{id: tenantID, nextQueryAt: now.Add(firstQueryDelay), queryDelay: firstQueryDelay}
		h.tenants[tenantID] = tenant
		h.scanOrder = append(h.scanOrder, tenant)
		h.isActive.Store(true)
	}
	tenant.lastPacketAt = now
	// The peers of an unverified gateway may have left the server list.
	if !state.IsUnverified && h.canPassPacket(now, tenant, version, sender, hopCount) {
		return tenant.peer, packet.DropNone
	}
	if !h.memory.hasCapacity(&tenant.queue, HoldLimitBytes) {
		return netip.AddrPort{}, packet.DropHoldOverflow
	}
	if tenant.queue.packetCount == 0 && tenant.queryDelay > firstQueryDelay {
		// The peer's last answer is too old for this packet, so the delay starts again.
		tenant.nextQueryAt = now
		tenant.queryDelay = firstQueryDelay
	}
	queued := h.memory.push(&tenant.queue, sender, held.datagram)
	queued.version, queued.hopCount = version, hopCount
	queued.expiresAt = now.Add(HoldTimeout)
	return netip.AddrPort{}, packet.DropNone
}

// recordAnswer notes that peer has version. The tag does not cover the UDP source, so an answer
// from an address that is not a peer's is ignored.
func (h *hold) recordAnswer(now time.Time, peer netip.AddrPort, tenantID, version uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Contains(h.peers, peer) {
		return
	}
	h.lastAnswerAt = now
	if tenant := h.tenants[tenantID]; tenant != nil && version >= tenant.getPeerVersion(now) {
		tenant.peer = peer
		tenant.peerVersion = version
		tenant.peerAnsweredAt = now
		h.isScanRequested = true
	}
}

func (h *hold) setPeers(peers []netip.AddrPort) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.peers = peers
}

func (h *hold) requestScan() bool {
	if !h.isActive.Load() {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isScanRequested = true
	return true
}

func (h *hold) getPacketCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.memory.packetCount
}

// getNextScanTime returns the zero time if the hold is empty.
func (h *hold) getNextScanTime() time.Time {
	if !h.isActive.Load() {
		return time.Time{}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isScanRequested {
		return h.lastScanAt.Add(min(holdScanInterval, time.Duration(len(h.tenants))*holdScanSpacingPerTenant))
	}
	return h.lastScanAt.Add(holdScanInterval)
}

// scan adds to result the packets that can now be decided, passed or returned and the queries that are due,
// and drops expired packets. The caller holds the state lock.
func (h *hold) scan(now time.Time, state *model.State, result *scanResult, drops *dropCounters) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastScanAt = now
	h.isScanRequested = false
	returnsPackets, returnDelay := len(h.peers) > 0 && now.Sub(h.lastAnswerAt) > isolatedHoldTimeout, isolatedHoldTimeout
	if state.IsUnverified {
		returnsPackets, returnDelay = true, unverifiedHoldTimeout
	}
	h.scanOrder = slices.DeleteFunc(h.scanOrder, func(tenant *heldTenant) bool {
		ownVersion := getTenantVersion(state, tenant.id)
		peerVersion := tenant.getPeerVersion(now)
		for head := tenant.queue.getHead(); head != nil; head = tenant.queue.getHead() {
			wasPaused := now.After(head.expiresAt.Add(maxScanDelay))
			canDecide := head.version <= ownVersion || h.canPassPacket(now, tenant, head.version, head.sender, head.hopCount)
			if !wasPaused && canDecide && !state.IsUnverified {
				result.released = append(result.released, h.memory.pop(&tenant.queue))
			} else if !wasPaused && returnsPackets && now.After(head.expiresAt.Add(returnDelay-HoldTimeout)) {
				result.returned = append(result.returned, h.memory.pop(&tenant.queue))
			} else if now.After(head.expiresAt) {
				h.memory.pop(&tenant.queue)
				drops.add(tenant.id, packet.DropHoldTimeout)
			} else {
				break
			}
		}
		isPassing := peerVersion > ownVersion
		if tenant.queue.packetCount == 0 && !isPassing {
			delete(h.tenants, tenant.id)
			return true
		}
		if !now.Before(tenant.nextQueryAt) && (tenant.queue.packetCount > 0 || now.Sub(tenant.lastPacketAt) < maxQueryDelay) {
			h.appendQueries(now, tenant, result)
		}
		return false
	})
	h.isActive.Store(len(h.tenants) > 0)
}

func (h *hold) appendQueries(now time.Time, tenant *heldTenant, result *scanResult) {
	for range min(peersPerQuery, len(h.peers)) {
		h.nextPeerIndex = (h.nextPeerIndex + 1) % len(h.peers)
		result.queries = append(result.queries, versionQuery{tenant.id, h.peers[h.nextPeerIndex]})
	}
	tenant.queryDelay = min(2*tenant.queryDelay, maxQueryDelay)
	tenant.nextQueryAt = now.Add(tenant.queryDelay)
}
