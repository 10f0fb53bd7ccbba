// Package guest translates between the Ethernet frames of a real guest and the IP packets that a host agent forwards.
// It is the guest's virtual router (ARP, neighbor discovery, DHCP and DHCPv6) and performs its checksum and
// segmentation offloads. It does no I/O, and trusts nothing in a frame.
package guest

import (
	"cmp"
	"net/netip"
	"sync/atomic"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

// Link is the Ethernet link between one guest and its virtual router. The zero value is a link whose port is not
// bound to the host. It is safe for concurrent use.
type Link struct {
	// Neighbors holds the MACs of the guest's addresses.
	Neighbors NeighborTable

	port       atomic.Pointer[core.Port]
	advertiser advertiser
}

// unboundPort stands for the port of an inactive link. The router still resolves addresses on such a link, because
// a guest repeats an unanswered query only after a second, and its port may arrive at any time.
var unboundPort = &core.Port{Message: &sessionv1.Port{}}

// SetPort sets the guest's port; nil makes the link inactive.
func (l *Link) SetPort(port *core.Port) {
	if port != nil {
		l.advertiser.setPort(port)
	}
	l.port.Store(port)
	l.Neighbors.setPort(port)
}

// BuildAnnouncements returns the unsolicited frames of an active link: its router advertisement.
func (l *Link) BuildAnnouncements() []Frame {
	if l.port.Load() == nil {
		return nil
	}
	return []Frame{buildFrame(allNodesMAC, etherTypeIPv6, l.advertiser.buildAdvertisement())}
}

// Batch collects the results of Decode. The zero value is empty.
type Batch struct {
	// Segmenter has the IP packets to forward.
	virtio.Segmenter
	// Replies are the virtual router's frames for the guest.
	Replies []Frame
	// Probes ask the guest who has one of its addresses. They are to be sent before Replies.
	Probes []Frame
	// RouterSegments are the guest's TCP packets for the virtual router. They refer to the frames.
	RouterSegments [][]byte
	// DeferredFrames are the decoded frames whose reply depends on the answer to a probe. The caller should decode a
	// copy of each again after ProbeTimeout, which may defer it again.
	DeferredFrames [][]byte
}

// Reset empties the batch and invalidates its packets.
func (b *Batch) Reset() {
	b.Segmenter.Reset()
	*b = Batch{Segmenter: b.Segmenter}
}

// Decode adds the packets of a frame from the guest, or the reply to it, to batch. It may modify frame.
func (l *Link) Decode(frame []byte, batch *Batch) packet.DropReason {
	if len(frame) < frameHeaderLength {
		return packet.DropMalformed
	}
	header := parseFrameHeader(frame)
	if isMulticast := header.source[0]&1 != 0; isMulticast {
		return packet.DropMalformed
	}
	port := cmp.Or(l.port.Load(), unboundPort)
	if header.etherType == etherTypeARP {
		return l.answerARP(port, header.source, frame[frameHeaderLength:], batch)
	}
	if header.etherType != etherTypeIPv4 && header.etherType != etherTypeIPv6 {
		// A hypervisor announces the MAC of a migrated VM in a RARP frame.
		l.Neighbors.learnMAC(netip.Addr{}, header.source, basisEstablished, batch)
		return packet.DropUnsupported
	}
	var info packet.Info
	data, err := virtio.ParsePacket(header.offload, frame[frameHeaderLength:], &info)
	if err != nil || getEtherType(data) != header.etherType {
		return packet.DropMalformed
	}
	l.Neighbors.learnMAC(info.Source, header.source, basisEstablished, batch)
	body := data[info.PayloadOffset:]
	answer := findService(port, header.source, &info, body)
	switch {
	case answer == nil && port == unboundPort:
		return packet.DropPortInactive
	case answer == nil && isRouterSegment(port, &info):
		batch.RouterSegments = append(batch.RouterSegments, data)
		return packet.DropNone
	case answer == nil:
		return batch.AddPacket(header.offload, ethernetHeaderLength, data, &info)
	}
	r := &request{link: l, port: port, batch: batch, sourceMAC: header.source, info: info, data: data, body: body}
	reply, reason := answer(r)
	if r.isDeferred {
		batch.DeferredFrames = append(batch.DeferredFrames, frame)
	} else if reply != nil {
		batch.Replies = append(batch.Replies, buildIPFrame(header.source, reply))
	}
	return reason
}
