package input

import "net/netip"

// RefuseBroadcastAddress returns an error if value is an IP:PORT with the IPv4 broadcast address. It runs before the
// proposal, because existing logs may have such an address.
func RefuseBroadcastAddress(field, value string) error {
	if address, _ := netip.ParseAddrPort(Trim(value)); address.Addr() == netip.AddrFrom4([4]byte{255, 255, 255, 255}) {
		return NewInvalidError(field, value, "is the broadcast address; it must be a unicast IP:PORT")
	}
	return nil
}
