package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// handleControl handles a control message that authenticate has accepted.
func (f *Forwarder) handleControl(now time.Time, header *geneve.Header, datagram *packet.Datagram) {
	switch header.Control {
	case geneve.ControlGatewayProbe:
		f.sendAnswer(*header, geneve.ControlGatewayReply, datagram.Source, datagram.Data[geneve.HeaderLength:])
	case geneve.ControlVersionQuery:
		f.gateway.readState(func(state *model.State) { header.Version = getTenantVersion(state, header.TenantID) })
		f.sendAnswer(*header, geneve.ControlVersionAnswer, datagram.Source, nil)
	case geneve.ControlVersionAnswer:
		f.gateway.hold.recordAnswer(now, datagram.Source, header.TenantID, header.Version)
	case geneve.ControlPortQuery:
		f.answerPortQuery(header, datagram)
	case geneve.ControlFenceQuery:
		f.answerFenceQuery(header, datagram)
	case geneve.ControlHostReply:
		f.gateway.hosts.recordAnswer(now, datagram.Source, header.GatewayToken)
		f.gateway.uplinks.isolation.recordAnswer(now)
	case geneve.ControlDetour:
		f.handleDetourProbe(now, header, datagram)
	case geneve.ControlUplinkProbe:
		f.handleUplinkProbe(now, header, datagram.Source, datagram.Data[geneve.HeaderLength:])
	case geneve.ControlOutsideFragment:
		f.receivePassedFragment(now, datagram)
	case geneve.ControlOpenerReport:
		f.gateway.history.recordOpener(now, header)
	case geneve.ControlHealthQuery:
		f.handleHealthQuery(now, header, datagram)
	case geneve.ControlRelay:
		f.relayMessage(now, header, datagram)
	default:
		f.drops.add(header.TenantID, packet.DropMisdirected)
	}
}

// handleDetourProbe records the answer to a probe of this gateway, or relays a peer's probe or its answer.
// An unverified gateway relays none, because it would drop the packets of the detour.
func (f *Forwarder) handleDetourProbe(now time.Time, header *geneve.Header, datagram *packet.Datagram) {
	if header.HopCount > 0 {
		host, _ := geneve.CutRelayAddress(datagram.Data[geneve.HeaderLength:])
		f.gateway.recordProbeAnswer(now, host, datagram.Source, int64(header.Version))
		return
	}
	var isUnverified bool
	f.gateway.readState(func(state *model.State) { isUnverified = state.IsUnverified })
	if !isUnverified {
		f.relayMessage(now, header, datagram)
	}
}

// answerPortQuery tells a host where a port is bound. A gateway whose state is too old does not answer.
func (f *Forwarder) answerPortQuery(header *geneve.Header, datagram *packet.Datagram) {
	var address netip.AddrPort
	var isKnown bool
	f.gateway.readState(func(state *model.State) { address, isKnown = locatePort(state, header) })
	if isKnown {
		body := geneve.EncodeLocation(address)
		f.sendAnswer(*header, geneve.ControlPortAnswer, datagram.Source, body[:])
	}
}

// answerFenceQuery tells a host that it is fenced, or that it is not in a later epoch than its own. A query with a body
// is not authenticated, so only an answer may be sent back: any other body could be a query for the next gateway.
func (f *Forwarder) answerFenceQuery(header *geneve.Header, datagram *packet.Datagram) {
	query := header.GetFenceMessage()
	if query.Nonce == 0 {
		query.Epoch = model.UnknownEpoch
	}
	var epoch uint64
	var isFenced bool
	f.gateway.readState(func(state *model.State) {
		epoch = state.Positions.Epoch
		isFenced = state.IsHostRetired(query.HostID, query.Epoch)
	})
	header.SetFenceMessage(geneve.FenceMessage{HostID: query.HostID, Epoch: epoch, Nonce: query.Nonce})
	var sealed geneve.Header
	switch body := datagram.Data[geneve.HeaderLength:]; {
	case len(body) == 0 && isFenced:
		f.sendAnswer(*header, geneve.ControlFenceAnswer, datagram.Source, nil)
	case len(body) == 0 && epoch > query.Epoch:
		f.sendAnswer(*header, geneve.ControlNoFenceAnswer, datagram.Source, nil)
	case !isFenced || !f.gateway.isServing.Load():
	case len(body) != geneve.HeaderLength || sealed.Decode(body) != nil || sealed.Control != geneve.ControlFenceAnswer:
		f.drops.add(0, packet.DropMalformed)
	case epoch >= sealed.GetFenceMessage().Epoch: // A later epoch may have undone the fence.
		f.output.Send(datagram.Source, body)
		f.Counters.Answered.Add(1)
	}
}

// locatePort sets the Version and the Destination of the answer to query, and returns the address of the port's host.
func locatePort(state *model.State, query *geneve.Header) (address netip.AddrPort, isKnown bool) {
	query.Destination = geneve.Binding{}
	tenant := state.GetTenant(query.TenantID)
	if tenant == nil || tenant.Version() < query.Version {
		return address, tenant == nil && state.IsTenantDeleted(query.TenantID)
	}
	query.Version = tenant.Version()
	if port, exists := tenant.Port(query.Source.PortID); exists {
		query.Destination = geneve.Binding{PortID: port.ID(), Generation: uint64(port.Generation())}
		if host, isRegistered := state.Registry.Host(port.HostID()); isRegistered {
			address = host.UnderlayAddress
		}
	}
	return address, true
}

// relayMessage passes a ControlRelay or ControlDetour message on like a data packet.
func (f *Forwarder) relayMessage(now time.Time, header *geneve.Header, datagram *packet.Datagram) {
	body := datagram.Data[geneve.HeaderLength:]
	receiver, _ := geneve.CutRelayAddress(body)
	if !receiver.IsValid() || !header.AddHop() {
		f.drops.add(header.TenantID, packet.DropMalformed)
		return
	}
	if header.Flags&geneve.FlagConfirm != 0 {
		f.sendAnswer(*header, geneve.ControlGatewayReply, datagram.Source, nil)
	}
	geneve.AppendRelayAddress(body[:0], datagram.Source)
	f.gateway.hosts.selectSubpath(now, header, receiver, len(body))
	f.sendControl(header, receiver, body)
}

// sendAnswer sends header back as a control message of answerType, if the gateway is serving.
// An answer is never longer than its request, so replayed requests amplify nothing.
func (f *Forwarder) sendAnswer(
	header geneve.Header, answerType geneve.ControlType, destination netip.AddrPort, body []byte,
) {
	if f.gateway.isServing.Load() {
		header.Control = answerType
		f.sendControl(&header, destination, body)
		f.Counters.Answered.Add(1)
	}
}

func (f *Forwarder) sendControl(header *geneve.Header, destination netip.AddrPort, body []byte) {
	header.ReplyPort = f.gateway.config.Port
	start := len(f.controlBuffer)
	f.controlBuffer = append(append(f.controlBuffer, make([]byte, geneve.HeaderLength)...), body...)
	f.codec.Seal(f.ring, header, f.controlBuffer[start:])
	f.output.Send(destination, f.controlBuffer[start:])
}
