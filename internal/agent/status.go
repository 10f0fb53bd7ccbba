package agent

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/geneve"
)

// Values of agentv1.Port.State.
const (
	stateAttached = "attached"
	stateDetached = "detached"
	stateInactive = "inactive"
)

// GetStatus implements AgentService.
func (a *hostAgent) GetStatus(context.Context, *agentv1.GetStatusRequest) (*agentv1.Status, error) {
	status := a.buildStatus()
	status.CaCertificate = string(a.trust.EncodePEM())
	return status, nil
}

func (a *hostAgent) buildStatus() *agentv1.Status {
	host := a.table.host
	tables := host.Status()
	session := host.GetSessionStatus()
	status := &agentv1.Status{
		HostId: host.ID(), UnderlayAddress: host.UnderlayAddress().String(), Frontend: session.Frontend,
		Synchronized:         tables.Synchronized && session.Err == nil && !session.IsUnresponsive,
		FrontendUnresponsive: session.IsUnresponsive, UnderlayFault: tables.UnderlayFault, Counters: convertCounters(tables.Counters),
	}
	if session.Err != nil {
		status.SessionError = session.Err.Error()
	}
	for _, tenant := range tables.Tenants {
		status.Tenants = append(status.Tenants, &agentv1.Tenant{
			TenantId:       tenant.TenantID,
			SliceVersion:   tenant.SliceVersion,
			AppliedVersion: tenant.AppliedVersion,
		})
	}
	boundPorts := map[uint64]core.PortStatus{}
	for _, port := range tables.Ports {
		boundPorts[port.ID] = port
	}
	for _, portID := range a.table.listPortIDs() {
		port := a.table.describePort(portID)
		port.ConnectionCount = uint32(boundPorts[portID].ConnectionCount)
		port.Counters = convertCounters(boundPorts[portID].Counters)
		status.Ports = append(status.Ports, port)
	}
	for _, rule := range tables.DirectRules {
		status.DirectRules = append(status.DirectRules, &agentv1.DirectRule{
			PortId:         rule.PortID,
			LocalPrefix:    rule.Local.String(),
			RemotePrefix:   rule.Remote.String(),
			PeerPortId:     rule.PeerPortID,
			PeerAddress:    rule.Peer.String(),
			Outbound:       rule.Outbound,
			Inbound:        rule.Inbound,
			Confirmed:      rule.Confirmed,
			BytesPerSecond: rule.BytesPerSecond,
		})
	}
	for _, gateway := range tables.Gateways {
		status.Gateways = append(status.Gateways, &agentv1.Gateway{
			Address: gateway.Address.String(), InUse: gateway.InUse, Failed: gateway.Failed,
		})
	}
	return status
}

// convertCounters accepts nil.
func convertCounters(counted *core.Counters) (counters []*agentv1.Counter) {
	if counted == nil {
		return nil
	}
	byName := counted.IndexByName()
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		counters = append(counters, &agentv1.Counter{Name: name, Value: byName[name]})
	}
	return counters
}

// listPortIDs returns the sorted IDs of the ports that are bound or attached.
func (t *portTable) listPortIDs() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	portIDs := slices.AppendSeq(slices.Collect(maps.Keys(t.ports)), maps.Keys(t.attachments))
	slices.Sort(portIDs)
	return slices.Compact(portIDs)
}

func (t *portTable) describePort(portID uint64) *agentv1.Port {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	description := &agentv1.Port{PortId: portID, State: stateInactive, Mtu: geneve.TenantMTU}
	if port := t.ports[portID]; port != nil {
		description = describeBoundPort(port)
	}
	attached := t.attachments[portID]
	if attached == nil {
		description.State = stateDetached
		return description
	}
	description.Device = attached.device.Name()
	description.Netns = attached.device.Namespace
	description.Interface = attached.device.Interface
	return description
}

func describeBoundPort(port *core.Port) *agentv1.Port {
	description := &agentv1.Port{
		PortId: port.ID, State: stateAttached, TenantId: port.TenantID, Generation: port.Generation,
		Mac: net.HardwareAddr(port.MAC[:]).String(), Mtu: uint32(port.MTU),
	}
	for index, address := range port.Addresses {
		configuration := &agentv1.AddressConfiguration{
			Prefix: netip.PrefixFrom(address, port.Subnets[index].Bits()).String(),
			Router: guest.GetDefaultRouter(port, index).String(),
		}
		servers, searchDomains := port.GetDNSSettings(index)
		for _, server := range servers {
			configuration.DnsServers = append(configuration.DnsServers, server.String())
		}
		if len(searchDomains) > 0 {
			configuration.SearchDomain, configuration.SearchDomains = searchDomains[0], searchDomains
		}
		description.Addresses = append(description.Addresses, address.String())
		description.AddressConfigurations = append(description.AddressConfigurations, configuration)
	}
	return description
}
