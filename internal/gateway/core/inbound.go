package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// inboundPacket is a packet from the outside, after room for its header.
type inboundPacket struct {
	datagram []byte
	info     packet.Info
	// tenantID is 0 if the destination is reserved for no tenant.
	tenantID uint64
	// minArrivalUnixNs is set for a deferred packet. One that has arrived earlier may be meant for a former tenant.
	minArrivalUnixNs int64
	// index is that of the datagram in the argument of identifyTenants.
	index int
}

// ReceiveInbound is Receive for IP packets from the outside. Each follows geneve.HeaderLength unused bytes of its datagram.
// Under congestion they wait in a backlog of their own, which gets no more turns than that of the hosts' packets.
func (f *Forwarder) ReceiveInbound(now time.Time, datagrams []packet.Datagram, hasValidChecksums bool) {
	if len(datagrams) == 0 {
		return
	}
	f.updateKeys()
	f.Counters.Inbound.Add(uint64(len(datagrams)))
	flags := geneve.FlagForwarded
	if hasValidChecksums {
		flags |= geneve.FlagChecksummed
	}
	f.forwardInbound(now, f.identifyTenants(now, datagrams), len(datagrams), flags)
}

// forwardInbound runs packets, which remain of a batch of datagramCount, through the packet path, with flags in the header of
// each whole packet.
func (f *Forwarder) forwardInbound(now time.Time, packets []inboundPacket, datagramCount int, flags geneve.Flags) {
	var index int
	f.runPacketLoop(&index, func() {
		for ; index < len(packets); index++ {
			current := &packets[index]
			if !current.info.IsFragment() {
				f.admitInbound(now, current.tenantID, flags, classifyInbound(&current.info), current.datagram)
			} else if owner := f.gateway.uplinks.selectFragmentOwner(&current.info); owner.IsValid() {
				header := geneve.Header{Control: geneve.ControlOutsideFragment, TenantID: current.tenantID}
				f.sendControl(&header, owner, current.datagram[geneve.HeaderLength:])
			} else {
				f.admitFragment(now, current)
			}
		}
	}, func() uint64 { return packets[index].tenantID })
	f.flush(now)
	if len(packets) > 0 {
		sample := &packets[f.sampler.Uint64()%uint64(len(packets))]
		f.gateway.config.ChargeTenant(sample.tenantID, f.measureCost(now, datagramCount), len(packets)*len(sample.datagram))
	}
}

// receivePassedFragment handles a geneve.ControlOutsideFragment. The fragment keeps the tenant that its sender has selected,
// because the address may have another one by now.
func (f *Forwarder) receivePassedFragment(now time.Time, datagram *packet.Datagram) {
	var header geneve.Header
	_ = header.Decode(datagram.Data) // It succeeded in authenticate.
	fragment := inboundPacket{datagram: datagram.Data, tenantID: header.TenantID}
	f.gateway.config.StateReadLock.Lock()
	reason := f.checkUplink()
	f.gateway.config.StateReadLock.Unlock()
	if reason == packet.DropNone && fragment.info.Parse(datagram.Data[geneve.HeaderLength:]) != nil {
		reason = packet.DropMalformed
	}
	if reason != packet.DropNone {
		f.drops.add(header.TenantID, reason)
		return
	}
	f.admitFragment(now, &fragment)
}

// checkUplink returns why the gateway takes no packets from the outside, or packet.DropNone. The caller holds the state lock.
func (f *Forwarder) checkUplink() packet.DropReason {
	switch {
	case f.ring == nil || !f.gateway.uplinks.isOpen.Load():
		return packet.DropNoUplink
	case f.gateway.config.State.IsUnlisted: // Waits may have ended without this gateway before it became an uplink.
		return packet.DropNotReady
	}
	return packet.DropNone
}

// identifyTenants returns the packets whose destination a tenant has reserved, and defers or drops the others. The
// result is valid until the next call. Only a gateway with an open uplink may select a tenant by an address, because the
// reuse of an address waits for no other.
func (f *Forwarder) identifyTenants(now time.Time, datagrams []packet.Datagram) []inboundPacket {
	f.gateway.config.StateReadLock.Lock()
	defer f.gateway.config.StateReadLock.Unlock()
	if reason := f.checkUplink(); reason != packet.DropNone {
		f.drops.addCount(packet.DropKey{Reason: reason}, uint64(len(datagrams)))
		return nil
	}
	reservations := external.GetReservations(f.gateway.config.State.Registry.GenericTables())
	f.inbound = f.inbound[:0]
	var current inboundPacket
	var lastDestination netip.Addr
	var index int
	f.runPacketLoop(&index, func() {
		for ; index < len(datagrams); index++ {
			datagram := &datagrams[index]
			// An error that does not quote its own destination could name a connection within the tenant, once that is translated.
			if payload := datagram.Data[geneve.HeaderLength:]; current.info.Parse(payload) != nil || current.info.HasInvalidQuote(payload) {
				f.drops.add(0, packet.DropMalformed)
				continue
			}
			if current.info.Destination != lastDestination {
				lastDestination = current.info.Destination
				current.tenantID = 0
				if _, reservation := reservations.FindByAddress(lastDestination); reservation != nil && !reservation.IsReleased() {
					current.tenantID = reservation.TenantID
					if f.denials.isReleasing {
						current.minArrivalUnixNs = getMinArrivalUnixNs(f.gateway.config.State.Registry, reservation)
					}
				}
			}
			if current.tenantID == 0 {
				if !f.deferDenial(now, computeUnownedKey(lastDestination), netip.AddrPort{}, datagram.Data) {
					f.drops.add(0, packet.DropNoPublicAddress)
				}
				continue
			}
			current.datagram, current.index = datagram.Data, index
			f.inbound = append(f.inbound, current)
		}
	}, func() uint64 {
		lastDestination = netip.Addr{} // current.tenantID may be that of the previous destination.
		return 0
	})
	return f.inbound
}

// inboundTraffic holds the header fields that a forwarding port's host without a connection entry would set.
type inboundTraffic struct {
	flags                  geneve.Flags
	service, openerService geneve.Service
}

func classifyInbound(info *packet.Info) inboundTraffic {
	traffic := inboundTraffic{service: geneve.Service{Protocol: info.Protocol, Port: info.DestinationPort}}
	isInitialSYN := info.TCPFlags&(packet.TCPSyn|packet.TCPAck|packet.TCPRst) == packet.TCPSyn
	if info.IsEchoReply() || !info.IsICMP() && !isInitialSYN {
		traffic.openerService = geneve.Service{Protocol: info.Protocol, Port: info.SourcePort | info.EchoID}
	}
	if info.Protocol == packet.ProtocolTCP && !isInitialSYN {
		traffic.flags = geneve.FlagGuess
	}
	return traffic
}

func (f *Forwarder) admitInbound(now time.Time, tenantID uint64, flags geneve.Flags, traffic inboundTraffic, datagram []byte) {
	header := geneve.Header{
		TenantID: tenantID, Source: geneve.Binding{PortID: geneve.ExternalPortID}, Flags: flags | traffic.flags,
		Service: traffic.service, OpenerService: traffic.openerService, ReplyPort: f.gateway.config.Port,
		SubpathIndex: uint8(traffic.service.Port+traffic.openerService.Port) % geneve.SubpathCount,
	}
	header.EncodeUnsealed(datagram)
	isCongested := f.HasBacklog() || f.inboundBacklog.first != nil || f.queueingDelay > MaxQueueingDelay
	// The complement selects another quota than that of the tenant's hosts.
	isLight := !isCongested || f.quotas.take(^tenantID) && !f.inboundBacklog.hasQueue(tenantID)
	hasCapacity := f.gateway.config.Capacity == 0 || !isCongested && f.gateway.limiter.take(now, 1) == 1
	var unknownDigest geneve.TailDigest
	if isLight && hasCapacity {
		f.addJob(now, &header, &unknownDigest, netip.AddrPort{}, datagram)
	} else if !f.inboundBacklog.push(tenantID, &packet.Datagram{Data: datagram}, &unknownDigest) {
		f.drops.add(tenantID, packet.DropOverload)
	}
}

// readInboundNATPort returns the port number that selects a block. Later fragments have it only in header.
func readInboundNATPort(header *geneve.Header, info *packet.Info, payload []byte) uint16 {
	var quoted packet.Info
	switch {
	case info.ParseQuote(payload, &quoted):
		sourcePort, _ := quoted.GetNATPorts()
		return sourcePort
	case header.Service.Protocol == packet.ProtocolICMP:
		return header.OpenerService.Port
	}
	return header.Service.Port
}

// computeInboundVerdict is computeVerdict for a packet from the outside. A returned packet still has its public address, so
// any gateway can decide it again within its tenant.
func (g *Gateway) computeInboundVerdict(state *model.State, tenant *model.Tenant, current *job) verdict {
	r := &current.request
	portID, mapping := external.FindMapping(tenant.GenericTables(), r.destinationAddress, r.natPort)
	if mapping == nil {
		return g.computeInboundBalancedVerdict(state, tenant, current)
	}
	peer := r.getOutsidePeer()
	if reason := g.checkOutsidePeer(state, r.tenantID, mapping, peer); reason != packet.DropNone {
		return verdict{dropReason: reason}
	}
	path := policy.ResolveInbound(tenant, portID, mapping, peer)
	if path.Outcome != policy.Resolved {
		return verdict{dropReason: outcomeDropReasons[path.Outcome]}
	}
	decision, flags := path.JudgeInbound(mapping, r.traffic, &r.quoted)
	if flags == 0 {
		return verdict{dropReason: packet.DropFirewall, ruleID: decision.RuleID}
	}
	permitted := makeHostVerdict(state, tenant, &path, flags)
	permitted.needsTranslation = mapping.Public != mapping.Private || mapping.IsBlock()
	permitted.isForPublicAddress = !mapping.IsBlock()
	return permitted
}

// getOutsidePeer returns the remote address of the connection of a packet from the outside.
func (r *request) getOutsidePeer() netip.Addr {
	if r.quoted.RemoteAddress.IsValid() {
		return r.quoted.RemoteAddress
	}
	return r.sourceAddress
}

// serveInboundBacklog is serveBacklog for a turn that may follow one of the hosts' packets, whose time it must not pay.
func (f *Forwarder) serveInboundBacklog(now time.Time) time.Time {
	startedAt := now
	if f.gateway.config.ReadClock != nil {
		startedAt = f.gateway.config.ReadClock()
	}
	dueAt := f.serveBacklog(startedAt, &f.inboundBacklog)
	if dueAt.Equal(startedAt) {
		return now
	}
	return dueAt
}
