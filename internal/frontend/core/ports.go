package core

import (
	"iter"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// maxUnsentBindingCount bounds Session.unsentBindings. Without a departure, a host only holds packets for longer.
const maxUnsentBindingCount = 256

// slicePort is a port that a host holds or is about to be sent.
type slicePort struct {
	tenantID uint64
	// digest is that of the port as it was last sent in this session, or zero.
	digest sessioncodec.PortDigest
	// digestSequence is that of the update that first had digest.
	digestSequence uint64
	// departureVersion is the version that ended the held binding, or 0 if no change was seen to.
	departureVersion uint64
	generation       uint32
	isHeld           bool
	isDirty          bool
	isAttached       bool
	lacksCarrier     bool
}

// markPort makes the session's next update cover a port of this tenant.
func (h *hostTenant) markPort(portID, departureVersion uint64) {
	session := h.session
	port := session.ports.Get(portID)
	if !port.isDirty {
		session.dirtyPortIDs = append(session.dirtyPortIDs, portID)
	}
	if port.departureVersion == 0 {
		port.departureVersion = departureVersion
	}
	port.tenantID = h.tenant.id
	port.isDirty = true
	session.ports.Set(portID, port)
	session.hasPortChange = true
	h.markSliceChange()
}

// recordUnsentBinding is called when a binding ends. Even if the host never had it, gateways may have sent it packets,
// which it holds until it learns that.
func (s *Session) recordUnsentBinding(ended model.Port, departureVersion uint64) {
	held := s.ports.Get(ended.ID())
	if (!held.isHeld || held.generation != ended.Generation()) && len(s.unsentBindings) < maxUnsentBindingCount {
		s.unsentBindings = append(s.unsentBindings, &sessionv1.Departure{
			TenantId: ended.TenantID(), PortId: ended.ID(), Generation: ended.Generation(), Version: departureVersion,
		})
	}
}

// markAllPorts is markPort for all the tenant's ports on the host, in constant time.
func (h *hostTenant) markAllPorts() {
	h.areAllPortsDirty = true
	h.refresh = nil
	h.session.hasPortChange = true
	h.markSliceChange()
}

// expandMarkedPorts does the work that markAllPorts has deferred.
func (s *Session) expandMarkedPorts() {
	if !slices.ContainsFunc(s.dirtyTenants, func(entry *hostTenant) bool { return entry.areAllPortsDirty }) {
		return
	}
	for _, portID := range sortIDs(&s.ports) {
		if entry := s.tenants.Get(s.ports.Get(portID).tenantID); entry.areAllPortsDirty {
			entry.markPort(portID, 0)
		}
	}
	for _, entry := range s.dirtyTenants {
		if entry.areAllPortsDirty {
			entry.areAllPortsDirty = false
			entry.tenant.recordSentPorts(entry)
		}
	}
}

func iteratePortsOnHost(state *model.State, hostID uint64) iter.Seq[model.Port] {
	return func(yield func(model.Port) bool) {
		for _, shard := range state.Shards[model.SystemShard+1:] {
			for port := range shard.PortsOnHost(hostID) {
				if !yield(port) {
					return
				}
			}
		}
	}
}

// findPort returns the port with this ID in any shard.
func findPort(state *model.State, portID uint64) (model.Port, bool) {
	if shard := state.GetShard(portID); shard != nil {
		return shard.Port(portID)
	}
	return model.Port{}, false
}

// appendPorts adds the difference between the session's marked ports and the replica to update. heldDigests is the result
// of takeHeldDigests if update is a replace.
func (l *Loop) appendPorts(session *Session, update *sessionv1.Update, heldDigests *sessioncodec.BucketDigests) {
	state := l.frontend.state
	session.expandMarkedPorts()
	comparesPorts := session.hasSnapshotMarks && !update.Replace && session.ports.Len() >= sessioncodec.MinCrowdedPortCount
	var differences []portDifference
	for _, portID := range session.dirtyPortIDs {
		held := session.ports.Get(portID)
		entry := session.tenants.Get(held.tenantID)
		port, _ := findPort(state, portID)
		message := l.encodeBoundPort(session, held.tenantID, portID, port)
		isBound := message != nil
		if !isBound && port.Exists() && port.HostID() == session.hostID {
			port = model.Port{} // The departure of a failed port names no new host.
		}
		if held.isHeld && (!isBound || port.Generation() != held.generation) {
			update.Departures = append(update.Departures, encodeDeparture(state, portID, held, port))
			entry.portCount--
			held.isHeld = false
		}
		if !isBound {
			session.ports.Delete(portID)
			continue
		}
		if !held.isHeld {
			entry.portCount++
		}
		digest := sessioncodec.HashPort(message)
		if digest.Complete != held.digest.Complete {
			held.digestSequence = session.sentSequence + 1
		}
		session.ports.Set(portID, slicePort{
			tenantID: held.tenantID, digest: digest, digestSequence: held.digestSequence,
			generation: port.Generation(), isHeld: true, isAttached: held.isAttached, lacksCarrier: held.lacksCarrier,
		})
		update.Ports = append(update.Ports, message)
		if comparesPorts {
			differences = append(differences, compareDigests(held.digest, digest))
		}
	}
	if heldDigests != nil {
		differences = keepEqualBuckets(update, heldDigests, session.sumPortDigests())
	}
	if differences != nil {
		l.omitHeldPorts(session, update, differences)
	}
	session.hasSnapshotMarks = false
	update.Ports = sessioncodec.CompactPorts(update.Ports)
	update.Departures = append(update.Departures, session.unsentBindings...)
	session.unsentBindings = nil
	session.dirtyPortIDs = nil
	session.hasPortChange = false
}

func encodePort(state *model.State, port model.Port) *sessionv1.Port {
	mac := port.MAC()
	message := &sessionv1.Port{
		TenantId: port.TenantID(), PortId: port.ID(), Generation: port.Generation(), BoundVersion: port.BoundVersion(),
		Mac: mac[:], IpForwarding: port.IPForwarding(), UnderlayMtu: state.Registry.PacketKeys().UnderlayMtu,
		MaxBitsPerSecond: port.RateLimits().BitsPerSecond, MaxPacketsPerSecond: port.RateLimits().PacketsPerSecond,
	}
	tenant := state.GetTenant(port.TenantID())
	message.ExternalAccess = encodeAccess(tenant.GetAccess(port.ID()))
	message.Balancers = encodeBalancers(tenant, port)
	message.Draining = port.IsDraining() && len(message.Balancers) > 0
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
func encodeDeparture(state *model.State, portID uint64, held slicePort, current model.Port) *sessionv1.Departure {
	departure := &sessionv1.Departure{
		TenantId: held.tenantID, PortId: portID, Generation: held.generation, Version: held.departureVersion,
	}
	if shard := state.GetShard(portID); shard != nil {
		departure.IsDeleted = shard.IsDeleted(portID)
	}
	if departure.Version == 0 {
		departure.Version = getTenantVersion(state, held.tenantID)
	}
	if current.Exists() {
		if host, found := state.Registry.Host(current.HostID()); found {
			departure.NewHostId = host.ID
			departure.NewHostAddress = netipcodec.Encode(host.UnderlayAddress)
			departure.NewGeneration = current.Generation()
		}
	}
	return departure
}
