package core

import (
	"net/netip"
	"time"
)

// Path is the route that a packet or a flow takes between two hosts.
type Path uint8

const (
	// PathGateway is the default path. It includes packets that a destination host returned to a gateway.
	PathGateway Path = iota
	// PathDirect is a host-to-host path under a direct rule.
	PathDirect
	// PathLocal marks a packet that the host generated itself, such as an ICMP "packet too big" error.
	PathLocal
)

// String returns "gateway", "direct" or "local".
func (p Path) String() string { return [...]string{"gateway", "direct", "local"}[p] }

// TenantVersion is a host's applied version of one tenant.
type TenantVersion struct {
	TenantID uint64
	Version  uint64
}

// Delivery is one IP packet for a VM.
type Delivery struct {
	Packet []byte
	Path   Path
	// HasValidChecksum is true if the source host computed the transport checksum.
	HasValidChecksum bool
}

// PathChange records that an outbound flow switched between the gateways and a direct path.
type PathChange struct {
	TenantID          uint64
	SourcePortID      uint64
	DestinationPortID uint64
	Source            netip.Addr
	Destination       netip.Prefix
	Path              Path // the new path
}

// Status is a copy of a host's tables and counters.
type Status struct {
	// Synchronized is false from a start until a frontend has sent a linearizable slice.
	Synchronized bool
	Tenants      []TenantStatus
	Ports        []PortStatus
	DirectRules  []DirectRuleStatus
	Gateways     []GatewayStatus
	// Counters holds the nonzero host-wide counters by name, including those of removed ports.
	Counters map[string]uint64
}

// TenantStatus holds the two versions of a tenant that has a port on the host.
type TenantStatus struct {
	TenantID       uint64
	SliceVersion   uint64
	AppliedVersion uint64
}

// PortStatus is a port with its attachment state and its nonzero counters by name.
type PortStatus struct {
	Port
	Attached        bool
	ConnectionCount int
	Counters        map[string]uint64
}

// DirectRuleStatus describes one direct rule between a local port and a peer port.
type DirectRuleStatus struct {
	TenantID   uint64
	PortID     uint64
	PeerPortID uint64
	Local      netip.Prefix
	Remote     netip.Prefix
	Peer       netip.AddrPort
	// Outbound and Inbound say whether packets of that direction resolve to the other port.
	Outbound bool
	Inbound  bool
	// Confirmed is true while outbound packets use the direct path.
	Confirmed bool
	// BytesPerSecond is the last measured rate of the busier direction.
	BytesPerSecond uint64
}

// GatewayStatus describes one gateway, in the host's preference order.
type GatewayStatus struct {
	Address netip.AddrPort
	Failed  bool
	InUse   bool
}

// Time is a monotonic timestamp with an arbitrary origin. It must be positive.
type Time = time.Duration

// Output receives the effects of a call into a Machine. Its methods must not call the Machine.
type Output interface {
	// Transmit sends datagrams, now or before the caller reuses the memory that it passed in.
	Transmit(transmission Transmission)
	// DeliverPacket passes a packet to the VM of portID. The packet is part of the datagram that the caller passed
	// in, or memory that the Machine does not use again.
	DeliverPacket(portID uint64, delivery Delivery)
	// RecordPathChange announces that an outbound flow changed its path.
	RecordPathChange(change PathChange)
}
