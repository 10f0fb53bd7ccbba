package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// classification is what the firewall matches in an outbound packet, besides its addresses.
type classification struct {
	service geneve.Service
	// natPort is the proposal for a packet that a gateway decides.
	natPort uint16
	conntrack.Marks
}

// controlLink sends control messages during one call of the Machine.
type controlLink struct {
	tables *hostTables
	output Output
}

func (l controlLink) send(destination netip.AddrPort, header geneve.Header, body []byte) {
	l.tables.sendDatagram(destination, &header, body, l.output)
}

// connectionTracker keeps the connection tables of the host's ports, and of the ports that have left it.
type connectionTracker struct {
	*hostTables
	handoffs         handoffs
	arrivals         arrivalTable
	recoveredEntries densemap.Map[geneve.Binding, recoveredEntries]
	restoredAt       Time
	// rewrittenAddresses is the buffer of listRewrittenAddresses.
	rewrittenAddresses []netip.Addr
}

func (c *connectionTracker) newConnectionTable(owner conntrack.Owner) *conntrack.Table {
	table := conntrack.NewTable(owner, c.config.ConnectionLimit, c.config.ConnectionStorage)
	table.Observer = c.config.ObserveGuest
	return table
}

func (c *connectionTracker) getConnections(now Time, p *port) *conntrack.Table {
	if p.connections == nil {
		p.connections = c.newConnectionTable(p.getOwner())
	}
	p.connections.ObservedSince, p.connections.IsFirstBinding = p.learnedAt, p.Generation == 1
	p.connections.AwaitsFirstChunk = p.Generation > 1 && p.learnedAt > c.restoredAt && p.connections.LastChunkAt < p.learnedAt &&
		now < p.learnedAt+handoffRetention
	c.scheduleSweep(now)
	return p.connections
}

// expectHandoff is for a binding that the host has just learned.
func (c *connectionTracker) expectHandoff(now Time, p *port) {
	if p.Generation > 1 && now > c.restoredAt && p.Message.ExternalAccess != nil {
		c.getConnections(now, p).ExpectHandoff(now, now)
	}
}

// recordUntracked is for a packet of p that is dropped, possibly before trackOutbound.
func (c *connectionTracker) recordUntracked(now Time, p *port, info *packet.Info) {
	c.getConnections(now, p).RecordUntracked(now, info)
}

// trackOutbound records a packet of p that has its transport header, and classifies it in traffic, which must be zero.
func (c *connectionTracker) trackOutbound(now Time, p *port, data []byte, info *packet.Info, traffic *classification) {
	marks := &traffic.Marks
	*marks = c.getConnections(now, p).TrackOutbound(now, c.getSendVersion(p), info, data)
	if p.repliesThroughFormerAddress(info, marks) {
		// A NAT carries only what the port opens. UDP has no handshake, so the socket's next datagram is that opening.
		p.connections.TakeOverOpening(now, info)
		*marks = p.connections.TrackOutbound(now, c.getSendVersion(p), info, data)
	}
	if marks.OpenerPortID == geneve.ExternalPortID && c.awaitsHandoff(now, p) && p.connections.AssumesOutsideOpener(now, info) {
		marks.ClearReply() // The packet has found no room to wait for the handoff.
	}
	c.countEvictions(now, p)
	if !slices.Contains(p.Addresses, info.Source) {
		marks.MarkForwarded(info)
		if len(p.Balancers) > 0 {
			p.connections.RecordEarlySYNACK(now, c.getSendVersion(p), info)
		}
	}
	traffic.service = geneve.Service{Protocol: info.Protocol, Port: info.DestinationPort}
	if p.Message.ExternalAccess != nil {
		if traffic.natPort = c.proposeNATPort(now, p, data, info); traffic.natPort == 0 {
			p.connections.ReleaseNATPort(now, info)
		}
	}
}

// trackInbound records a packet that is about to be delivered to p. It returns false if the packet is conditional and
// belongs to no connection that meets its conditions.
func (c *connectionTracker) trackInbound(now Time, p *port, data []byte, info *packet.Info, header *geneve.Header) bool {
	connections := c.getConnections(now, p)
	if header.Flags&geneve.ConditionalFlags != 0 && !connections.MeetsConditions(now, info, data, header) {
		return false
	}
	if info.HasTransportHeader() {
		connections.TrackInbound(now, info, header)
		c.countEvictions(now, p)
	}
	return true
}

// sendKeepalives is for a port with a table. A router gets none for the connections that it only forwards.
func (c *connectionTracker) sendKeepalives(now Time, p *port, output Output) {
	if !p.isAttached {
		return
	}
	p.connections.SendKeepalives(now, func(segment []byte, selected conntrack.Translation) {
		var info packet.Info
		_ = info.Parse(segment) // The table has built it.
		if !selected.IsRewritten && p.Message.IpForwarding && !slices.Contains(p.Addresses, info.Destination) {
			return
		}
		connection, _ := conntrack.IdentifyInbound(&info, segment, nil)
		replacement := p.makeInboundTranslation(&info, connection, selected)
		replacement.apply(segment, &info)
		output.DeliverPacket(p.ID, Delivery{Packet: segment, Path: PathLocal})
	})
}

func (c *connectionTracker) countEvictions(now Time, p *port) {
	if count := p.connections.TakeEvictionCount(); count != 0 {
		p.counters.events[counterConnectionEvictions] += count
		c.report.addDrops(now, p.TenantID, packet.DropConnectionLimit, count)
	}
}

// receiveConnections imports and acknowledges one chunk of a handoff. It returns false if the host has not learned
// the new binding yet.
func (c *connectionTracker) receiveConnections(
	now Time, source handoffRoute, header *geneve.Header, records []byte, output Output,
) bool {
	p := c.findDestination(header)
	if p == nil {
		return false
	}
	connections := c.getConnections(now, p)
	if header.Version != recoveryChunkIndex {
		connections.RecordChunk(now, header.OpenerPortID)
		connections.RemoveTransferred()
	}
	if connections.ImportRecords(now, records) != nil {
		c.dropOnPort(now, p, packet.DropMalformed)
		return true
	}
	c.recordChunk(now, p, header.Version, records)
	header.Control = controlConnectionsReceived
	source.sendMessage(*header, nil, controlLink{c.hostTables, output})
	return true
}

// restoreConnections loads the storage's connections. Those of a port that is not in the saved slice await a handoff.
func (c *connectionTracker) restoreConnections(now Time) {
	var byOwner densemap.Map[conntrack.Owner, []conntrack.Saved]
	for _, saved := range c.config.ConnectionStorage.List() {
		byOwner.Set(saved.Owner, append(byOwner.Get(saved.Owner), saved))
	}
	for owner, records := range byOwner.All() {
		switch p := c.ports.Get(owner.PortID); {
		case p == nil:
			departed := c.newConnectionTable(owner)
			departed.Restore(now, *records...)
			if !departed.IsUnused() {
				c.handoffs.retain(now, departed, 0, true)
			} else {
				departed.Clear()
			}
		case p.getOwner() == owner:
			c.getConnections(now, p).Restore(now, *records...)
		default:
			for _, saved := range *records {
				c.config.ConnectionStorage.Delete(saved.Slot)
			}
		}
	}
}

// retainConnections keeps the table of p, which is leaving the host, for a handoff. Even an empty one ends the wait of the next
// host, so it is sent unless an earlier host's entries may still be on their way.
func (c *connectionTracker) retainConnections(now Time, p *port) {
	if p.connections != nil && !p.connections.IsUnused() || p.needsHandoff() && !p.mayBeInTransit(now) {
		c.handoffs.retain(now, c.getConnections(now, p), p.BoundVersion+1, p.needsHandoff())
	} else if p.connections != nil {
		p.connections.Clear()
	}
}
