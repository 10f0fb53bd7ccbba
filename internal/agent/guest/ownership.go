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
)

// ownership is the state of the claims to one address.
type ownership struct {
	// mac is zero until a station has used the address.
	mac MAC
	// probedAt is the time of the probe that the owner has yet to answer, or zero.
	probedAt time.Time
	// confirmedAt is when the owner last answered a probe, or zero.
	confirmedAt time.Time
}

type claimResult uint8

const (
	claimGranted claimResult = iota
	claimRefused
	// claimPending is decided after ProbeTimeout at the latest.
	claimPending
)

// recordOwner records that mac, which is the owner or the first user of the address, has sent a frame from it.
func (o *ownership) recordOwner(mac MAC) {
	o.mac = mac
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
	case owner.probedAt.IsZero():
		owner.probedAt = time.Now()
		batch.Probes = append(batch.Probes, t.buildQuery(entry.address, owner.mac))
	case time.Since(owner.probedAt) < ProbeTimeout:
	case entry.mac != owner.mac && entry.mac != claimant:
		*owner = ownership{mac: entry.mac} // An earlier claimant has been receiving the address's packets, and precedes this one.
		return t.decideClaim(entry, claimant, batch)
	default:
		*owner = ownership{mac: claimant}
		entry.mac = claimant
		return claimGranted
	}
	return claimPending
}

// acceptSender reports whether the packets for the address of entry now go to mac, which has sent a frame from it.
// An address that changes its MAC has usually moved, so the claimant gets them while the owner is being probed.
func (t *NeighborTable) acceptSender(entry *neighbor, mac MAC, batch *Batch) bool {
	if entry.owner.mac == mac || entry.owner.mac == (MAC{}) {
		entry.owner.recordOwner(mac)
		return true
	}
	result := t.decideClaim(entry, mac, batch)
	return result == claimGranted || result == claimPending && time.Since(entry.owner.confirmedAt) >= conflictLifetime
}

// claimLease decides whether the DHCP client at mac may lease address. It may add a probe to batch.
func (t *NeighborTable) claimLease(address netip.Addr, mac MAC, batch *Batch) claimResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.findNeighbor(address)
	switch {
	case entry == nil: // The port is changing.
		return claimPending
	case entry.owner.mac == mac:
		return claimGranted
	case entry.owner.mac == (MAC{}) && t.firstMAC == mac:
		// This is a normal boot, which must not wait. If a station has the address and has been silent so far, its
		// answer refuses the client's next message.
		batch.Probes = append(batch.Probes, t.buildQuery(address, MAC{}))
		return claimGranted
	}
	return t.decideClaim(entry, mac, batch)
}

// transferAddress makes mac the owner of address at once. A station announces an address to take it over from one that
// may still have it, as in a failover.
func (t *NeighborTable) transferAddress(address netip.Addr, mac MAC) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, mac := t.findNeighbor(address), t.translateMAC(mac); entry != nil && entry.owner.mac != mac {
		entry.owner = ownership{mac: mac}
	}
}
