package core

// The new host of a moved port cannot tell a late handoff from none, so a flow that it first sees may be new or revoked. An uplink has
// seen the flow before the move, and marks its packets if the rules have withdrawn a direction during its life. The history only ever
// adds that mark, so losing it drops no packet. See journal/decisions/late-handoffs.md.

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// The history has 1,048,576 records in 8 MiB. A bucket is one cache line.
	historyBucketCount, historyBucketSize = 1 << 17, 8
	// These are the idle timeouts of a host's entries, in seconds. A TCP record needs none, because a host sees a new connection's SYN.
	udpHistorySeconds, otherHistorySeconds = 120, 600
)

// flowRecord has, from the high bits: a fingerprint (32), the low bits of the port's generation at the flow's first packet (8), the
// directions in which the rules have permitted an opening since (2), and the second of the last packet (22).
type flowRecord uint64

const (
	fingerprintMask flowRecord = 0xffffffff << 32
	generationShift            = 24
	generationMask  flowRecord = 0xff << generationShift
	outsideMayOpen  flowRecord = 1 << 23
	portMayOpen     flowRecord = 1 << 22
	secondMask      flowRecord = 1<<22 - 1
)

// inboundHistory remembers the flows from the outside to public addresses. Concurrent updates of a bucket can lose a record.
type inboundHistory struct {
	allocation sync.Once
	buckets    *[historyBucketCount][historyBucketSize]atomic.Uint64
}

// markUnknownOpener records a packet from the outside that has its verdict in header. It sets geneve.UnknownOpener if the flow has
// started at an earlier binding of the port, and may have been opened in a direction that the rules now deny.
func (h *inboundHistory) markUnknownOpener(now time.Time, header *geneve.Header, r *request) {
	protocol := header.Service.Protocol
	// The header has no opener's service for a SYN or an echo request, and the content of any ICMP message shows its opener.
	if header.OpenerService.Protocol == 0 || protocol == packet.ProtocolICMP || protocol == packet.ProtocolICMPv6 {
		return
	}
	hash := policy.HashFlow(protocol, netip.AddrPortFrom(r.sourceAddress, header.OpenerService.Port),
		netip.AddrPortFrom(r.destinationAddress, header.Service.Port)) ^ header.Destination.PortID
	current := flowRecord(hash)&fingerprintMask | flowRecord(header.Destination.Generation<<generationShift)&generationMask |
		flowRecord(now.Unix())&secondMask
	if header.Flags&geneve.FlagDecided != 0 {
		current |= outsideMayOpen
	}
	if header.Flags&geneve.FlagOpeningDenied == 0 {
		current |= portMayOpen
	}
	h.allocation.Do(func() { h.buckets = new([historyBucketCount][historyBucketSize]atomic.Uint64) })
	slot, previous := findRecord(&h.buckets[hash%historyBucketCount], current)
	merged := current
	if previous.continuesWith(current, protocol) {
		merged = previous&^secondMask | current&^generationMask
	}
	if merged != previous {
		slot.Store(uint64(merged))
	}
	if difference := merged ^ current; difference&generationMask != 0 && difference&(outsideMayOpen|portMayOpen) != 0 {
		header.OpenerPortID = geneve.UnknownOpener
	}
}

// findRecord returns the slot with the fingerprint of current, or else an empty or the least recently used one.
func findRecord(bucket *[historyBucketSize]atomic.Uint64, current flowRecord) (slot *atomic.Uint64, record flowRecord) {
	for index := range bucket {
		candidate := flowRecord(bucket[index].Load())
		if candidate == 0 || (candidate^current)&fingerprintMask == 0 {
			return &bucket[index], candidate
		}
		if slot == nil || candidate.getIdleSeconds(current) > record.getIdleSeconds(current) {
			slot, record = &bucket[index], candidate
		}
	}
	return slot, record
}

// getIdleSeconds is negative if another Forwarder has stored a later time than that of current.
func (r flowRecord) getIdleSeconds(current flowRecord) int32 {
	const unusedBitCount = 10
	return int32(current-r) << unusedBitCount >> unusedBitCount
}

func (r flowRecord) continuesWith(current flowRecord, protocol uint8) bool {
	switch {
	case r == 0 || (r^current)&fingerprintMask != 0:
		return false
	case protocol == packet.ProtocolUDP:
		return r.getIdleSeconds(current) <= udpHistorySeconds
	}
	return protocol == packet.ProtocolTCP || r.getIdleSeconds(current) <= otherHistorySeconds
}
