// Package geneve encodes and authenticates the datagrams that hosts and gateways exchange: a Geneve
// header (RFC 8926) with one critical option, followed by an IP packet or a control message's body.
// docs/packet-format.md specifies the bytes.
package geneve

import (
	"bytes"
	"encoding/binary"
	"errors"
)

const (
	// HeaderLength is the length of the Geneve header with its option. The payload follows.
	HeaderLength = 112
	// MaxHopCount is how many times a packet may be sent again after its source host sent it.
	MaxHopCount = 16
	// UnknownOpener is the OpenerPortID of a packet without FlagReply whose source host may have lost the connection's entry.
	// In a packet from the outside, it says that the flow is older than the destination's binding, and that a change may have revoked it.
	UnknownOpener = 1<<64 - 1
	// ExternalPortID is the source port of a packet from the outside. No shard issues it.
	ExternalPortID = 1<<64 - 2
)

// Byte offsets in the datagram. The exported ones are for kernel packet filters.
const (
	offsetReplyPort             = 4
	offsetSubpathIndex          = 6
	offsetServiceFlags          = 7
	offsetOption                = 8
	offsetOptionType            = 10
	offsetKeyID                 = 12
	OffsetTenantID              = 16
	offsetVersion               = 24
	OffsetSourcePortID          = 32
	offsetSourceGeneration      = 40
	OffsetDestinationPortID     = 48
	offsetToken                 = 56
	offsetDestinationGeneration = 60
	offsetNATPort               = 62
	offsetOpenerPortID          = 64
	OffsetFlags                 = 72
	offsetHopCount              = 73
	OffsetControl               = 74
	offsetConnectionFlags       = 75
	offsetService               = 76
	offsetOpenerService         = 80
	offsetNonce                 = 84
	offsetTag                   = 96
)

const (
	// versionAndOptionLength is the first byte: Geneve version 0 and the option's length in words.
	versionAndOptionLength = (HeaderLength - offsetOption) / 4
	controlBit             = 0x80
	criticalBit            = 0x40

	etherTypeIPv4    = 0x0800
	etherTypeIPv6    = 0x86dd
	etherTypeControl = 0x88b5 // IEEE 802 local experimental.

	// optionHeader has an experimental class, a critical type that is the format's version, and the data
	// length in words.
	optionHeader       = 0xff46<<16 | 0x81<<8 | (HeaderLength-offsetKeyID)/4
	optionHeader2      = optionHeader + 1<<8
	optionReservedBits = 0xe0

	// translateBit is in the byte at offsetServiceFlags of format 2. Without it, that byte is a Balancing.
	translateBit = 0x80
)

// Flags is a set of per-packet flags.
type Flags uint16

// Flag values.
const (
	// FlagReply marks a reply or a related ICMP error; OpenerPortID and OpenerService are valid.
	FlagReply Flags = 1 << iota
	// FlagDirect marks a packet that its source host sent by a direct rule. Gateways clear it.
	FlagDirect
	// FlagReturned is set by a host that sends the packet back to a gateway. Destination is unchanged
	// if that host has the binding, and otherwise zero. The gateway keeps it only if it resolves the same Destination.
	FlagReturned
	// FlagDecided is set by the gateway that permitted the packet at Version. Gateways ignore it on input.
	FlagDecided
	// FlagRouted says that the TTL was decremented. Whoever first forwards the packet by a route
	// (a gateway, or the source host by a direct rule) decrements the TTL and sets it. Nobody clears
	// it, so a returned packet is not decremented twice.
	FlagRouted
	// FlagConfirm asks the receiver to confirm that the path works. A ready gateway answers with a
	// ControlGatewayReply without a body, whatever becomes of the packet.
	FlagConfirm
	// FlagHeld is set by a host that returns the packet because its binding did not arrive in time. Nobody clears it.
	FlagHeld
	// FlagForwarded says that the source address is not one of the source port's own.
	FlagForwarded
	// FlagGuess marks a TCP segment whose source host does not know from a handshake who opened the connection.
	FlagGuess
	// FlagYielded, with FlagReply, says that the source port was the opener until the rules denied its opening.
	FlagYielded
	// FlagOpeningDenied says that the rules deny a connection from the destination to the source's OpenerService.
	FlagOpeningDenied
	// FlagIfDestinationOpened and FlagIfPeerOpened replace FlagDecided in a conditional packet. The destination host
	// delivers it only if its port has sent a packet of the connection, and if that end opened the connection.
	FlagIfDestinationOpened
	FlagIfPeerOpened
	// FlagUnlessGuess adds the condition that the opener is not a guess, because a deny rule matches the connection.
	// Without either of those flags, the destination must have opened the connection to the source port, and had an answer.
	FlagUnlessGuess
	// FlagChecksummed says that the source host computed the transport checksum, so nobody needs to verify it.
	FlagChecksummed
	// FlagOpenerActive, with FlagReply, says that the source port has just received a packet from the opener.
	FlagOpenerActive

	// ConditionalFlags are the flags of which a conditional packet has at least one.
	ConditionalFlags = FlagIfDestinationOpened | FlagIfPeerOpened | FlagUnlessGuess
	// VerdictFlags are valid only for the decision that set them.
	VerdictFlags = FlagDecided | FlagOpeningDenied | ConditionalFlags
)

// ControlType identifies a control message (Geneve O bit), whose payload is opaque to this package.
type ControlType uint8

// Control message types.
const (
	// ControlNone marks a data packet.
	ControlNone ControlType = 0
	// ControlGatewayProbe asks a gateway whether it forwards. A ready gateway sends the same header
	// fields and body to the datagram's UDP source, as a ControlGatewayReply.
	ControlGatewayProbe ControlType = 1
	ControlGatewayReply ControlType = 2
	// ControlVersionQuery asks a peer gateway for its version of TenantID. A ready gateway puts that
	// in the Version of a ControlVersionAnswer.
	ControlVersionQuery  ControlType = 3
	ControlVersionAnswer ControlType = 4
	// ControlPortQuery asks a gateway for the binding of Source.PortID at Version or later. Its ControlPortAnswer has
	// the gateway's Version, the binding in Destination (zero for a deleted port), and the host's address as its body.
	ControlPortQuery  ControlType = 5
	ControlPortAnswer ControlType = 6
	// ControlRelay goes from one host to another through a gateway. Its body starts with the address of the receiving
	// host, which the gateway replaces with that of the sending one.
	ControlRelay ControlType = 7
	// ControlHostReply answers a gateway's packet with FlagConfirm, whose GatewayToken and SubpathIndex it repeats.
	ControlHostReply ControlType = 8
	// ControlDetour checks a path from a gateway to a host. A peer gateway passes it on like a ControlRelay, and the host
	// sends its Version and its body back through that peer. With FlagConfirm, it checks the path without a peer.
	ControlDetour ControlType = 9
	// ControlUplinkProbe asks a peer gateway whether its uplink is open. The peer sends it back with FlagReply, and with
	// its status in Version. A host relays both if they have a relay address as their body and a HopCount of 0.
	ControlUplinkProbe ControlType = 13
	// ControlOutsideFragment passes a fragment from the outside, its body, to the gateway that tracks its datagram.
	ControlOutsideFragment ControlType = 14
	// ControlNameQuery asks a gateway for a name or an address of TenantID, on behalf of the binding Source, at Version or
	// later. The answer has FlagReply, the gateway's Version, and the query's other fields. Package namequery has the bodies.
	ControlNameQuery ControlType = 15
	// ControlFirstHostType is the first of the types that hosts define for messages between hosts.
	ControlFirstHostType ControlType = 16
	// ControlOpenerReport answers a packet from the outside that has a Token, but neither FlagReturned nor FlagRouted. It repeats
	// that Token, and has FlagReply if the outside has opened the flow. Between uplinks it has no Token, the flow's hash in Version,
	// and the port's binding in Source.
	ControlOpenerReport ControlType = 21
)

// Binding identifies one placement of a port on a host.
type Binding struct {
	PortID     uint64
	Generation uint64
}

// Service is what firewall rules match besides addresses and tags.
type Service struct {
	// Protocol is the IP protocol number.
	Protocol uint8
	// Port is the transport destination port, or 0 for a protocol without ports.
	Port uint16
}

// Header holds the fields of the Geneve option, apart from those for authentication.
type Header struct {
	TenantID uint64
	// Version is the lowest tenant version at which a gateway may decide; with FlagDecided, the
	// version at which it did.
	Version uint64
	Source  Binding
	// Destination is zero from a source host to a gateway, unless the packet has a pin. See GetPinnedPortID.
	Destination Binding
	// OpenerPortID is the port that opened the connection. It is valid with FlagReply. Otherwise it is 0, UnknownOpener
	// or, with FlagForwarded, the source port of a flow that it has opened and that was answered through it. An ICMP error
	// names the other forwarding port through which its connection was opened.
	OpenerPortID uint64
	// Service is the packet's own; for a non-first fragment, that of its datagram.
	Service Service
	// OpenerService is that of the reversed direction, with FlagReply that of the connection's opening. It is zero if
	// nobody needs it. An echo reply with FlagForwarded has its identifier as the port.
	OpenerService Service
	// Token is opaque to gateways. A host puts it in a returned packet or in a request for confirmation, and recognizes
	// it when the packet or the answer arrives. A gateway clears it for any other host, because agents of the first
	// release read its bytes as part of the destination's generation.
	Token uint32
	// GatewayToken identifies a gateway's request for confirmation. It occupies the first byte of each service's word.
	// A data packet for a gateway has its host's removal stamp here instead.
	GatewayToken uint16
	Flags        Flags
	// HopCount is 0 from the source host. Whoever sends the packet again calls AddHop.
	HopCount uint8
	Control  ControlType
	// SubpathIndex selects the outer source port, and so the route in a network with equal-cost multipath routing. It is
	// below SubpathCount. An answer has the index of its request.
	SubpathIndex uint8
	// NeedsTranslation says that the inner destination is a public address, which the destination host rewrites. It
	// selects format 2.
	NeedsTranslation bool
	// Balancing is 0 if NeedsTranslation is true.
	Balancing Balancing
	// ReplyPort is the UDP port on which the sender receives, or 0 if that is its only source port.
	ReplyPort uint16
	// NATPort is the source port that the source host proposes in case the packet goes to the outside, or 0. It selects
	// format 2. It occupies bytes of Destination.Generation, so a header with a destination binding cannot have it.
	NATPort uint16
}

// ErrMalformed is returned for a datagram that is not Geneve with exactly this package's option.
var ErrMalformed = errors.New("datagram is not Geneve with the Fathom option")

// AddHop increments HopCount. It returns false if the packet has reached MaxHopCount and must be dropped.
func (header *Header) AddHop() bool {
	if header.HopCount >= MaxHopCount {
		return false
	}
	header.HopCount++
	return true
}

// isWellFormed reports whether datagram is Geneve with exactly this package's option.
func isWellFormed(datagram []byte) bool {
	if len(datagram) < HeaderLength || len(datagram) > MaxDatagramLength {
		return false
	}
	option := binary.BigEndian.Uint32(datagram[offsetOption:]) &^ optionReservedBits
	return datagram[0] == versionAndOptionLength &&
		(option == optionHeader || option == optionHeader2 && hasValidFormat2Fields(datagram)) &&
		(datagram[1]&controlBit != 0) == (ControlType(datagram[OffsetControl]) != ControlNone)
}

// hasValidFormat2Fields refuses every reserved bit, so that a later release can give those a meaning without a third format.
func hasValidFormat2Fields(datagram []byte) bool {
	data := (*[HeaderLength]byte)(datagram)
	if data[offsetSubpathIndex] >= SubpathCount || ControlType(data[OffsetControl]) != ControlNone ||
		[3]byte(data[offsetKeyID:]) != [3]byte{} || binary.BigEndian.Uint32(data[offsetSourceGeneration:]) != 0 {
		return false
	}
	if serviceFlags := data[offsetServiceFlags]; serviceFlags != 0 {
		return serviceFlags == translateBit || Balancing(serviceFlags)&(translateBit|Balanced) == Balanced
	}
	// The packet has a proposal. That of a returned packet would be the rest of a generation.
	return binary.BigEndian.Uint64(data[OffsetDestinationPortID:]) == 0 && Flags(data[OffsetFlags])&FlagReturned == 0 &&
		binary.BigEndian.Uint16(data[offsetDestinationGeneration:]) == 0 && binary.BigEndian.Uint16(data[offsetNATPort:]) != 0
}

// HaveEqualFields reports whether two well-formed datagrams have the same Header.
func HaveEqualFields(first, second []byte) bool {
	return bytes.Equal(first[:offsetNonce], second[:offsetNonce])
}

// Decode overwrites header with the fields of datagram WITHOUT authenticating them; see Codec.Open.
func (header *Header) Decode(datagram []byte) error {
	if !isWellFormed(datagram) {
		return ErrMalformed
	}
	data := (*[HeaderLength]byte)(datagram)
	header.Control = ControlType(data[OffsetControl])
	header.TenantID = binary.BigEndian.Uint64(data[OffsetTenantID:])
	header.Version = binary.BigEndian.Uint64(data[offsetVersion:])
	header.Source.PortID = binary.BigEndian.Uint64(data[OffsetSourcePortID:])
	header.Source.Generation = binary.BigEndian.Uint64(data[offsetSourceGeneration:])
	header.Destination.PortID = binary.BigEndian.Uint64(data[OffsetDestinationPortID:])
	header.Token = binary.BigEndian.Uint32(data[offsetToken:])
	header.Destination.Generation = uint64(binary.BigEndian.Uint32(data[offsetDestinationGeneration:]))
	header.OpenerPortID = binary.BigEndian.Uint64(data[offsetOpenerPortID:])
	header.Flags = Flags(data[OffsetFlags]) | Flags(data[offsetConnectionFlags])<<8
	header.HopCount = data[offsetHopCount]
	header.SubpathIndex = data[offsetSubpathIndex] % SubpathCount
	header.ReplyPort = binary.BigEndian.Uint16(data[offsetReplyPort:])
	header.Service = decodeService(data[offsetService:])
	header.OpenerService = decodeService(data[offsetOpenerService:])
	header.GatewayToken = uint16(data[offsetService])<<8 | uint16(data[offsetOpenerService])
	header.NeedsTranslation, header.Balancing, header.NATPort = false, 0, 0
	if data[offsetOptionType] == optionHeader2>>8&0xff {
		header.NeedsTranslation = data[offsetServiceFlags] == translateBit
		header.Balancing = Balancing(data[offsetServiceFlags] &^ translateBit)
		if data[offsetServiceFlags] == 0 {
			header.NATPort, header.Destination.Generation = binary.BigEndian.Uint16(data[offsetNATPort:]), 0
		}
	}
	return nil
}

// EncodeUnsealed prepares a datagram of the caller's own for Decode. No receiver accepts it until it is sealed.
func (header *Header) EncodeUnsealed(datagram []byte) {
	header.encode(datagram)
	clear(datagram[offsetKeyID:OffsetTenantID])
}

// encode writes all of datagram[:HeaderLength] except the key ID, the nonce and the tag. It selects format 2 only for a
// packet that has one of its fields, so a receiver of an earlier release drops exactly what it would misread.
func (header *Header) encode(datagram []byte) {
	firstWord := uint32(versionAndOptionLength<<24 | criticalBit<<16)
	switch {
	case header.Control != ControlNone:
		firstWord |= controlBit<<16 | etherTypeControl
	case len(datagram) > HeaderLength && datagram[HeaderLength]>>4 == 6:
		firstWord |= etherTypeIPv6
	default:
		firstWord |= etherTypeIPv4
	}
	data := (*[HeaderLength]byte)(datagram)
	binary.BigEndian.PutUint64(data[:], uint64(firstWord)<<32)
	// The VNI is not an identity, so its bytes hold these two fields.
	binary.BigEndian.PutUint16(data[offsetReplyPort:], header.ReplyPort)
	data[offsetSubpathIndex] = header.SubpathIndex
	binary.BigEndian.PutUint32(data[offsetOption:], optionHeader)
	binary.BigEndian.PutUint64(data[OffsetTenantID:], header.TenantID)
	binary.BigEndian.PutUint64(data[offsetVersion:], header.Version)
	binary.BigEndian.PutUint64(data[OffsetSourcePortID:], header.Source.PortID)
	binary.BigEndian.PutUint64(data[offsetSourceGeneration:], header.Source.Generation)
	binary.BigEndian.PutUint64(data[OffsetDestinationPortID:], header.Destination.PortID)
	binary.BigEndian.PutUint32(data[offsetToken:], header.Token)
	binary.BigEndian.PutUint32(data[offsetDestinationGeneration:], uint32(header.Destination.Generation))
	binary.BigEndian.PutUint64(data[offsetOpenerPortID:], header.OpenerPortID)
	data[OffsetFlags] = byte(header.Flags)
	data[offsetHopCount] = header.HopCount
	data[OffsetControl] = byte(header.Control)
	data[offsetConnectionFlags] = byte(header.Flags >> 8)
	encodeService(data[offsetService:], header.Service)
	encodeService(data[offsetOpenerService:], header.OpenerService)
	data[offsetService] = byte(header.GatewayToken >> 8)
	data[offsetOpenerService] = byte(header.GatewayToken)
	switch {
	case header.Control != ControlNone: // An answer may repeat the header of a data packet.
	case header.NeedsTranslation:
		binary.BigEndian.PutUint32(data[offsetOption:], optionHeader2)
		data[offsetServiceFlags] = translateBit
	case header.Balancing != 0:
		binary.BigEndian.PutUint32(data[offsetOption:], optionHeader2)
		data[offsetServiceFlags] = byte(header.Balancing)
	case header.NATPort != 0 && header.Destination == Binding{} && header.Flags&FlagReturned == 0:
		binary.BigEndian.PutUint32(data[offsetOption:], optionHeader2)
		binary.BigEndian.PutUint16(data[offsetNATPort:], header.NATPort)
	}
}

func decodeService(data []byte) Service {
	word := binary.BigEndian.Uint32(data)
	return Service{Protocol: uint8(word >> 16), Port: uint16(word)}
}

func encodeService(data []byte, service Service) {
	binary.BigEndian.PutUint32(data, uint32(service.Protocol)<<16|uint32(service.Port))
}
