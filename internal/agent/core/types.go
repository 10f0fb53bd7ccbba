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

// Port is a port that is bound to the host. Its slices are immutable.
type Port struct {
	ID           uint64       `json:"id"`
	TenantID     uint64       `json:"tenant_id"`
	Generation   uint64       `json:"generation"`
	BoundVersion uint64       `json:"bound_version"` // tenant version that created this binding
	Addresses    []netip.Addr `json:"addresses"`
	// Subnets holds the subnet prefix of each element of Addresses.
	Subnets      []netip.Prefix `json:"subnets"`
	MAC          [6]byte        `json:"mac"`
	IPForwarding bool           `json:"ip_forwarding"`
}

// TenantVersion is a host's applied version of one tenant.
type TenantVersion struct {
	TenantID uint64 `json:"tenant_id"`
	Version  uint64 `json:"version"`
}

// Delivery is one IP packet for a VM.
type Delivery struct {
	Packet []byte
	Path   Path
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
	Synchronized bool               `json:"synchronized"`
	Tenants      []TenantStatus     `json:"tenants"`
	Ports        []PortStatus       `json:"ports"`
	DirectRules  []DirectRuleStatus `json:"direct_rules"`
	Gateways     []GatewayStatus    `json:"gateways"`
	// Counters holds the nonzero host-wide counters by name, including those of removed ports.
	Counters map[string]uint64 `json:"counters"`
}

// TenantStatus holds the two versions of a tenant that has a port on the host.
type TenantStatus struct {
	TenantID       uint64 `json:"tenant_id"`
	SliceVersion   uint64 `json:"slice_version"`
	AppliedVersion uint64 `json:"applied_version"`
}

// PortStatus is a port with its attachment state and its nonzero counters by name.
type PortStatus struct {
	Port
	Attached        bool              `json:"attached"`
	ConnectionCount int               `json:"connection_count"`
	Counters        map[string]uint64 `json:"counters"`
}

// DirectRuleStatus describes one direct rule.
type DirectRuleStatus struct {
	TenantID          uint64         `json:"tenant_id"`
	Outbound          bool           `json:"outbound"`
	SourcePortID      uint64         `json:"source_port_id"`
	DestinationPortID uint64         `json:"destination_port_id"`
	Source            netip.Addr     `json:"source"`
	Destination       netip.Prefix   `json:"destination"`
	Peer              netip.AddrPort `json:"peer"`
	// Confirmed is true while an outbound rule carries traffic.
	Confirmed bool `json:"confirmed"`
}

// GatewayStatus describes one gateway, in the host's preference order.
type GatewayStatus struct {
	Address netip.AddrPort `json:"address"`
	Failed  bool           `json:"failed"`
	InUse   bool           `json:"in_use"`
}

// Time is a monotonic timestamp with an arbitrary origin. It must be positive.
type Time = time.Duration
