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

// Uplink takes the packets of one Forwarder for the outside.
type Uplink interface {
	// Send queues an IP packet, which stays unchanged until the next Flush. hasValidChecksum is true if its source host
	// has computed the transport checksum.
	Send(data []byte, hasValidChecksum bool)
	Flush()
}

// SetUplink must precede the first Receive. The Forwarder uses uplink only while the Gateway's uplink is open.
func (f *Forwarder) SetUplink(uplink Uplink) { f.uplink = uplink }

// outboundAction is what becomes of a packet whose destination is the outside.
type outboundAction uint8

const (
	notOutbound outboundAction = iota
	// translateSource has the public address in verdict.nextHop, with the NAT port or 0.
	translateSource
	// requireProposal is for a packet that needs a NAT port and has none. verdict.nextHop is its source host.
	requireProposal
)

// computeOutboundVerdict completes computeVerdict for a path to the outside, whose judgement has given flags.
func (g *Gateway) computeOutboundVerdict(state *model.State, r *request, path *policy.Path, flags geneve.Flags) verdict {
	if flags&geneve.FlagDecided == 0 {
		// The outside has no connection table that could meet a condition.
		return verdict{dropReason: packet.DropFirewall}
	}
	mapping, natPort := path.SelectMapping(r.natPort != 0), uint16(0)
	if mapping.IsBlock() {
		natPort = r.natPort
	}
	if reason := g.checkOutsidePeer(state, r.tenantID, mapping, r.destinationAddress); reason != packet.DropNone {
		return verdict{dropReason: reason}
	}
	switch {
	case !mapping.IsBlock() || mapping.ContainsPort(natPort):
		return verdict{outbound: translateSource, nextHop: netip.AddrPortFrom(mapping.Public, natPort)}
	case natPort != 0:
		return verdict{dropReason: packet.DropNoTranslation}
	}
	host, _ := state.Registry.Host(path.Source.HostID())
	return verdict{outbound: requireProposal, nextHop: host.UnderlayAddress}
}

func (g *Gateway) checkOutsidePeer(state *model.State, tenantID uint64, mapping *external.Mapping, peer netip.Addr) packet.DropReason {
	return policy.CheckOutsidePeer(state.Registry, g.uplinks.serverAddresses.Load(), state.Positions.Epoch, tenantID, mapping, peer)
}

// sendOutbound writes a permitted packet to the uplink, or passes it on unchanged.
func (f *Forwarder) sendOutbound(now time.Time, current *job) packet.DropReason {
	header := &current.header
	payload := current.datagram[geneve.HeaderLength:]
	var info packet.Info
	_ = info.Parse(payload) // It succeeded in addJob.
	nextHop, family := current.verdict.nextHop, getFamily(info.Destination)
	switch {
	case current.verdict.outbound == requireProposal:
		if header.Flags&geneve.FlagReturned == 0 && header.Destination.PortID == 0 {
			return selectUnmappedReason(&info)
		}
		// An earlier decision has overwritten the proposal with a destination. The source host makes it again.
		header.Flags &^= geneve.FlagReturned
		header.Destination, header.Token, header.Balancing = geneve.Binding{}, 0, 0
	case f.uplink != nil && f.gateway.uplinks.canSend(header, family):
		if nextHop != netip.AddrPortFrom(info.Source, 0) {
			packet.TranslateSource(payload, &info, nextHop.Addr(), nextHop.Port())
		}
		if isReplyToSilentOpener(header) {
			f.reportSilentOpener(now, header, nextHop.Addr(), info.Destination)
		}
		f.uplink.Send(payload[:info.Length], header.Flags&geneve.FlagChecksummed != 0)
		f.outboundCount++
		return packet.DropNone
	case header.HopCount == 0 && f.gateway.uplinks.arePeersSilent():
		// This gateway may be cut from the others. The source host tries another one, which does not return the packet again.
		nextHop = header.GetReplyAddress(current.sender)
	default:
		if nextHop = f.gateway.uplinks.selectPeer(header, current.sender, family); !nextHop.IsValid() {
			return packet.DropNoUplink
		}
	}
	if !header.AddHop() {
		return packet.DropHopLimit
	}
	f.Counters.Passed.Add(1)
	header.Flags &^= geneve.VerdictFlags | geneve.FlagConfirm
	header.SubpathIndex = 0 // The peer has answered a probe on this subpath.
	header.ReplyPort = f.gateway.config.Port
	f.codec.Reseal(f.ring, header, current.datagram, &current.digest)
	f.output.Send(nextHop, current.datagram)
	return packet.DropNone
}

// selectUnmappedReason tells a packet for which its host has found no NAT port from one that cannot get any.
func selectUnmappedReason(info *packet.Info) packet.DropReason {
	isSYN := info.TCPFlags&(packet.TCPSyn|packet.TCPAck) == packet.TCPSyn
	if isSYN || info.Protocol == packet.ProtocolUDP || info.IsEchoRequest() {
		return packet.DropNATExhausted
	}
	return packet.DropNoTranslation
}

// flushUplink is the part of flush for a Forwarder with an uplink.
func (f *Forwarder) flushUplink() {
	f.uplink.Flush()
	f.Counters.Outbound.Add(f.outboundCount)
	f.outboundCount = 0
}
