package model

import (
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/ruleset"
)

// Limits of one port.
const (
	MaxAddressesPerPort = 8
	MaxTagsPerPort      = input.MaxTagsPerPort
)

const inlineTagCount = 4

// TagID identifies a tag within a tenant while a port or rule uses the tag.
type TagID = ruleset.TagID

// portRecord is 80 bytes without pointers. It holds one address of each family
// and inlineTagCount tags; a port with more, or with a rate limit, also has a portOverflow.
type portRecord struct {
	id, tenantID, hostID uint64
	generation           uint32
	overflowSlot         uint32
	ipv4                 [4]byte
	tags                 [inlineTagCount]TagID
	ipv4Count, ipv6Count uint8
	tagCount             uint8
	ipForwarding         bool
	ipv6                 [16]byte
	mac                  [6]byte
	isDraining           bool
	boundVersion         uint64
}

// portOverflow holds all addresses, in 16-byte form, all tags and the rate limits of a port.
type portOverflow struct {
	addresses [MaxAddressesPerPort][16]byte
	tags      [MaxTagsPerPort]TagID
	limits    RateLimits
}

// RateLimits bound what a port sends. A value of 0 is no limit.
type RateLimits struct {
	BitsPerSecond, PacketsPerSecond uint64
}

// Port is a read-only view of a port. A Port from a Shard or Tenant is valid
// until the next change to the shard. Only Exists may be called on the zero value.
type Port struct {
	record   *portRecord
	overflow *portOverflow
}

// Exists reports whether p refers to a port.
func (p Port) Exists() bool { return p.record != nil }

// ID returns the port's ID.
func (p Port) ID() uint64 { return p.record.id }

// TenantID returns the ID of the port's tenant.
func (p Port) TenantID() uint64 { return p.record.tenantID }

// HostID returns the ID of the host that the port is bound to, or 0.
func (p Port) HostID() uint64 { return p.record.hostID }

// Generation returns the binding's generation, which increases with each change of host.
func (p Port) Generation() uint32 { return p.record.generation }

// BoundVersion returns the tenant version that last changed the port's host.
func (p Port) BoundVersion() uint64 { return p.record.boundVersion }

// MAC returns the port's Ethernet address.
func (p Port) MAC() [6]byte { return p.record.mac }

// IPForwarding reports whether the port may send from addresses that it does not own.
func (p Port) IPForwarding() bool { return p.record.ipForwarding }

// IsDraining reports whether load balancers send the port no new connections.
func (p Port) IsDraining() bool { return p.record.isDraining }

// RateLimits returns the limits that the port's host enforces.
func (p Port) RateLimits() RateLimits {
	if p.overflow == nil {
		return RateLimits{}
	}
	return p.overflow.limits
}

// Tags returns the port's tags. The caller must not modify the slice.
func (p Port) Tags() []TagID {
	if p.overflow != nil {
		return p.overflow.tags[:p.record.tagCount]
	}
	return p.record.tags[:p.record.tagCount]
}

// AppendAddresses appends the port's IPv4 addresses, then its IPv6 addresses.
func (p Port) AppendAddresses(addresses []netip.Addr) []netip.Addr {
	for i := range p.addressCount() {
		addresses = append(addresses, p.address(i))
	}
	return addresses
}

// HasAddress reports whether the port owns address.
func (p Port) HasAddress(address netip.Addr) bool {
	for i := range p.addressCount() {
		if p.address(i) == address {
			return true
		}
	}
	return false
}

// FindFirstAddress returns the port's first address of the family of peer.
func (p Port) FindFirstAddress(peer netip.Addr) (netip.Addr, bool) {
	if peer.Is4() {
		return netip.AddrFrom4(p.record.ipv4), p.record.ipv4Count > 0
	}
	return netip.AddrFrom16(p.record.ipv6), p.record.ipv6Count > 0
}

func (p Port) addressCount() int { return int(p.record.ipv4Count + p.record.ipv6Count) }

func (p Port) address(index int) netip.Addr {
	switch {
	case p.overflow != nil:
		return netip.AddrFrom16(p.overflow.addresses[index]).Unmap()
	case index < int(p.record.ipv4Count):
		return netip.AddrFrom4(p.record.ipv4)
	default:
		return netip.AddrFrom16(p.record.ipv6)
	}
}

// Clone returns a copy that stays valid after changes to the shard.
func (p Port) Clone() Port {
	var clone Port
	if p.record != nil {
		clone.record = new(*p.record)
	}
	if p.overflow != nil {
		clone.overflow = new(*p.overflow)
	}
	return clone
}

// Encode returns the message that recreates the port.
func (p Port) Encode() *statev1.Port {
	message := &statev1.Port{}
	p.encodeInto(message)
	return message
}

// encodeInto overwrites message, except TenantId, and reuses its slices.
func (p Port) encodeInto(message *statev1.Port) {
	record := p.record
	message.Id = record.id
	message.HostId = record.hostID
	message.Generation = record.generation
	message.BoundVersion = record.boundVersion
	message.IpForwarding = record.ipForwarding
	message.Draining = record.isDraining
	message.MaxBitsPerSecond = p.RateLimits().BitsPerSecond
	message.MaxPacketsPerSecond = p.RateLimits().PacketsPerSecond
	message.Mac = append(message.Mac[:0], record.mac[:]...)
	var buffer [MaxAddressesPerPort]netip.Addr
	SetPortAddresses(message, p.AppendAddresses(buffer[:0]))
	message.TagIds = message.TagIds[:0]
	for _, tag := range p.Tags() {
		message.TagIds = append(message.TagIds, uint32(tag))
	}
}

// SetPortAddresses replaces the addresses in message.
func SetPortAddresses(message *statev1.Port, addresses []netip.Addr) {
	message.Ipv4Addresses = message.Ipv4Addresses[:0]
	message.Ipv6Addresses = message.Ipv6Addresses[:0]
	for _, address := range addresses {
		if octets := address.As16(); address.Is4() {
			message.Ipv4Addresses = append(message.Ipv4Addresses, octets[12:]...)
		} else {
			message.Ipv6Addresses = append(message.Ipv6Addresses, octets[:]...)
		}
	}
}

// decodePort fills record and overflow, and reports whether the port needs overflow.
func decodePort(tenantID uint64, message *statev1.Port, record *portRecord, overflow *portOverflow) (bool, error) {
	ipv4 := message.Ipv4Addresses
	ipv6 := message.Ipv6Addresses
	ipv4Count := len(ipv4) / 4
	ipv6Count := len(ipv6) / 16
	if message.Id == 0 || len(ipv4)%4 != 0 || len(ipv6)%16 != 0 ||
		ipv4Count+ipv6Count > MaxAddressesPerPort || len(message.TagIds) > MaxTagsPerPort {
		return false, fmt.Errorf("port %d is malformed: %d IPv4 bytes, %d IPv6 bytes, %d tags",
			message.Id, len(ipv4), len(ipv6), len(message.TagIds))
	}
	if len(message.DnsLabel) > maxLabelLength {
		return false, fmt.Errorf("port %d is malformed: its label has %d bytes", message.Id, len(message.DnsLabel))
	}
	*record = portRecord{
		id:           message.Id,
		tenantID:     tenantID,
		hostID:       message.HostId,
		generation:   message.Generation,
		boundVersion: message.BoundVersion,
		ipForwarding: message.IpForwarding,
		isDraining:   message.Draining,
		ipv4Count:    uint8(ipv4Count),
		ipv6Count:    uint8(ipv6Count),
		tagCount:     uint8(len(message.TagIds)),
	}
	copy(record.mac[:], message.Mac)
	copy(record.ipv4[:], ipv4)
	copy(record.ipv6[:], ipv6)
	for i, tag := range message.TagIds {
		overflow.tags[i] = TagID(tag)
	}
	copy(record.tags[:], overflow.tags[:])
	overflow.limits = RateLimits{BitsPerSecond: message.MaxBitsPerSecond, PacketsPerSecond: message.MaxPacketsPerSecond}
	if ipv4Count <= 1 && ipv6Count <= 1 && len(message.TagIds) <= inlineTagCount && overflow.limits == (RateLimits{}) {
		return false, nil
	}
	for i := range ipv4Count {
		overflow.addresses[i] = netip.AddrFrom4([4]byte(ipv4[4*i:])).As16()
	}
	for i := range ipv6Count {
		overflow.addresses[ipv4Count+i] = [16]byte(ipv6[16*i:])
	}
	return true, nil
}

// PortDelta describes one mutation of a port. Before does not exist for a
// creation, nor After for a deletion. Both stay valid after later changes.
type PortDelta struct {
	ID            uint64
	Before, After Port
}

func (d PortDelta) existenceChanged() bool { return !d.Before.Exists() || !d.After.Exists() }

// BindingChanged reports whether the port was created, deleted, bound, moved or unbound.
func (d PortDelta) BindingChanged() bool {
	return d.existenceChanged() || d.Before.Generation() != d.After.Generation()
}

// AddressesChanged reports whether the port was created or deleted, or its addresses differ.
func (d PortDelta) AddressesChanged() bool {
	var before, after [MaxAddressesPerPort]netip.Addr
	return d.existenceChanged() || !slices.Equal(d.Before.AppendAddresses(before[:0]),
		d.After.AppendAddresses(after[:0]))
}
