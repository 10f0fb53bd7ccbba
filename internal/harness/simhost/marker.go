package simhost

import (
	"encoding/binary"

	"fathom.example/fathom/internal/harness/history"
)

// A marker starts the payload of every generated packet, in big endian:
//
//	magic (4) | flags (1) | hop (1) | flow ID (8) | sequence (4) | send time (8) |
//	sender's tenant ID (8) | sender's port ID (8) | sender's host number (4)
const (
	markerMagic  = 0xFA7403A1
	markerLength = 46
)

type markerFlags uint8

const (
	flagReply markerFlags = 1 << iota
	// flagEcho asks the endpoint for a reply.
	flagEcho
	// flagForward asks a VM that does not own the destination address to forward the packet.
	flagForward
	// flagObserved marks a flow that is notified of its replies.
	flagObserved
	// flagRequestDirect is set in a reply whose request arrived on a direct path.
	flagRequestDirect
)

// marker identifies a packet and its sender independently of any header.
type marker struct {
	send history.Send
	// flags does not hold flagReply, which is send.Reply.
	flags markerFlags
}

// encode writes the marker to the start of payload.
func (m *marker) encode(payload []byte) {
	flags := m.flags
	if m.send.Reply {
		flags |= flagReply
	}
	binary.BigEndian.PutUint32(payload, markerMagic)
	payload[4] = byte(flags)
	payload[5] = m.send.Hop
	binary.BigEndian.PutUint64(payload[6:], m.send.FlowID)
	binary.BigEndian.PutUint32(payload[14:], m.send.Sequence)
	binary.BigEndian.PutUint64(payload[18:], uint64(m.send.Time))
	binary.BigEndian.PutUint64(payload[26:], m.send.Sender.TenantID)
	binary.BigEndian.PutUint64(payload[34:], m.send.Sender.PortID)
	binary.BigEndian.PutUint32(payload[42:], m.send.Sender.Host)
}

// decodeMarker returns the marker at the start of payload, if there is one.
func decodeMarker(payload []byte) (marker, bool) {
	if len(payload) < markerLength || binary.BigEndian.Uint32(payload) != markerMagic {
		return marker{}, false
	}
	flags := markerFlags(payload[4])
	return marker{
		flags: flags &^ flagReply,
		send: history.Send{
			Reply:    flags&flagReply != 0,
			Hop:      payload[5],
			FlowID:   binary.BigEndian.Uint64(payload[6:]),
			Sequence: binary.BigEndian.Uint32(payload[14:]),
			Time:     int64(binary.BigEndian.Uint64(payload[18:])),
			Sender: history.Endpoint{
				TenantID: binary.BigEndian.Uint64(payload[26:]),
				PortID:   binary.BigEndian.Uint64(payload[34:]),
				Host:     binary.BigEndian.Uint32(payload[42:]),
			},
		},
	}, true
}
