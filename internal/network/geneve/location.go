package geneve

import (
	"encoding/binary"
	"net/netip"
)

// LocationLength is the length of the body of a ControlPortQuery and of a ControlPortAnswer.
const LocationLength = 18

// EncodeLocation returns the body of a ControlPortAnswer for a host's underlay address, which is zero for no host.
func EncodeLocation(address netip.AddrPort) (body [LocationLength]byte) {
	*(*[16]byte)(body[:]) = address.Addr().As16()
	binary.BigEndian.PutUint16(body[16:], address.Port())
	return body
}

// DecodeLocation is the inverse of EncodeLocation. It returns the zero value for an invalid body.
func DecodeLocation(body []byte) netip.AddrPort {
	if len(body) != LocationLength || [LocationLength]byte(body) == [LocationLength]byte{} {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(body)).Unmap(), binary.BigEndian.Uint16(body[16:]))
}
