package core

// The new host of a moved port cannot tell a late handoff from none, so a flow that it first sees may be new or revoked. An uplink has
// seen the flow before the move, and marks its packets if the rules have withdrawn the direction of its opening. It asks the
// port's host for that direction, and until then assumes each that has been permitted. The history only ever adds that mark, so
// losing it drops no packet. See journal/decisions/late-handoffs.md.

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
	// Nor does one with a reported opener expire, because the guest's packets alone can keep the entry alive.
	udpHistorySeconds, otherHistorySeconds = 120, 600
	// Unless its permitted directions change, a flow's host is asked for the opener at most once in openerQuerySeconds, so that few short flows cost a report.
	openerQuerySeconds = 16
	// A query's token has the index of the record (20 bits) above queryMarker and the low bits of its fingerprint.
	queryIndexShift = 12
	queryMarker     = 1 << 11
)

// flowRecord has, from the high bits: a fingerprint (32), the low bits of the port's generation at the flow's first packet (8), the
// directions in which it may have been opened (2), whether its host has reported that direction (1), and the second of the last packet (21).
type flowRecord uint64

const (
	fingerprintMask flowRecord = 0xffffffff << 32
	generationShift            = 24
	generationMask  flowRecord = 0xff << generationShift
	outsideMayOpen  flowRecord = 1 << 23
	portMayOpen     flowRecord = 1 << 22
	directionMask              = outsideMayOpen | portMayOpen
	openerReported  flowRecord = 1 << 21
	secondMask      flowRecord = 1<<21 - 1
)

// inboundHistory remembers the flows from the outside to public addresses. Concurrent updates of a bucket can lose a record.
type inboundHistory struct {
	allocation sync.Once
	slots      *[historyBucketCount * historyBucketSize]atomic.Uint64
}

func (h *inboundHistory) getSlots() []atomic.Uint64 {
	h.allocation.Do(func() { h.slots = new([historyBucketCount * historyBucketSize]atomic.Uint64) })
	return h.slots[:]
}

// hasFlowRecord is false for a SYN or an echo request, whose header has no opener's service. The content of any ICMP message shows its opener.
func hasFlowRecord(header *geneve.Header) bool {
	protocol := header.OpenerService.Protocol
	return protocol != 0 && protocol != packet.ProtocolICMP && protocol != packet.ProtocolICMPv6
}

// hashFlowOfPort has the same result for both directions. source and destination are the packet's addresses on the outside.
func hashFlowOfPort(header *geneve.Header, source, destination netip.Addr, portID uint64) uint64 {
	return policy.HashFlow(header.Service.Protocol, netip.AddrPortFrom(source, header.OpenerService.Port),
		netip.AddrPortFrom(destination, header.Service.Port)) ^ portID
}

// makeFlowRecord returns a record without directions.
func makeFlowRecord(now time.Time, hash, generation uint64) flowRecord {
	return flowRecord(hash)&fingerprintMask | flowRecord(generation<<generationShift)&generationMask | flowRecord(now.Unix())&secondMask
}

// markUnknownOpener records a packet from the outside that has its verdict in header. It sets geneve.UnknownOpener if the flow has
// started at an earlier binding of the port, and may have been opened in a direction that the rules now deny. It returns the
// token that asks the host for a geneve.ControlOpenerReport, or 0.
func (h *inboundHistory) markUnknownOpener(now time.Time, header *geneve.Header, r *request) (token uint32) {
	protocol := header.Service.Protocol
	if !hasFlowRecord(header) {
		return 0
	}
	hash := hashFlowOfPort(header, r.sourceAddress, r.destinationAddress, header.Destination.PortID)
	current := makeFlowRecord(now, hash, header.Destination.Generation)
	if header.Flags&geneve.FlagDecided != 0 {
		current |= outsideMayOpen
	}
	if header.Flags&geneve.FlagOpeningDenied == 0 {
		current |= portMayOpen
	}
	slots := h.getSlots()
	index, previous := findRecord(slots, hash, current)
	isContinuous := previous.continuesWith(current, protocol)
	if !isContinuous && !previous.hasReportedOpener(current) {
		slots[index].Store(uint64(current))
		return 0
	}
	merged := previous&^secondMask | current&secondMask
	mayBeRevoked := previous&^current&directionMask != 0
	if mayBeRevoked || !isContinuous || previous&openerReported == 0 {
		merged |= current & directionMask // The other end can replace an opener that is denied, or whose entry has expired.
	}
	if merged != previous {
		slots[index].Store(uint64(merged))
	}
	if mayBeRevoked && (merged^current)&generationMask != 0 {
		header.OpenerPortID = geneve.UnknownOpener
	}
	isUncertain := merged&openerReported == 0 || merged&directionMask == directionMask
	if mayBeRevoked || (merged^previous)&directionMask != 0 || isUncertain && current.isInAnotherPeriod(previous) {
		return merged.makeQueryToken(index)
	}
	return 0
}

func (r flowRecord) makeQueryToken(index uint32) uint32 {
	return index<<queryIndexShift | queryMarker | uint32(r>>32)%queryMarker
}

// recordOpener handles a geneve.ControlOpenerReport. If that is lost, a later packet of the flow repeats the query.
func (h *inboundHistory) recordOpener(now time.Time, report *geneve.Header) {
	if report.Token == 0 {
		h.recordOutsideOpener(now, report.Version, report.Source.Generation, openerReported)
		return
	}
	direction := portMayOpen
	if report.Flags&geneve.FlagReply != 0 {
		direction = outsideMayOpen
	}
	index := report.Token >> queryIndexShift
	slot := &h.getSlots()[index]
	if record := flowRecord(slot.Load()); record&direction != 0 && record.makeQueryToken(index) == report.Token {
		slot.CompareAndSwap(uint64(record), uint64(record&^directionMask|direction|openerReported))
	}
}

// isReplyToSilentOpener reports whether an outbound packet keeps a flow alive on which no uplink may get a packet to ask with.
func isReplyToSilentOpener(header *geneve.Header) bool {
	return header.Flags&(geneve.FlagReply|geneve.FlagOpenerActive|geneve.FlagForwarded) == geneve.FlagReply &&
		header.Service.Protocol != packet.ProtocolTCP && hasFlowRecord(header)
}

// reportSilentOpener reports the opener of such a packet to every uplink, once in openerQuerySeconds. A router may select any of them.
func (f *Forwarder) reportSilentOpener(now time.Time, header *geneve.Header, source, destination netip.Addr) {
	hash := hashFlowOfPort(header, source, destination, header.Source.PortID)
	if !f.gateway.history.recordOutsideOpener(now, hash, header.Source.Generation, 0) {
		return
	}
	report := geneve.Header{Control: geneve.ControlOpenerReport, TenantID: header.TenantID, Version: hash, Source: header.Source, Flags: geneve.FlagReply}
	f.gateway.history.recordOpener(now, &report)
	for _, peer := range f.gateway.uplinks.listPeers() {
		f.sendControl(new(report), peer, nil)
	}
}

// recordOutsideOpener notes that the host of the port's generation takes the outside for the opener. reportedBit is openerReported or 0.
// It returns true if the flow's last packet was in an earlier period of openerQuerySeconds.
func (h *inboundHistory) recordOutsideOpener(now time.Time, hash, generation uint64, reportedBit flowRecord) bool {
	slots, current := h.getSlots(), makeFlowRecord(now, hash, generation)|outsideMayOpen|reportedBit
	index, previous := findRecord(slots, hash, current)
	isKnown := previous.continuesWith(current, packet.ProtocolUDP) || previous.hasReportedOpener(current)
	merged := current
	// The host of a later generation may only assume the opener, so it removes no direction.
	if isKnown && (reportedBit == 0 || (previous^current)&generationMask != 0) {
		merged = previous&^secondMask | current&^generationMask
	}
	if merged != previous {
		slots[index].Store(uint64(merged))
	}
	return isKnown && current.isInAnotherPeriod(previous)
}

// findRecord returns the slot with the fingerprint of current, or else an empty or the least recently used one, in the bucket of hash.
func findRecord(slots []atomic.Uint64, hash uint64, current flowRecord) (selectedIndex uint32, record flowRecord) {
	firstIndex := uint32(hash%historyBucketCount) * historyBucketSize
	for index := firstIndex; index < firstIndex+historyBucketSize; index++ {
		candidate := flowRecord(slots[index].Load())
		if candidate == 0 || (candidate^current)&fingerprintMask == 0 {
			return index, candidate
		}
		if index == firstIndex || candidate.getIdleSeconds(current) > record.getIdleSeconds(current) {
			selectedIndex, record = index, candidate
		}
	}
	return selectedIndex, record
}

// getIdleSeconds is negative if another Forwarder has stored a later time than that of current.
func (r flowRecord) getIdleSeconds(current flowRecord) int32 {
	const unusedBitCount = 11
	return int32(current-r) << unusedBitCount >> unusedBitCount
}

func (r flowRecord) isInAnotherPeriod(other flowRecord) bool {
	return (r^other)&secondMask >= openerQuerySeconds
}

func (r flowRecord) hasReportedOpener(current flowRecord) bool {
	return r&openerReported != 0 && (r^current)&fingerprintMask == 0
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
