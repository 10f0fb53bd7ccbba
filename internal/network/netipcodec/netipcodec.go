// Package netipcodec converts net/netip values to and from the bytes fields of protobuf messages.
package netipcodec

import (
	"fmt"
	"net/netip"
)

// Value is an address, a prefix, or an address with a port.
type Value interface {
	netip.Addr | netip.Prefix | netip.AddrPort
	MarshalBinary() ([]byte, error)
}

// Encode returns the binary encoding of value.
func Encode[V Value](value V) []byte {
	encoded, _ := value.MarshalBinary() // It never fails for netip values.
	return encoded
}

// DecodePrefix returns an error unless encoded is a valid prefix.
func DecodePrefix(encoded []byte) (prefix netip.Prefix, err error) {
	if prefix.UnmarshalBinary(encoded) != nil || !prefix.IsValid() {
		return netip.Prefix{}, fmt.Errorf("prefix %x is malformed: expected 4 or 16 bytes and a length", encoded)
	}
	return prefix, nil
}

// DecodeAddrPort returns an error unless encoded is a valid underlay address with a port.
func DecodeAddrPort(encoded []byte) (address netip.AddrPort, err error) {
	if address.UnmarshalBinary(encoded) != nil || !address.IsValid() {
		return netip.AddrPort{}, fmt.Errorf("underlay address %x: expected 4 or 16 bytes and a port", encoded)
	}
	return address, nil
}
