package core

import (
	"bytes"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// holdTimeout is how long a payload waits for its binding, or for the VM of a new binding. A packet is then
	// returned to a gateway, which knows whether the binding is still on this host.
	holdTimeout = time.Second
	// repeatedHoldTimeout applies to a packet that a gateway has sent back after a hold. The host is then behind the
	// gateways, so the packet is held and returned for as long as its hop count permits.
	repeatedHoldTimeout = 4 * time.Second
	// hopsPerReturn counts the host and the gateway.
	hopsPerReturn = 2
	// holdExpiryGranularity limits how often the held payloads are scanned for expiry.
	holdExpiryGranularity = 20 * time.Millisecond
	// maxHeldPayloads is the limit per host. A tenant may hold as many payloads as there are free slots, so one
	// tenant takes at most half, and another always finds a free slot.
	maxHeldPayloads = 16384
)

type heldPayload struct {
	source    netip.AddrPort
	header    geneve.Header
	payload   []byte
	expiresAt Time
	// keepsVerdict is true if a gateway's verdict was current on arrival. Later versions bind only later packets.
	keepsVerdict bool
}

// holdQueue keeps payloads for bindings that the host has not learned yet, in arrival order per tenant.
type holdQueue struct {
	byTenant   densemap.Map[uint64, []heldPayload]
	totalCount int
	expiresAt  Time
}

func (r *receiver) holdPayload(now Time, source netip.AddrPort, header *geneve.Header, payload []byte) {
	queue := r.holds.byTenant.Get(header.TenantID)
	if len(queue) >= maxHeldPayloads-r.holds.totalCount {
		r.dropOnHost(now, header.TenantID, packet.DropHoldOverflow)
		return
	}
	held := heldPayload{source: source, header: *header, payload: bytes.Clone(payload), expiresAt: now + holdTimeout}
	if t := r.tenants.Find(header.TenantID); r.hasCurrentSlice && header.Control == geneve.ControlNone {
		held.keepsVerdict = t == nil || header.Version >= max(t.version.applied, t.minReportedVersion)
	}
	if header.Flags&geneve.FlagHeld != 0 {
		held.expiresAt = now + repeatedHoldTimeout
	}
	r.holds.byTenant.Set(header.TenantID, append(queue, held))
	r.holds.totalCount++
	r.holds.expiresAt = getEarlier(r.holds.expiresAt, held.expiresAt)
	r.counters.events[counterHeld]++
}

// releaseHolds dispatches the held payloads of tenantID again.
func (r *receiver) releaseHolds(now Time, tenantID uint64, output Output) {
	if queue := r.holds.byTenant.Find(tenantID); queue != nil && r.dispatchHolds(now, queue, output) {
		r.holds.byTenant.Delete(tenantID)
	}
}

// expireHolds dispatches the held payloads of every tenant again, and schedules the next expiry.
func (r *receiver) expireHolds(now Time, output Output) {
	r.holds.expiresAt = 0
	r.holds.byTenant.DeleteFunc(func(_ uint64, queue *[]heldPayload) bool {
		if r.dispatchHolds(now, queue, output) {
			return true
		}
		for index := range *queue {
			r.holds.expiresAt = getEarlier(r.holds.expiresAt, max((*queue)[index].expiresAt, now+holdExpiryGranularity))
		}
		return false
	})
}

// dispatchHolds removes the payloads that can be handled now or have expired, and returns true if none is left.
func (r *receiver) dispatchHolds(now Time, queue *[]heldPayload, output Output) bool {
	remaining := (*queue)[:0]
	for index := range *queue {
		held := &(*queue)[index]
		if held.keepsVerdict && r.findDestination(&held.header) != nil {
			held.header.Version = max(held.header.Version, r.tenants.Find(held.header.TenantID).version.applied)
		}
		switch {
		case r.dispatchPayload(now, held.source, &held.header, held.payload, output):
		case held.expiresAt > now:
			remaining = append(remaining, *held)
		case held.header.Control != geneve.ControlNone:
			// A handoff is repeated until it is acknowledged.
		case held.header.HopCount+hopsPerReturn <= geneve.MaxHopCount:
			held.header.Flags |= geneve.FlagHeld
			r.returnPacket(now, &held.header, held.payload, output)
		default:
			r.dropOnHost(now, held.header.TenantID, packet.DropHoldTimeout)
		}
	}
	clear((*queue)[len(remaining):])
	r.holds.totalCount -= len(*queue) - len(remaining)
	*queue = remaining
	return len(remaining) == 0
}
