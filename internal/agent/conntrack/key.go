package conntrack

import (
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// side is one end of a connection.
type side uint8

const (
	sideLocal side = iota
	sidePeer
)

func (s side) getOpposite() side { return 1 - s }

// key identifies a connection from the local port's side. It has no padding, so it is hashed as one block of memory.
// An ICMP echo exchange has its identifier in remotePort and the side that sends the requests in localPort, because
// two ports can ping each other with the same identifier.
type key struct {
	localAddress, remoteAddress [16]byte
	localPort, remotePort       uint16
	protocol                    uint16
}

func (k key) isTCP() bool { return uint8(k.protocol) == packet.ProtocolTCP }

func (k key) isEcho() bool {
	return uint8(k.protocol) == packet.ProtocolICMP || uint8(k.protocol) == packet.ProtocolICMPv6
}

// makeKey returns the key of a packet from sender. isTracked is false for ICMP messages other than echo.
func makeKey(info *packet.Info, sender side) (connection key, isTracked bool) {
	connection = key{
		localAddress: info.Source.As16(), remoteAddress: info.Destination.As16(),
		localPort: info.SourcePort, remotePort: info.DestinationPort, protocol: uint16(info.Protocol),
	}
	if sender == sidePeer {
		connection.localAddress, connection.remoteAddress = connection.remoteAddress, connection.localAddress
		connection.localPort, connection.remotePort = connection.remotePort, connection.localPort
	}
	if !info.IsICMP() {
		return connection, true
	}
	requester := sender
	if info.IsEchoReply() {
		requester = sender.getOpposite()
	}
	connection.localPort = uint16(requester)
	connection.remotePort = info.EchoID
	return connection, info.IsEchoRequest() || info.IsEchoReply()
}

// makeFragmentKey returns the key of an inbound reply's later fragment, whose ports are only in header.
func makeFragmentKey(info *packet.Info, header *geneve.Header) key {
	return key{
		localAddress: info.Destination.As16(), remoteAddress: info.Source.As16(),
		localPort: header.Service.Port, remotePort: header.OpenerService.Port, protocol: uint16(header.Service.Protocol),
	}
}
