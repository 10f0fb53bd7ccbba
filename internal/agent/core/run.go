package core

import (
	"encoding/binary"
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Transmission is datagrams with one header and one next hop. Sealing them is most of a packet's cost, so it is left
// to the driver, which can do it without access to the Machine.
type Transmission struct {
	destination netip.AddrPort
	header      geneve.Header
	payloads    [][]byte
	keyRing     *geneve.KeyRing
	// replacement is nil unless the payloads are replies through a load balancer.
	replacement *translation
}

// DatagramAllocator provides the buffers of a Transmission.
type DatagramAllocator interface {
	// AllocateDatagram returns the buffer of a UDP payload for destination. It is filled before the next call.
	AllocateDatagram(destination netip.AddrPort, length int) []byte
}

// MarkChecksummed records that the driver computed the transport checksums of the packets.
func (t *Transmission) MarkChecksummed() {
	if t.header.Control == geneve.ControlNone {
		t.header.Flags |= geneve.FlagChecksummed
	}
}

// Seal builds the datagrams. The packets that were passed to the Machine must not have changed since.
func (t *Transmission) Seal(codec *geneve.Codec, allocator DatagramAllocator) {
	const routedDirectly = geneve.FlagDirect | geneve.FlagRouted
	header := t.header
	for _, payload := range t.payloads {
		datagram := allocator.AllocateDatagram(t.destination, geneve.HeaderLength+len(payload))
		copy(datagram[geneve.HeaderLength:], payload)
		if t.replacement != nil {
			t.replacement.rewritePacket(datagram[geneve.HeaderLength:])
		}
		if header.Control == geneve.ControlNone && header.Flags&routedDirectly == routedDirectly {
			packet.DecrementTTL(datagram[geneve.HeaderLength:])
		}
		codec.Seal(t.keyRing, &header, datagram)
		// Only the first datagram requests a confirmation.
		header.Flags &^= geneve.FlagConfirm
		header.Token = 0
	}
}

// measureRun returns the leading packets that one decision covers. info describes the first of them.
func measureRun(packets [][]byte, info *packet.Info, mtu int) [][]byte {
	if len(packets[0]) > info.Length {
		return [][]byte{packets[0][:info.Length]}
	}
	count := 1
	if len(packets) > 1 && info.Length <= mtu && info.StartsRun() {
		for count < len(packets) && info.ContinuesRun(packets[0], packets[count]) {
			count++
		}
	}
	return packets[:count]
}

// describeRun returns the headers of the last packet of a run of packetCount packets with byteCount bytes, whose first has
// the headers first. Consecutive TCP segments are described as one, so that connection tracking sees no gap.
func describeRun(first *packet.Info, last []byte, packetCount, byteCount int) packet.Info {
	info := *first
	info.Length = len(last)
	if info.Protocol == packet.ProtocolTCP {
		info.TCPAcknowledgement = binary.BigEndian.Uint32(last[info.TransportOffset+8:])
		precedingLength := byteCount - len(last) - (packetCount-1)*info.PayloadOffset
		if sequence := binary.BigEndian.Uint32(last[info.TransportOffset+4:]); sequence-info.TCPSequence == uint32(precedingLength) {
			info.Length += precedingLength
		} else {
			info.TCPSequence = sequence
		}
	}
	return info
}

func countBytes(packets [][]byte) (byteCount int) {
	for _, data := range packets {
		byteCount += len(data)
	}
	return byteCount
}
