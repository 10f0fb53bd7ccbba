package model

import "net/netip"

// EncodePrefix returns the encoding of prefix in statev1 messages.
func EncodePrefix(prefix netip.Prefix) []byte {
	return append(prefix.Addr().AsSlice(), byte(prefix.Bits()))
}

// RouterAddress returns the address of a subnet's virtual router, which no port can own.
func RouterAddress(subnet netip.Prefix) netip.Addr { return subnet.Addr().Next() }
