package firewall

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/packet"
)

const (
	tcp = packet.ProtocolTCP
	udp = packet.ProtocolUDP
	esp = 50

	syn    = packet.TCPSyn
	synACK = packet.TCPSyn | packet.TCPAck
	ack    = packet.TCPAck
	finACK = packet.TCPFin | packet.TCPAck
	rstACK = packet.TCPRst | packet.TCPAck

	payloadLength = 64
)

// transmission is packets that one port sends.
type transmission struct {
	sender  *port
	packets [][]byte
}

func (t transmission) via(sender *port) transmission { return transmission{sender, t.packets} }

// socket is one end of a connection. It builds packets that Linux accepts as valid.
type socket struct {
	port     *port
	address  netip.AddrPort
	protocol uint8
	peer     *socket
	isOpener bool
	// nextSequence is the sequence number of the next TCP segment.
	nextSequence uint32
}

func (p *port) bind(portNumber uint16) *socket {
	return &socket{port: p, address: netip.AddrPortFrom(p.Address, portNumber)}
}

// bindOutside returns a socket behind the first router.
func (n *network) bindOutside(portNumber uint16) *socket {
	return &socket{port: n.firstRouter, address: netip.AddrPortFrom(makeAddress(n.outside, 7), portNumber)}
}

func pairSockets(protocol uint8, opener, acceptor *socket) (*socket, *socket) {
	opener.protocol = protocol
	opener.peer = acceptor
	opener.isOpener = true
	opener.nextSequence = 1<<32 - 100
	acceptor.protocol = protocol
	acceptor.peer = opener
	acceptor.nextSequence = 5000
	return opener, acceptor
}

func (s *socket) wrap(data []byte) transmission { return transmission{s.port, [][]byte{data}} }

// buildSegment returns the next TCP segment, which has a payload if its only flag is ACK.
func (s *socket) buildSegment(flags uint8) transmission {
	var payload []byte
	if flags == ack {
		payload = make([]byte, payloadLength)
	}
	data := packet.AppendTCP(nil, s.address, s.peer.address, flags, payload)
	segment := data[packet.GetIPHeaderLength(s.address.Addr()):]
	binary.BigEndian.PutUint32(segment[4:], s.nextSequence)
	if flags&ack != 0 {
		binary.BigEndian.PutUint32(segment[8:], s.peer.nextSequence)
	}
	packet.SetTransportChecksum(segment, s.address.Addr(), s.peer.address.Addr(), tcp)
	s.nextSequence += uint32(len(payload))
	if flags&(packet.TCPSyn|packet.TCPFin) != 0 {
		s.nextSequence++
	}
	return s.wrap(data)
}

// buildStraySegment returns a segment whose sequence number the peer does not accept.
func (s *socket) buildStraySegment(flags uint8) transmission {
	stray := *s
	stray.nextSequence -= 1 << 20
	return stray.buildSegment(flags)
}

// buildData returns a packet with a payload. In ICMP, the opener sends echo requests and its peer echo replies.
func (s *socket) buildData() transmission {
	source := s.address.Addr()
	destination := s.peer.address.Addr()
	payload := make([]byte, payloadLength)
	switch {
	case s.protocol == tcp:
		return s.buildSegment(ack)
	case s.protocol == udp:
		return s.wrap(packet.AppendUDP(nil, s.address, s.peer.address, payload))
	case s.protocol == esp:
		header := packet.AppendIPHeader(nil, source, destination, esp, packet.DefaultTTL, payloadLength)
		return s.wrap(append(header, payload...))
	case s.isOpener:
		return s.wrap(packet.AppendEchoRequest(nil, source, destination, s.address.Port(), 1, payload))
	}
	return s.wrap(packet.AppendEchoReply(nil, source, destination, s.peer.address.Port(), 1, payload))
}

// buildError returns an ICMP "packet too big" error from source that quotes a packet of s, without its sender.
func (s *socket) buildError(source netip.Addr) transmission {
	quotedSender := *s
	quoted := quotedSender.buildData().packets[0]
	if source.Is4() {
		return s.wrap(packet.AppendICMP(nil, source, s.address.Addr(), packet.ICMPUnreachable, 4, 1280, quoted))
	}
	return s.wrap(packet.AppendICMP(nil, source, s.address.Addr(), packet.ICMPv6PacketTooBig, 0, 1280, quoted))
}

// buildErrorFrom is buildError from the own address of sender.
func (s *socket) buildErrorFrom(sender *port) transmission {
	return s.buildError(sender.Address).via(sender)
}

// buildPeerError is buildError from the peer.
func (s *socket) buildPeerError() transmission {
	return s.buildError(s.peer.address.Addr()).via(s.peer.port)
}

// buildFragments returns the result of buildData as two fragments of the datagram with id.
func (s *socket) buildFragments(id uint16) transmission {
	const firstLength = 40
	source := s.address.Addr()
	destination := s.peer.address.Addr()
	content := s.buildData().packets[0][packet.GetIPHeaderLength(source):]
	result := transmission{sender: s.port}
	for index, part := range [][]byte{content[:firstLength], content[firstLength:]} {
		offset := uint16(index * firstLength)
		moreFragments := uint16(1 - index)
		var header []byte
		if source.Is4() {
			header = packet.AppendIPHeader(nil, source, destination, s.protocol, packet.DefaultTTL, len(part))
			binary.BigEndian.PutUint16(header[4:], id)
			binary.BigEndian.PutUint16(header[6:], moreFragments<<13|offset>>3)
			packet.SetIPv4Checksum(header)
		} else {
			const fragmentHeader = 44
			header = packet.AppendIPHeader(nil, source, destination, fragmentHeader, packet.DefaultTTL, 8+len(part))
			header = binary.BigEndian.AppendUint16(append(header, s.protocol, 0), offset|moreFragments)
			header = binary.BigEndian.AppendUint32(header, uint32(id))
		}
		result.packets = append(result.packets, slices.Concat(header, part))
	}
	return result
}
