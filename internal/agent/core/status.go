package core

import (
	"cmp"
	"slices"
)

// DirectRuleCount returns the number of direct rules.
func (m *Machine) DirectRuleCount() int { return m.ruleCount }

// Status returns a copy of the host's tables and counters, with tenants and ports in the order of their IDs.
func (m *Machine) Status() Status {
	status := Status{Synchronized: m.isSynchronized}
	for _, entry := range m.tenants.Entries() {
		status.Tenants = append(status.Tenants, TenantStatus{entry.Key, entry.Value.sliceVersion, entry.Value.version.applied})
	}
	var totals counters
	totals.add(&m.counters)
	for _, entry := range m.ports.Entries() {
		p := entry.Value
		totals.add(&p.counters)
		portStatus := PortStatus{Port: *p.Port, Attached: p.isAttached, Counters: p.counters.toMap()}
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
	status.Counters = totals.toMap()
	for index, candidate := range m.gateways.pool {
		status.Gateways = append(status.Gateways, GatewayStatus{candidate.address, candidate.state == gatewayFailed, slices.Contains(m.gateways.active, index)})
	}
	slices.SortFunc(status.Tenants, func(a, b TenantStatus) int { return cmp.Compare(a.TenantID, b.TenantID) })
	slices.SortFunc(status.Ports, func(a, b PortStatus) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(status.DirectRules, func(a, b DirectRuleStatus) int {
		return cmp.Or(cmp.Compare(a.PortID, b.PortID), a.Local.Compare(b.Local), a.Remote.Compare(b.Remote))
	})
	return status
}
