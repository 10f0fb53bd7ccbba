package guest

import "fathom.example/fathom/internal/network/virtio"

// Encoder builds the frames for packets to a guest. The zero value is ready for use; it is not safe for concurrent use.
type Encoder struct{ virtio.Coalescer }

// Encode returns the frames for packets, which must be valid IP packets. The frames refer to the packets, and
// are valid until the next call.
func (e *Encoder) Encode(destination MAC, packets [][]byte) []Frame {
	var ipv4Header, ipv6Header [ethernetHeaderLength]byte
	return e.Coalesce(packets,
		appendEthernetHeader(ipv4Header[:0], destination, routerMAC, etherTypeIPv4),
		appendEthernetHeader(ipv6Header[:0], destination, routerMAC, etherTypeIPv6))
}
