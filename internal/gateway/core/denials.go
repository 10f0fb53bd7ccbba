package core

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// denialLimitBytes bounds the denialQueue of one Forwarder. One quota key can use at most half.
	denialLimitBytes = 8 << 20
	// denialBatchSize packets are decided again in one Poll, so that a full queue does not delay other packets.
	denialBatchSize    = 256
	denialPollInterval = 10 * time.Millisecond
	// Packets for addresses without a tenant share the quota keys below unownedKeyCount, which are no tenant IDs.
	unownedKeyCount = 256
)

// denialQueue keeps the packets from the outside that the state denies, until the state is known to have every change that
// was committed before they arrived. They are then decided a last time. So are the segments that no known backend takes.
//
// Such a packet has no version that could show that the gateway is behind. The age of the state cannot show it either,
// because a short stall looks like the gap between two heartbeats. So every denied packet waits, and no permitted one does.
//
// A packet keeps the tenant in its header. If its address had no tenant in the state, it can go only to a reservation that
// preceded its arrival. That compares the clocks of two machines, so LimitAcknowledgedVersion also keeps an address from being
// reused while a packet from before its release is queued.
type denialQueue struct {
	queue  packetQueue
	memory queueMemory
	// byteCounts has the size of the queued packets of each quota key.
	byteCounts map[uint64]int
	// isReleasing is true while packets get their last decision.
	isReleasing bool
	// registryVersion is that of the state at the start of the batch.
	registryVersion uint64
	// oldestVersion is the registryVersion of the oldest packet that awaits its last decision, or 0.
	oldestVersion atomic.Uint64
}

// LimitAcknowledgedVersion returns the highest registry version, up to version, that the uplink may acknowledge. The caller has
// read version from the state before. It is safe for concurrent use.
func (f *Forwarder) LimitAcknowledgedVersion(version uint64) uint64 {
	if oldestVersion := f.denials.oldestVersion.Load(); oldestVersion != 0 {
		return min(version, oldestVersion)
	}
	return version
}

// isDeniedByState reports whether a later state could permit a packet that v drops.
func (v *verdict) isDeniedByState() bool {
	return !v.isStateTooOld && v.dropReason != packet.DropNotReady && v.dropReason != packet.DropInternalError
}

// computeUnownedKey returns the quota key of an address without a tenant. All addresses of an IPv6 /64 have the same one.
func computeUnownedKey(address netip.Addr) uint64 {
	content := address.As16()
	if address.Is6() {
		clear(content[8:])
	}
	return xxhash.Sum64(content[:]) % unownedKeyCount
}

// deferDenial queues a copy of datagram, a denied packet from the outside. quotaKey is its tenant ID, or a result of
// computeUnownedKey. If it returns false, the caller drops the packet.
func (f *Forwarder) deferDenial(now time.Time, quotaKey uint64, sender netip.AddrPort, datagram []byte) bool {
	d, config := &f.denials, &f.gateway.config
	if config.ReadStaleness == nil || d.isReleasing || d.byteCounts[quotaKey] >= denialLimitBytes-d.memory.byteCount {
		return false
	}
	if config.ReadClock != nil {
		now = config.ReadClock() // A stall may separate the caller's reading of the clock from the packet's arrival.
	}
	queued := d.memory.push(&d.queue, sender, datagram)
	queued.quotaKey, queued.version, queued.expiresAt = quotaKey, d.registryVersion, now.Add(HoldTimeout)
	if d.queue.packetCount == 1 {
		d.oldestVersion.Store(queued.version)
	}
	d.byteCounts[quotaKey] += len(datagram) + queuedPacketBytes
	return true
}

// deferReset returns true if it has queued or dropped the segment of current, because the state may lack its backend.
func (f *Forwarder) deferReset(now time.Time, current *job) bool {
	readStaleness, tenantID := f.gateway.config.ReadStaleness, current.header.TenantID
	switch {
	case readStaleness == nil, f.denials.isReleasing && readStaleness() < HoldTimeout:
		return false
	case f.denials.isReleasing:
		f.drops.add(tenantID, packet.DropHoldTimeout)
	case !f.deferDenial(now, tenantID, current.sender, current.datagram):
		f.drops.add(tenantID, packet.DropHoldOverflow)
	}
	return true
}

func (d *denialQueue) popPacket() *queuedPacket {
	queued := d.memory.pop(&d.queue)
	if d.byteCounts[queued.quotaKey] -= len(queued.data) + queuedPacketBytes; d.byteCounts[queued.quotaKey] == 0 {
		delete(d.byteCounts, queued.quotaKey)
	}
	return queued
}

// pollDenials decides one batch of the packets for which the state is current, or that have waited for HoldTimeout. It returns
// when it is next due, or the zero time.
func (f *Forwarder) pollDenials(now time.Time) time.Time {
	d := &f.denials
	if d.queue.packetCount == 0 {
		return time.Time{}
	}
	// A packet that expires before releasedUntil has arrived before the state was last current, or has timed out.
	releasedUntil := now.Add(max(HoldTimeout-f.gateway.config.ReadStaleness(), 0))
	var buffer [denialBatchSize]*queuedPacket
	packets := buffer[:0]
	for len(packets) < denialBatchSize && d.queue.packetCount > 0 && d.queue.getHead().expiresAt.Before(releasedUntil) {
		packets = append(packets, d.popPacket())
	}
	if len(packets) > 0 {
		f.releaseDenials(now, packets)
		var oldestVersion uint64
		if head := d.queue.getHead(); head != nil {
			oldestVersion = head.version
		}
		d.oldestVersion.Store(oldestVersion)
	}
	if len(packets) == denialBatchSize {
		return now
	}
	return now.Add(denialPollInterval)
}

// getMinArrivalUnixNs returns the time from which deferred packets may go to the tenant of reservation. No packet outlasts a
// longer quarantine than the hold, so the clocks, of which this gateway's may be behind, are then not compared.
func getMinArrivalUnixNs(registry *model.Registry, reservation *external.Reservation) int64 {
	if pool, _ := external.GetPools(registry.GenericTables()).Get(reservation.PoolID); pool.Quarantine >= HoldTimeout+maxScanDelay {
		return 0
	}
	return reservation.ReserveUnixNs
}

func (f *Forwarder) releaseDenials(now time.Time, packets []*queuedPacket) {
	var owned []*queuedPacket
	var unowned []packet.Datagram
	var arrivalTimes []time.Time
	for _, queued := range packets {
		isOwned := queued.quotaKey >= unownedKeyCount
		switch wasPaused := now.After(queued.expiresAt.Add(maxScanDelay)); {
		case wasPaused && isOwned:
			f.CountExpiredDrops(queued.quotaKey, 1)
		case wasPaused:
			f.CountExpiredDrops(0, 1)
		case isOwned:
			owned = append(owned, queued)
		default:
			unowned = append(unowned, packet.Datagram{Data: queued.data})
			arrivalTimes = append(arrivalTimes, queued.expiresAt.Add(-HoldTimeout))
		}
	}
	f.updateKeys()
	f.denials.isReleasing = true
	f.forwardQueued(now, owned)
	if len(unowned) > 0 {
		identified := slices.DeleteFunc(f.identifyTenants(now, unowned), func(current inboundPacket) bool {
			precedesReservation := arrivalTimes[current.index].UnixNano() < current.minArrivalUnixNs
			if precedesReservation {
				f.drops.add(0, packet.DropNoPublicAddress)
			}
			return precedesReservation
		})
		f.forwardInbound(now, identified, len(unowned), geneve.FlagForwarded)
	}
	f.denials.isReleasing = false
	for _, queued := range packets {
		queued.recycle()
	}
}
