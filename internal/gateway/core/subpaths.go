package core

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	subpathTableBits = 15
	// subpathTimeoutMilliseconds is how long a host may take to confirm a subpath.
	subpathTimeoutMilliseconds = 100
	// unansweredTimeoutCount consecutive timeouts suggest that no subpath reaches the host.
	unansweredTimeoutCount = 2
)

// subpathTable selects the outer source port of the packets to each host. A packet keeps the subpath index that its
// source host chose for its flow. Whenever the source host checks its part of the path, the gateway checks the rest,
// and after a timeout uses the next index instead. A false timeout costs only that change of port.
//
// The table is a cache of fixed size, with entries only for unanswered checks and replaced indexes. It is safe for
// concurrent use.
type subpathTable [1 << subpathTableBits]atomic.Uint64

// subpathEntry is the state of one pair of a host and a requested index.
type subpathEntry struct {
	// tag identifies the pair. It has 24 bits.
	tag   uint32
	index uint8
	// timeoutCount counts the consecutive timeouts, up to unansweredTimeoutCount.
	timeoutCount uint8
	// token is that of the unanswered check, or 0. It holds the time in milliseconds above the requested index.
	token uint32
}

func (e subpathEntry) encode() uint64 {
	return uint64(e.tag)<<40 | uint64(e.timeoutCount)<<36 | uint64(e.index)<<32 | uint64(e.token)
}

func hashSubpath(host netip.AddrPort, requestedIndex uint8) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	ip := host.Addr().As16()
	hash := (binary.BigEndian.Uint64(ip[:]) ^ uint64(host.Port())<<8 ^ uint64(requestedIndex)) * multiplier
	return (hash ^ hash>>32 ^ binary.BigEndian.Uint64(ip[8:])) * multiplier
}

// findEntry returns the slot of a pair, and its entry.
func (t *subpathTable) findEntry(host netip.AddrPort, requestedIndex uint8) (*atomic.Uint64, subpathEntry) {
	hash := hashSubpath(host, requestedIndex)
	slot := &t[hash>>(64-subpathTableBits)]
	tag := uint32(hash>>24)&(1<<24-1) | 1
	if stored := slot.Load(); uint32(stored>>40) == tag {
		return slot, subpathEntry{
			tag: tag, timeoutCount: uint8(stored>>36) & 0xf, index: uint8(stored>>32) & 0xf, token: uint32(stored),
		}
	}
	return slot, subpathEntry{tag: tag, index: requestedIndex}
}

// selectSubpath replaces the sender's subpath and request for confirmation in header with those for the hop to host.
// It returns true if host has left the latest checks unanswered.
func (t *subpathTable) selectSubpath(now time.Time, header *geneve.Header, host netip.AddrPort) (isUnanswered bool) {
	isCheckDue := header.Flags&geneve.FlagConfirm != 0
	header.Flags &^= geneve.FlagConfirm
	header.GatewayToken = 0
	if header.Flags&geneve.FlagReturned == 0 {
		header.Token = 0
	}
	if header.ReplyPort == 0 { // The sender does not spread its flows.
		return false
	}
	slot, entry := t.findEntry(host, header.SubpathIndex)
	token := uint32(now.UnixMilli())*geneve.SubpathCount + uint32(header.SubpathIndex)
	age := int32(token-entry.token) / geneve.SubpathCount // The clock of tokens wraps around.
	isTimedOut := entry.token != 0 && max(age, -age) >= subpathTimeoutMilliseconds
	if isTimedOut || isCheckDue && entry.token == 0 {
		if isTimedOut {
			entry.index = (entry.index + 1) % geneve.SubpathCount
			entry.timeoutCount = min(entry.timeoutCount+1, unansweredTimeoutCount)
		}
		entry.token = token
		slot.Store(entry.encode())
		header.Flags |= geneve.FlagConfirm
		header.GatewayToken = uint16(token)
	}
	header.SubpathIndex = entry.index
	return entry.timeoutCount == unansweredTimeoutCount
}

// recordAnswer ends the check with token.
func (t *subpathTable) recordAnswer(host netip.AddrPort, token uint16) {
	requestedIndex := uint8(token % geneve.SubpathCount)
	slot, entry := t.findEntry(host, requestedIndex)
	switch {
	case uint16(entry.token) != token:
	case entry.index == requestedIndex:
		slot.CompareAndSwap(entry.encode(), 0)
	default:
		slot.CompareAndSwap(entry.encode(), subpathEntry{tag: entry.tag, index: entry.index}.encode())
	}
}
