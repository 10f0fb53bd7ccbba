package core

import (
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/netipcodec"
)

// slicePort is a port that a host holds or is about to be sent.
type slicePort struct {
	tenantID uint64
	// departureVersion is the version that ended the held binding, or 0 if no change was seen to.
	departureVersion uint64
	generation       uint32
	isHeld           bool
	isDirty          bool
	isAttached       bool
}

func (f *Frontend) loadHeldPorts(session *Session, ports []*sessionv1.HeldPort) {
	for _, port := range ports {
		if _, isDuplicate := session.ports[port.PortId]; !isDuplicate {
			session.ports[port.PortId] = slicePort{tenantID: port.TenantId, generation: port.Generation, isHeld: true}
			f.ensureHostTenant(session, port.TenantId).portCount++
		}
	}
}

// markWholeSlice makes the session's next update replace everything that the host holds.
func (f *Frontend) markWholeSlice(session *Session) {
	session.needsReplace = true
	session.dirtyParts |= partPacketKeys
	for _, portID := range sortKeys(session.ports) {
		f.markPort(session, session.ports[portID].tenantID, portID, 0)
	}
	for _, shard := range f.state.Shards[model.SystemShard+1:] {
		for port := range shard.PortsOnHost(session.hostID) {
			f.markPort(session, port.TenantID(), port.ID(), 0)
		}
	}
	f.markAllRules(session)
	f.scheduleSession(session)
}

// markPortChange marks the hosts, at most two, whose slices a port's change affects.
func (f *Frontend) markPortChange(delta *model.Delta, change model.PortDelta) {
	before, after := change.Before, change.After
	if !change.BindingChanged() {
		if f.sessions[after.HostID()] != nil && !f.encodePort(before).EqualVT(f.encodePort(after)) {
			f.markPortOnItsHost(after, 0)
		}
		return
	}
	f.markPortOnItsHost(before, delta.Version)
	f.markPortOnItsHost(after, 0)
}

func (f *Frontend) markPortOnItsHost(port model.Port, departureVersion uint64) {
	if !port.Exists() {
		return
	}
	if session := f.sessions[port.HostID()]; session != nil && session.phase == phaseActive {
		f.counters.SliceChangeCount++
		f.markPort(session, port.TenantID(), port.ID(), departureVersion)
		f.scheduleSession(session)
	}
}

func (f *Frontend) markPort(session *Session, tenantID, portID, departureVersion uint64) {
	port := session.ports[portID]
	if !port.isDirty {
		session.dirtyPortIDs = append(session.dirtyPortIDs, portID)
	}
	if port.departureVersion == 0 {
		port.departureVersion = departureVersion
	}
	port.tenantID, port.isDirty = tenantID, true
	session.ports[portID] = port
	f.markTenantSliceChange(session, tenantID)
}

// appendPorts adds the difference between the session's marked ports and the replica to update.
func (f *Frontend) appendPorts(session *Session, update *sessionv1.Update) {
	for _, portID := range session.dirtyPortIDs {
		held := session.ports[portID]
		entry := session.tenants[held.tenantID]
		port, exists := f.findPort(portID)
		isBound := exists && port.HostID() == session.hostID
		if held.isHeld && (!isBound || port.Generation() != held.generation) {
			update.Departures = append(update.Departures, f.encodeDeparture(portID, held, port))
			entry.portCount--
			held.isHeld = false
		}
		if !isBound {
			delete(session.ports, portID)
			continue
		}
		if !held.isHeld {
			entry.portCount++
		}
		session.ports[portID] = slicePort{tenantID: held.tenantID, generation: port.Generation(), isHeld: true, isAttached: held.isAttached}
		update.Ports = append(update.Ports, f.encodePort(port))
	}
	session.dirtyPortIDs = nil
}

func (f *Frontend) encodePort(port model.Port) *sessionv1.Port {
	mac := port.MAC()
	message := &sessionv1.Port{
		TenantId: port.TenantID(), PortId: port.ID(), Generation: port.Generation(), BoundVersion: port.BoundVersion(),
		Mac: mac[:], IpForwarding: port.IPForwarding(), UnderlayMtu: f.state.Registry.PacketKeys().UnderlayMtu,
		MaxBitsPerSecond: port.RateLimits().BitsPerSecond, MaxPacketsPerSecond: port.RateLimits().PacketsPerSecond,
	}
	tenant := f.state.GetTenant(port.TenantID())
	for _, address := range port.AppendAddresses(make([]netip.Addr, 0, model.MaxAddressesPerPort)) {
		subnet, _ := tenant.MatchRoute(address) // No route lies inside a subnet.
		message.Addresses = append(message.Addresses, &sessionv1.PortAddress{
			Prefix:       netipcodec.Encode(netip.PrefixFrom(address, subnet.Prefix.Bits())),
			Router:       netipcodec.Encode(model.RouterAddress(subnet.Prefix)),
			DnsServers:   subnet.DNS.GetServers(),
			SearchDomain: subnet.DNS.GetSearchDomain(),
		})
	}
	return message
}

// encodeDeparture describes the end of the held binding of a port that is now current, if it exists.
func (f *Frontend) encodeDeparture(portID uint64, held slicePort, current model.Port) *sessionv1.Departure {
	departure := &sessionv1.Departure{TenantId: held.tenantID, PortId: portID, Generation: held.generation, Version: held.departureVersion}
	if departure.Version == 0 {
		departure.Version = f.getTenantVersion(held.tenantID)
	}
	if current.Exists() {
		if host, found := f.state.Registry.Host(current.HostID()); found {
			departure.NewHostId, departure.NewHostAddress, departure.NewGeneration = host.ID, netipcodec.Encode(host.UnderlayAddress), current.Generation()
		}
	}
	return departure
}
