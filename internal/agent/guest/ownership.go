package guest

import (
	"net/netip"
	"time"
)

// A guest can have several stations, such as a VM and its macvlan containers, and two of them can claim one address.
// The first owns it for as long as it answers probes. A station that has merely left, such as a VM before it returned
// with another MAC, answers none. journal/decisions/address-ownership.md has the alternatives.
const (
	// ProbeTimeout is how long the owner of an address has to answer a probe.
	ProbeTimeout = 300 * time.Millisecond
	// An answer refuses other claims without a new probe for confirmationLifetime. It also limits the rate of probes.
	confirmationLifetime = time.Second
	// For conflictLifetime after an answer, the owner keeps receiving the address's packets during further probes.
	conflictLifetime = time.Minute
	// A DHCP client answers no probe until it has configured its address, so the address is reserved for leaseReservation
	// after each reply, and for checkReservation after each of the client's checks for a conflict. These exceed the
	// delays of RFC 5227 before the first check (1 s) and after each one (2 s).
	leaseReservation = 1500 * time.Millisecond
	checkReservation = 2500 * time.Millisecond
)

// ownershipBasis says how well an owner is established.
type ownershipBasis uint8

const (
	// basisAssumed means that the owner, if any, got its lease before a probe could find another station with the address.
	basisAssumed ownershipBasis = iota
	// basisARPReply means that the owner has only answered ARP requests. Linux answers for an address on all interfaces
	// of its network stack, so the address may be configured on an interface with another MAC.
	basisARPReply
	// basisEstablished means that the owner can be replaced only through a probe or an announcement.
	basisEstablished
)

// ownership is the state of the claims to one address.
type ownership struct {
	// mac is zero until a station has used or leased the address.
	mac   MAC
	basis ownershipBasis
	// otherResponder is the last station besides the owner that answered an ARP request under basisARPReply, or zero.
	otherResponder MAC
	// reservedUntil is the time before which a probe without an answer proves nothing.
	reservedUntil time.Time
	// probedAt is the time of the probe that the owner has yet to answer, or zero.
	probedAt time.Time
	// confirmedAt is when the owner last answered a probe, or zero.
	confirmedAt time.Time
}

type claimResult uint8

const (
	claimGranted claimResult = iota
	claimRefused
	// claimPending is to be repeated after ProbeTimeout.
	claimPending
)

// recordOwner records that mac, which is or becomes the owner of the address, has sent a frame from it.
func (o *ownership) recordOwner(mac MAC, basis ownershipBasis) {
	o.mac, o.basis, o.reservedUntil = mac, basis, time.Time{}
	if !o.probedAt.IsZero() {
		o.probedAt = time.Time{}
		o.confirmedAt = time.Now()
	}
}

// decideClaim decides whether claimant, which is not the owner of the address of entry, replaces it. It may add a probe to batch.
func (t *NeighborTable) decideClaim(entry *neighbor, claimant MAC, batch *Batch) claimResult {
	owner := &entry.owner
	switch {
	case time.Since(owner.confirmedAt) < confirmationLifetime:
		return claimRefused
	case time.Since(owner.probedAt) < ProbeTimeout:
	case owner.probedAt.IsZero() || owner.probedAt.Before(owner.reservedUntil):
		owner.probedAt = time.Now()
		batch.Probes = append(batch.Probes, t.buildQuery(entry.address, owner.mac))
	case entry.mac != owner.mac && entry.mac != claimant && entry.mac != MAC{}:
		// An earlier claimant has been receiving the address's packets, and precedes this one.
		*owner = ownership{mac: entry.mac, basis: basisEstablished}
		return t.decideClaim(entry, claimant, batch)
	default:
		*owner = ownership{mac: claimant, basis: basisEstablished}
		entry.mac = claimant
		return claimGranted
	}
	return claimPending
}

// acceptSender reports whether the packets for the address of entry now go to mac, which has sent a frame from it.
// An address that changes its MAC has usually moved, so the claimant gets them while the owner is being probed.
func (t *NeighborTable) acceptSender(entry *neighbor, mac MAC, basis ownershipBasis, batch *Batch) bool {
	owner := &entry.owner
	switch {
	case owner.mac == mac && owner.basis != basisARPReply:
		owner.recordOwner(mac, basisEstablished)
		return true
	case owner.mac == mac || basis > owner.basis:
		owner.recordOwner(mac, basis)
		return true
	case owner.basis == basisARPReply:
		owner.otherResponder = mac
	}
	result := t.decideClaim(entry, mac, batch)
	return result == claimGranted || result == claimPending && time.Since(owner.confirmedAt) >= conflictLifetime
}

// claimLease decides whether the DHCP client at mac may lease address. It may add a probe to batch.
func (t *NeighborTable) claimLease(address netip.Addr, mac MAC, batch *Batch) claimResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.findNeighbor(address)
	if entry == nil { // The port is changing.
		return claimPending
	}
	switch owner := &entry.owner; {
	case owner.mac == mac:
	case owner.mac == (MAC{}) && t.firstMAC == mac:
		// This is a normal boot, which must not wait. If a station has the address and has been silent so far, its
		// answer refuses the client's next message.
		batch.Probes = append(batch.Probes, t.buildQuery(address, MAC{}))
		owner.mac, owner.basis = mac, basisAssumed
	case owner.basis == basisARPReply && owner.otherResponder == mac:
		*owner = ownership{mac: mac, basis: basisEstablished}
		entry.mac = mac
	default:
		if result := t.decideClaim(entry, mac, batch); result != claimGranted {
			return result
		}
	}
	entry.owner.reservedUntil = time.Now().Add(leaseReservation)
	return claimGranted
}

// recordConflictCheck records that mac has asked whether address is free (RFC 5227, RFC 4862). An owner that does so is
// about to configure it.
func (t *NeighborTable) recordConflictCheck(address netip.Addr, mac MAC) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.findNeighbor(address); entry != nil && entry.owner.mac == mac {
		entry.owner.reservedUntil = time.Now().Add(checkReservation)
	}
}

// transferAddress makes mac the owner of address at once. A station announces an address to take it over from one that
// may still have it, as in a failover.
func (t *NeighborTable) transferAddress(address netip.Addr, mac MAC) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, mac := t.findNeighbor(address), t.translateMAC(mac); entry != nil && entry.owner.mac != mac {
		entry.owner = ownership{mac: mac, basis: basisEstablished}
	}
}
