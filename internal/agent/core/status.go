package core

import (
	"cmp"
	"net/netip"
	"slices"
)

// Status is a copy of a host's tables and counters.
type Status struct {
	// Synchronized is false from a start until a frontend has sent a linearizable slice.
	Synchronized  bool
	UnderlayFault string
	Tenants       []TenantStatus
	Ports         []PortStatus
	DirectRules   []DirectRuleStatus
	Gateways      []GatewayStatus
	// Counters holds the host-wide counters, including those of removed ports.
	Counters *Counters
}

// TenantStatus holds the two versions of a tenant that has a port on the host.
type TenantStatus struct {
	TenantID       uint64
	SliceVersion   uint64
	AppliedVersion uint64
}

// PortStatus is a port with its attachment state and its counters.
type PortStatus struct {
	Port
	Attached        bool
	ConnectionCount int
	Counters        *Counters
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

// SumCounters returns the host-wide counters, including those of removed ports.
func (m *Machine) SumCounters() *Counters {
	totals := new(Counters)
	totals.Add(&m.counters)
	for _, entry := range m.ports.Entries() {
		totals.Add(&entry.Value.counters)
	}
	return totals
}

// DirectRuleCount returns the number of direct rules.
func (m *Machine) DirectRuleCount() int { return m.offloader.ruleCount }

// Status returns a copy of the host's tables and counters, with tenants and ports in the order of their IDs.
func (m *Machine) Status() Status {
	status := Status{UnderlayFault: m.GetUnderlayFault(), Synchronized: m.isSynchronized}
	for _, entry := range m.tenants.Entries() {
		status.Tenants = append(status.Tenants, TenantStatus{entry.Key, entry.Value.sliceVersion, entry.Value.version.applied})
	}
	for _, entry := range m.ports.Entries() {
		p := entry.Value
		portStatus := PortStatus{Port: p.copyExportedFields(), Attached: p.isAttached, Counters: new(Counters)}
		portStatus.Counters.Add(&p.counters)
		if p.connections != nil {
			portStatus.ConnectionCount = p.connections.Len()
		}
		status.Ports = append(status.Ports, portStatus)
		for rule := range p.rules.all() {
			status.DirectRules = append(status.DirectRules, DirectRuleStatus{
				TenantID: p.TenantID, PortID: p.ID, PeerPortID: rule.peer.PortID,
				Local: rule.key.local, Remote: rule.key.remote, Peer: rule.peerAddress,
				Outbound: rule.outbound != nil, Inbound: rule.inbound != nil,
				Confirmed: rule.isConfirmed, BytesPerSecond: rule.bytesPerSecond,
			})
		}
	}
	status.Counters = m.SumCounters()
	for index, candidate := range m.selector.gateways.pool {
		status.Gateways = append(status.Gateways, GatewayStatus{
			Address: candidate.address, Failed: candidate.state == gatewayFailed,
			InUse: slices.Contains(m.selector.gateways.active, index),
		})
	}
	slices.SortFunc(status.Tenants, func(a, b TenantStatus) int { return cmp.Compare(a.TenantID, b.TenantID) })
	slices.SortFunc(status.Ports, func(a, b PortStatus) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(status.DirectRules, func(a, b DirectRuleStatus) int {
		return cmp.Or(cmp.Compare(a.PortID, b.PortID), a.Local.Compare(b.Local), a.Remote.Compare(b.Remote), cmp.Compare(a.PeerPortID, b.PeerPortID))
	})
	return status
}
