// Package guest translates between the Ethernet frames of a real guest and the IP packets that a host agent forwards.
// It is the guest's virtual router (ARP, neighbor discovery, DHCP and DHCPv6) and performs its checksum and
// segmentation offloads. It does no I/O, and trusts nothing in a frame.
package guest

import (
	"slices"
	"sync/atomic"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

// Link is the Ethernet link between one guest and its virtual router. The zero value is a link whose port is not
// bound to the host. It is safe for concurrent use.
type Link struct {
	port       atomic.Pointer[core.Port]
	learnedMAC atomic.Pointer[MAC]
}

// SetPort sets the guest's port; nil makes the link inactive.
func (l *Link) SetPort(port *core.Port) { l.port.Store(port) }

// GetGuestMAC returns the address that the guest sends from, or the port's if it has sent nothing yet.
func (l *Link) GetGuestMAC() (mac MAC, isLearned bool) {
	if learned := l.learnedMAC.Load(); learned != nil {
		return *learned, true
	}
	if port := l.port.Load(); port != nil {
		mac = port.MAC
	}
	return mac, false
}

// learnMAC records source as the guest's address. Only a frame that isAuthoritative replaces an earlier address, so
// that other interfaces bridged to the guest's do not divert its packets.
func (l *Link) learnMAC(source MAC, isAuthoritative bool) {
	if learned := l.learnedMAC.Load(); learned == nil || isAuthoritative && *learned != source {
		l.learnedMAC.Store(new(source))
	}
}

// BuildAnnouncements returns the unsolicited frames of an active link: a router advertisement if the port has an IPv6
// address and, while the guest's MAC is unknown, an ARP request or neighbor solicitation for each address.
func (l *Link) BuildAnnouncements() (frames []Frame) {
	port := l.port.Load()
	if port == nil {
		return nil
	}
	if advertisement := buildRouterAdvertisement(port); advertisement != nil {
		frames = append(frames, buildFrame(allNodesMAC, etherTypeIPv6, advertisement))
	}
	if l.learnedMAC.Load() != nil {
		return frames
	}
	for index, address := range port.Addresses {
		if address.Is4() {
			frames = append(frames, buildARP(arpRequest, port.Routers[index], broadcastMAC, address))
		} else {
			frames = append(frames, buildFrame(allNodesMAC, etherTypeIPv6, buildNeighborSolicitation(address)))
		}
	}
	return frames
}

// Batch collects the results of Decode. The zero value is empty.
type Batch struct {
	// Packets are IP packets to forward, with complete checksums.
	Packets [][]byte
	// Replies are the virtual router's frames for the guest.
	Replies []Frame
	// memory holds the elements of Packets.
	memory []byte
}

// Reset empties the batch and invalidates its packets.
func (b *Batch) Reset() { b.Packets, b.Replies, b.memory = b.Packets[:0], nil, b.memory[:0] }

// AddCopy adds a copy of an IP packet to Packets.
func (b *Batch) AddCopy(data []byte) {
	b.memory = append(b.memory, data...)
	b.Packets = append(b.Packets, b.memory[len(b.memory)-len(data):])
}

// Decode adds the packets of a frame from the guest, or the reply to it, to batch. It may modify frame.
func (l *Link) Decode(frame []byte, batch *Batch) packet.DropReason {
	if len(frame) < frameHeaderLength {
		return packet.DropMalformed
	}
	header, payload, port := parseFrameHeader(frame), frame[frameHeaderLength:], l.port.Load()
	if isMulticast := header.source[0]&1 != 0; isMulticast {
		return packet.DropMalformed
	}
	l.learnMAC(header.source, false)
	var info packet.Info
	switch {
	case port == nil:
		return packet.DropPortInactive
	case header.etherType == etherTypeARP:
		return l.answerARP(port, header.source, payload, batch)
	case header.etherType != etherTypeIPv4 && header.etherType != etherTypeIPv6:
		return packet.DropUnsupported
	case info.Parse(payload) != nil || getEtherType(payload) != header.etherType:
		return packet.DropMalformed
	}
	payload = payload[:info.Length]
	l.learnMAC(header.source, slices.Contains(port.Addresses, info.Source))
	answer := findService(port, &info)
	if answer == nil {
		return batch.addPacket(header.offloadHeader, payload, &info)
	}
	// The copy keeps info on the stack for forwarded packets.
	if reply := answer(port, new(info), payload[info.PayloadOffset:]); reply != nil {
		isDHCP := info.Protocol == packet.ProtocolUDP
		l.learnMAC(header.source, isDHCP)
		batch.Replies = append(batch.Replies, buildFrame(header.source, header.etherType, reply))
	}
	return packet.DropNone
}
