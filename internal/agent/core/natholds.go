package core

// A moved port can send and receive before its former host has handed over its connections. Without its entry, a
// connection through a NAT would get another port number or none, a backend's reply the wrong source address, and a connection
// with the outside the wrong opener, so their packets wait for the handoff.

import (
	"bytes"
	"slices"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// handoffTimeout ends the wait after the port's arrival. A dead host sends no handoff.
	handoffTimeout = conntrack.HandoffTimeout
	// maxHeldOutbound is the number of packets per port. Further ones are sent without waiting.
	maxHeldOutbound = 1024
)

// arrival is the progress of the handoff to one binding.
type arrival struct {
	nextChunkIndex uint64
	isComplete     bool
	// packets are the outbound ones that wait.
	packets [][]byte
}

// arrivalTable keeps an arrival from its first chunk or held packet until its handoffTimeout.
type arrivalTable struct {
	byBinding densemap.Map[geneve.Binding, arrival]
	dueAt     Time
}

func (t *arrivalTable) getArrival(p *port) *arrival {
	t.dueAt = getEarlier(t.dueAt, p.learnedAt+handoffTimeout)
	if found := t.byBinding.Find(p.getBinding()); found != nil {
		return found
	}
	return t.byBinding.Set(p.getBinding(), arrival{})
}

// needsHandoff reports whether p has a public address, a NAT block or a load balancer. The peers' hosts restore any other entries.
func (p *Port) needsHandoff() bool { return p.Message.ExternalAccess != nil || len(p.Balancers) > 0 }

// awaitsHandoff reports whether p needs a handoff, and connections of it may be in transit.
func (c *connectionTracker) awaitsHandoff(now Time, p *port) bool {
	return now < p.learnedAt+handoffTimeout && p.Generation > 1 && p.learnedAt > c.restoredAt &&
		p.needsHandoff() && !c.arrivals.byBinding.Get(p.getBinding()).isComplete
}

// holdsAllPackets reports whether p has returned to the host, whose former entries of it may be of earlier connections with the
// same ports.
func (c *connectionTracker) holdsAllPackets(now Time, p *port) bool {
	isHolding := p.connections.HasTransferred() && c.awaitsHandoff(now, p)
	if isHolding {
		c.arrivals.getArrival(p) // Its timeout ends the hold.
	}
	return isHolding
}

// recordChunk is for an imported chunk of a handoff. Only the last chunk is short. If release 5 sends a full one, or the chunks
// are out of order, the packets that still have no entry wait until handoffTimeout.
func (c *connectionTracker) recordChunk(now Time, p *port, chunkIndex uint64, records []byte) {
	if !c.awaitsHandoff(now, p) {
		return
	}
	if progress := c.arrivals.getArrival(p); chunkIndex == progress.nextChunkIndex {
		progress.nextChunkIndex++
		progress.isComplete = len(records) < chunkLength
	}
	c.arrivals.dueAt = now
}

// holdForHandoff returns true if it has kept a copy of run, whose first packet has the headers info.
func (c *connectionTracker) holdForHandoff(now Time, p *port, run [][]byte, info *packet.Info) bool {
	if !c.awaitsHandoff(now, p) {
		return false
	}
	table := c.getConnections(now, p)
	// A SYN continues no connection of a load balancer, but could take the NAT port of one that is in transit.
	lacksTranslation := (p.mayUseNAT(info) || p.servesPacket(info) && info.TCPFlags&(packet.TCPSyn|packet.TCPAck) != packet.TCPSyn) && table.LacksEntry(now, info)
	if !lacksTranslation && !table.AssumesOutsideOpener(now, info) && !table.HasTransferred() {
		return false
	}
	pending := c.arrivals.getArrival(p)
	if len(pending.packets)+len(run) > maxHeldOutbound {
		return false
	}
	for _, data := range run {
		pending.packets = append(pending.packets, bytes.Clone(data))
	}
	return true
}

// releaseOutboundPackets sends the packets that wait for handoffs, or holds them again.
func (s *sender) releaseOutboundPackets(now Time, output Output) {
	arrivals := &s.tracker.arrivals
	for _, entry := range slices.Clone(arrivals.byBinding.Entries()) {
		binding, packets := entry.Key, entry.Value.packets
		p := s.ports.Get(binding.PortID)
		if p == nil || p.getBinding() != binding {
			arrivals.byBinding.Delete(binding)
			if len(packets) > 0 {
				s.CountDrops(now, binding.PortID, packet.DropPortInactive, uint64(len(packets)))
			}
			continue
		}
		if now < p.learnedAt+handoffTimeout {
			arrivals.getArrival(p).packets = nil
		} else {
			arrivals.byBinding.Delete(binding)
		}
		for index, data := range packets {
			var info packet.Info
			_ = info.Parse(data) // It succeeded before the hold.
			s.countPortDrops(now, p, s.sendRun(now, p, packets[index:index+1], &info, output), 1)
		}
	}
}

// awaitsNATEntry reports whether the packet in payload is from the outside, and needs an entry of p that may be in transit.
func (r *receiver) awaitsNATEntry(now Time, p *port, header geneve.Header, payload []byte) bool {
	var info packet.Info
	if !r.tracker.awaitsHandoff(now, p) || info.Parse(payload) != nil {
		return false
	}
	found := true
	switch mapping := p.findMapping(info.Destination); {
	case mapping == blockMapping:
		_, found = r.findPrivatePort(now, p, &header, &info, payload)
	case mapping == addressMapping && header.Flags&geneve.ConditionalFlags != 0:
		translated := bytes.Clone(payload)
		packet.TranslateDestination(translated, &info, p.findFirstAddress(info.Destination), 0)
		table := r.tracker.getConnections(now, p)
		found = table.MeetsConditions(now, &info, translated, &header) && !table.AssumesLocalOpener(now, &info)
	}
	if !found {
		r.tracker.arrivals.getArrival(p) // Its timeout ends the hold.
	}
	return !found
}
