package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/network/packet"
)

// outsideClient stands for the outside where the reference model needs a port.
var outsideClient = &referencePort{Port: &fathomv1.Port{}}

// balancerOracle judges the packets of RunBalancers by the API's results. It does not know how backends are ranked, so its verdict
// is a set of backends, of which a connection must keep one.
type balancerOracle struct {
	*simulation
	// expectsContinuity is true if the history has only preservingFaults.
	expectsContinuity bool
	packets           []*balancedPacket
	connections       []*balancedConnection
	// finalConnections must be answered at the end.
	finalConnections []*balancedConnection
}

func (o *balancerOracle) recordPacket(p *balancedPacket) (id uint64) {
	o.tracef("packet %d is %v", len(o.packets), p)
	o.packets = append(o.packets, p)
	return uint64(len(o.packets) - 1)
}

// listPermittedVersions returns the versions by which p may have been delivered to receiver, which is nil for the outside.
func (o *balancerOracle) listPermittedVersions(p *balancedPacket, receiver *vm) []*tenantVersion {
	var floor uint64
	if p.sender != nil {
		floor = o.oracle.getReportedVersion(p.sender.host.id, p.tenantID, p.sentAt)
	}
	if receiver != nil {
		floor = max(floor, o.oracle.getLowestVersion(receiver.host.id, p.tenantID, interval{p.sentAt, o.now}))
	}
	return o.oracle.tenants[p.tenantID][floor:]
}

// findBoundPort returns the port of guest if it is on that guest's host, or outsideClient for nil.
func (v *tenantVersion) findBoundPort(guest *vm) *referencePort {
	if guest == nil {
		return outsideClient
	}
	if port := v.ports[guest.portID]; port != nil && port.HostId == guest.host.id {
		return port
	}
	return nil
}

// allowsOpening reports whether the rules let client open c to backend.
func (v *tenantVersion) allowsOpening(c *balancedConnection, client, backend *referencePort) bool {
	return (client == outsideClient || v.decide("egress", client, backend, c.server.Addr(), c.getService()).Allowed) &&
		v.decide("ingress", backend, client, c.client.Addr(), c.getService()).Allowed
}

// permitsRequest reports whether the version delivers a packet of a client to the guest of receiver with the headers info.
func (v *tenantVersion) permitsRequest(p *balancedPacket, receiver *vm, info *packet.Info) bool {
	client, backend := v.findBoundPort(p.sender), v.findBoundPort(receiver)
	if client == nil || backend == nil {
		return false
	}
	if p.isBypass {
		return slices.Contains(backend.addresses, p.server.Addr()) && info.Destination == p.server.Addr()
	}
	selected := v.findBalancer(p.protocol, p.server)
	if !selected.hasBackend(backend) {
		return false
	}
	source, destination := p.client.Addr(), p.server.Addr()
	if !selected.Passthrough {
		destination = backend.addresses[getAddressIndex(destination)]
		if slices.Contains(backend.addresses, source) {
			source = p.server.Addr()
		}
	}
	return info.Source == source && info.Destination == destination && (p.isError || v.allowsOpening(p.balancedConnection, client, backend))
}

// permitsReply is permitsRequest for a packet of a backend. One that has kept its guest's source address is an ordinary packet.
func (v *tenantVersion) permitsReply(p *balancedPacket, receiver *vm, info *packet.Info) bool {
	backend, client := v.findBoundPort(p.sender), v.findBoundPort(receiver)
	if client == nil || backend == nil {
		return false
	}
	isOwn := slices.Contains(backend.addresses, info.Source)
	isBackend := info.Source == p.server.Addr() && v.findBalancer(p.protocol, p.server).hasBackend(backend)
	if !isOwn && !isBackend && (!backend.IpForwarding || client == outsideClient) {
		return false
	}
	return p.isError || isOwn || v.allowsOpening(p.balancedConnection, client, backend) ||
		client == outsideClient || v.allowsFlow(backend, info.Source, client, info.Destination, service{p.protocol, p.client.Port()})
}

// verifyDelivery judges the IP packet in data, which reaches receiver, or the outside if that is nil.
func (o *balancerOracle) verifyDelivery(receiver *vm, data []byte) (p *balancedPacket, info packet.Info) {
	mustSucceed(info.Parse(data))
	id := binary.BigEndian.Uint64(data[len(data)-8:])
	p = o.packets[id]
	o.tracef("%v receives packet %d from %v to %v", receiver, id, info.Source, info.Destination)
	if receiver != nil && receiver.tenantID != p.tenantID || receiver == nil && p.clientID != 0 {
		o.recordViolation("isolation", "%v reached %v", p, receiver)
		return p, info
	}
	o.verifyEncoding(p, data, &info)
	versions := o.listPermittedVersions(p, receiver)
	if p.isReply && info.Destination != p.client.Addr() {
		return p, info // The guest of a backend has answered itself without the entry, and so sent an ordinary packet.
	}
	if !slices.ContainsFunc(versions, func(version *tenantVersion) bool {
		return p.isReply && version.permitsReply(p, receiver, &info) || !p.isReply && version.permitsRequest(p, receiver, &info)
	}) {
		o.recordViolation("enforcement", "%v reached %v from %v to %v, which no version permits", p, receiver, info.Source, info.Destination)
	}
	if !p.isReply && !p.isBypass {
		o.verifyBackend(p, receiver, versions)
	}
	return p, info
}

// verifyEncoding requires that a rewritten packet is still one that a guest accepts.
func (o *balancerOracle) verifyEncoding(p *balancedPacket, data []byte, info *packet.Info) {
	var pseudoHeaderSum uint16
	if info.Protocol != packet.ProtocolICMP {
		pseudoHeaderSum = packet.SumPseudoHeader(info.Source, info.Destination, info.Protocol, info.Length-info.TransportOffset)
	}
	var quoted packet.Info
	switch {
	case !info.IsFragment() && packet.Sum(data[info.TransportOffset:], pseudoHeaderSum) != 0xffff,
		info.Source.Is4() && packet.Sum(data[:info.TransportOffset], 0) != 0xffff:
		o.recordViolation("protocol", "%v has a wrong checksum", p)
	case p.isError && (!info.ParseQuote(data, &quoted) || quoted.Destination != info.Source):
		o.recordViolation("protocol", "%v has a quote that does not match its addresses", p)
	}
}

// verifyBackend requires that a connection keeps its backend, and that a draining one gets no new connection.
func (o *balancerOracle) verifyBackend(p *balancedPacket, receiver *vm, versions []*tenantVersion) {
	c := p.balancedConnection
	if c.backendID != 0 && p.sentAt > c.answeredAt && o.mustKeepBackend(c) {
		o.statistics["packets_with_a_required_backend"]++
		if receiver.portID != c.backendID {
			o.recordViolation("connection", "%v reached %v", p, receiver)
		}
	}
	if (c.backendID == 0 || p.sentAt <= c.answeredAt) && !slices.Contains(c.receiverIDs, receiver.portID) {
		c.receiverIDs = append(c.receiverIDs, receiver.portID)
	}
	// Without another backend, or while a gateway does not hear the others, the load balancer fails open.
	if p.tcpFlags == packet.TCPSyn && o.expectsContinuity && !slices.ContainsFunc(versions, func(version *tenantVersion) bool {
		selected := version.findBalancer(p.protocol, p.server)
		return selected.hasBackend(version.ports[receiver.portID]) && (!version.ports[receiver.portID].Draining ||
			version.findPort(func(port *referencePort) bool {
				return selected.hasBackend(port) && !port.Draining && !o.hasOutageSince(p.sentAt, port)
			}) == nil)
	}) {
		o.recordViolation("draining", "%v reached %v", p, receiver)
	}
}

// listVersionsSinceAnswer returns the versions at which a packet of c may have been decided since its backend's first answer.
// Gateways differ, and only a host remembers that the backend was one, so those of the outside start earlier.
func (o *balancerOracle) listVersionsSinceAnswer(c *balancedConnection) []*tenantVersion {
	versions := o.oracle.tenants[c.tenantID]
	first := c.answeredVersion
	for first > 1 && versions[first].committedAt > c.openedAt-maxFaultDuration-time.Second &&
		(c.clientID == 0 || versions[first-1].findBalancer(c.protocol, c.server).hasBackend(versions[first-1].ports[c.backendID]) ||
			o.hasBeenBackendBefore(c, first)) {
		first--
	}
	return versions[first:]
}

// hasBeenBackendBefore reports whether the backend of c was one at a version below end. A stale gateway may have selected it for that.
func (o *balancerOracle) hasBeenBackendBefore(c *balancedConnection, end uint64) bool {
	versions := o.oracle.tenants[c.tenantID]
	for index, version := range versions[:end] {
		if versions[index+1].committedAt > c.openedAt-maxFaultDuration-time.Second &&
			version.findBalancer(c.protocol, c.server).hasBackend(version.ports[c.backendID]) {
			return true
		}
	}
	return false
}

// mustKeepBackend reports whether the backend of c has remained one, and nothing else excuses another.
func (o *balancerOracle) mustKeepBackend(c *balancedConnection) bool {
	if !o.expectsContinuity || c.backendID == 0 {
		return false
	}
	var hasOutage, hasClientMoved, hasAnyPortMoved bool
	versions := o.listVersionsSinceAnswer(c)
	for _, version := range versions {
		backend := version.ports[c.backendID]
		if !version.findBalancer(c.protocol, c.server).hasBackend(backend) {
			return false
		}
		hasMoved := func(portID uint64) bool {
			return version.ports[portID].getGeneration() != versions[0].ports[portID].getGeneration()
		}
		hasOutage = hasOutage || o.hasOutageSince(c.openedAt, backend, version.ports[c.clientID])
		hasClientMoved = hasClientMoved || hasMoved(c.clientID)
		hasAnyPortMoved = hasAnyPortMoved || slices.ContainsFunc(c.receiverIDs, hasMoved)
	}
	if c.protocol == "tcp" {
		return true
	}
	// The pin of UDP yields to an outage. A client that has moved lacks its pin until the handoff. Without a pin, only the
	// backend's entry identifies it, which a move can hide, and which a rival may have too.
	hasBackendMoved := versions[0].ports[c.backendID].Generation != o.oracle.tenants[c.tenantID][c.answeredVersion].ports[c.backendID].Generation
	return !hasOutage && (!hasClientMoved || !hasBackendMoved && !hasAnyPortMoved && len(c.receiverIDs) <= 1)
}

func (p *referencePort) getGeneration() uint32 {
	if p == nil {
		return 0
	}
	return p.Generation
}

// listSilences adds to the outages a long wait for the first slice, in which the host has dropped every datagram.
func (h *host) listSilences() []interval {
	if h.keyedAt == 0 || h.keyedAt > 700*time.Millisecond {
		return append([]interval{{end: h.keyedAt}}, h.outages...)
	}
	return h.outages
}

// hasOutageSince reports whether the host of one of ports, which may be nil, was down at or shortly before since, or later.
func (o *balancerOracle) hasOutageSince(since time.Duration, ports ...*referencePort) bool {
	return slices.ContainsFunc(o.hosts, func(h *host) bool {
		return slices.ContainsFunc(ports, func(port *referencePort) bool { return port != nil && port.HostId == h.id }) &&
			slices.ContainsFunc(h.listSilences(), func(silence interval) bool { return silence.end == 0 || silence.end > since-2*time.Second })
	})
}

func (o *balancerOracle) verifyReset(reply *balancedPacket) {
	o.statistics["balanced_resets"]++
	if o.mustKeepBackend(reply.balancedConnection) {
		o.recordViolation("connection", "%v reset it", reply)
	}
}

// verifyStrayReply is for a reply from another address than the server's. The client of TCP would answer it with a reset.
// Until the handoff, a moved backend takes the packets of a connection for those of one to its own address with the same ports.
func (o *balancerOracle) verifyStrayReply(reply *balancedPacket) {
	if reply.protocol == "tcp" && reply.sender.portID == reply.backendID && !reply.hasBypass && o.mustKeepBackend(reply.balancedConnection) {
		o.recordViolation("connection", "%v has kept the backend's own address", reply)
	}
}

// verifyCollision is for a packet that has reached the socket of another connection.
func (o *balancerOracle) verifyCollision(existing *balancedConnection, request *balancedPacket, portID uint64) {
	versions := o.oracle.tenants[existing.tenantID]
	if existing.backendID == portID && o.mustKeepBackend(existing) &&
		versions[existing.answeredVersion].ports[portID].Generation == versions[len(versions)-1].ports[portID].Generation {
		o.recordViolation("connection", "%v reached the socket of %v", request, existing)
	}
}

// mustSurvive reports whether c must still work at the end.
func (o *balancerOracle) mustSurvive(c *balancedConnection) bool {
	latest := o.oracle.getLatestVersion(c.tenantID)
	client := latest.findClient(c)
	return o.mustKeepBackend(c) && client != nil && latest.allowsOpening(c, client, latest.ports[c.backendID])
}

// mustOpen reports whether the new connection c has a backend, and is allowed to each.
func (o *balancerOracle) mustOpen(c *balancedConnection) bool {
	latest := o.oracle.getLatestVersion(c.tenantID)
	selected, client := latest.findBalancer(c.protocol, c.server), latest.findClient(c)
	return client != nil && latest.findPort(selected.hasBackend) != nil &&
		latest.findPort(func(port *referencePort) bool {
			return selected.hasBackend(port) && !latest.allowsOpening(c, client, port)
		}) == nil
}

func (v *tenantVersion) findClient(c *balancedConnection) *referencePort {
	if c.clientID == 0 {
		return outsideClient
	}
	return v.ports[c.clientID]
}

func (o *balancerOracle) verifyFinalExchanges() {
	for _, c := range o.finalConnections {
		o.statistics["deliveries_required"]++
		if !c.hasFinalAnswer() {
			o.recordViolation("delivery", "%v got no whole answer at the end", c)
		}
	}
}
