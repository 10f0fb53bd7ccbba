package core

import (
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	// A host returns at most maxReturnsPerWindow packets of one tenant to the gateways in each returnWindow.
	returnWindow        = 100 * time.Millisecond
	maxReturnsPerWindow = 32768
	// returnLifetime is how long a returned packet may take to come back. It exceeds a gateway's hold timeout.
	returnLifetime = 3 * time.Second
	// maxPendingReturns bounds the record of returned packets. A packet without a record is only checked again.
	maxPendingReturns = 65536
)

// pendingReturn is a packet that the host has returned to a gateway.
type pendingReturn struct {
	tenantID  uint64
	version   uint64
	expiresAt Time
}

// returnTracker limits the packets that a host returns to the gateways, and recognizes each of them once.
type returnTracker struct {
	windowEnd      Time
	countsByTenant densemap.Map[uint64, int]

	// pending is in the order of its tokens, which start at firstToken.
	pending    []pendingReturn
	firstToken uint32
}

// takeQuota counts one packet, or returns false if its tenant has reached the limit.
func (r *returnTracker) takeQuota(now Time, tenantID uint64) bool {
	if now >= r.windowEnd {
		r.windowEnd = now + returnWindow
		r.countsByTenant.DeleteFunc(func(uint64, *int) bool { return true })
	}
	count := r.countsByTenant.Get(tenantID) + 1
	if count > maxReturnsPerWindow {
		return false
	}
	r.countsByTenant.Set(tenantID, count)
	return true
}

// admit gives header a token, or returns false if its tenant has reached the limit.
func (r *returnTracker) admit(now Time, header *geneve.Header) bool {
	if !r.takeQuota(now, header.TenantID) {
		return false
	}
	r.removeExpired(now)
	if r.firstToken == 0 {
		r.firstToken = uint32(now.Microseconds()) // A restarted host repeats no recent token.
	}
	header.Token = r.firstToken + uint32(len(r.pending))
	r.pending = append(r.pending, pendingReturn{header.TenantID, header.Version, now + returnLifetime})
	return true
}

// consumeReturnToken reports whether a gateway decided header after the host returned it. It is true at most once for each return,
// so a replayed copy is judged by its version like any other packet.
func (r *returnTracker) consumeReturnToken(now Time, header *geneve.Header) bool {
	index := header.Token - r.firstToken
	if header.Flags&geneve.FlagReturned == 0 || index >= uint32(len(r.pending)) {
		return false
	}
	returned := &r.pending[index]
	if returned.expiresAt <= now || returned.tenantID != header.TenantID || returned.version > header.Version {
		return false
	}
	returned.expiresAt = 0
	return true
}

func (r *returnTracker) removeExpired(now Time) {
	for len(r.pending) >= maxPendingReturns || len(r.pending) > 0 && r.pending[0].expiresAt <= now {
		r.pending = r.pending[1:]
		r.firstToken++
	}
	if len(r.pending) == 0 {
		r.pending = nil
	}
}
