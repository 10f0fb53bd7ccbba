package geneve

import "fathom.example/fathom/internal/network/packet"

// Balancing is the state of a packet whose destination port is a backend of a load balancer. Any value but 0 has Balanced,
// and selects format 2. The low four bits are the attempt.
type Balancing uint8

// Bits of Balancing.
const (
	// Balanced lets the destination host refuse the packet, which then goes to the next backend.
	Balanced Balancing = 0x40
	// Final forbids a refusal.
	Final Balancing = 0x20
	// Pinned says that the connection is known to belong to Destination.PortID.
	Pinned Balancing = 0x10

	// FinalAttempt is the highest attempt, which always has Final.
	FinalAttempt = 15
)

// ControlPinRelease tells the host of the binding Destination that a gateway has passed over the backend in OpenerPortID for the
// packet in the body, which that binding has sent.
const ControlPinRelease ControlType = 20

// GetAttempt returns the number of backends that have refused the packet.
func (b Balancing) GetAttempt() uint8 { return uint8(b & FinalAttempt) }

// pinMarker is in the Destination.Generation of a source host's pin. No port has that many bindings.
const pinMarker = 1 << 31

// unknownPinOffset replaces the offset of a pin's version that the host has lost.
const unknownPinOffset = pinMarker - 1

// SetPin asks for the backend portID, which has answered at version, or 0. It keeps format 1 and the packet's Version, because a host
// cannot tell a load balancer from a router. Other destinations ignore it. With portID 0, a backend states the version of
// the request that it answers.
func (header *Header) SetPin(portID, version uint64) {
	offset := min(max(version, header.Version)-header.Version, unknownPinOffset)
	if version == 0 {
		offset = unknownPinOffset
	}
	header.Destination = Binding{portID, pinMarker | offset}
}

func (header *Header) hasSourcePin() bool { return header.Destination.Generation&pinMarker != 0 }

// GetPinVersion returns the version of SetPin, or 0. A gateway below it cannot tell a new backend from a removed one.
func (header *Header) GetPinVersion() uint64 {
	if !header.hasSourcePin() || header.Destination.Generation == pinMarker|unknownPinOffset {
		return 0
	}
	return header.Version + header.Destination.Generation - pinMarker
}

// GetPinnedPortID returns the backend that the packet asks for, or 0.
func (header *Header) GetPinnedPortID() uint64 {
	switch {
	case header.Balancing&Pinned != 0, header.hasSourcePin():
		return header.Destination.PortID
	case header.Balancing == 0 && header.Flags&FlagReply != 0: // An agent of feature version 4 sets no pin.
		return header.OpenerPortID
	}
	return 0
}

// IsAnswered reports whether the source port has opened the packet's flow, which is not TCP, and has had a reply. It is also
// true for an unanswered echo request.
func (header *Header) IsAnswered() bool {
	return header.OpenerService.Protocol == 0 || header.Flags&FlagReply == 0 && header.OpenerPortID == header.Source.PortID
}

// Refuse turns the header of a balanced packet from a gateway into that of the packet's refusal. It takes back the gateway's
// hop, because the attempt bounds the refusals.
func (header *Header) Refuse() {
	header.Balancing = Balanced | Balancing(min(header.Balancing.GetAttempt()+1, FinalAttempt))
	header.Destination.Generation = 0
	header.Flags &^= VerdictFlags | FlagConfirm | FlagReturned
	header.Token, header.GatewayToken = 0, 0
	header.HopCount = max(header.HopCount, 1) - 1
}

// AsksForFlow reports whether a balanced packet looks for the backend of its flow, and otherwise opens a new one at any backend.
func (header *Header) AsksForFlow() bool {
	return header.OpenerPortID == UnknownOpener && header.Service.Protocol != packet.ProtocolTCP
}

// GetRefusingPortID returns the backend whose host has called Refuse, or 0.
func (header *Header) GetRefusingPortID() uint64 {
	if header.Balancing&(Balanced|Pinned) == Balanced && header.Destination.Generation == 0 {
		return header.Destination.PortID
	}
	return 0
}
