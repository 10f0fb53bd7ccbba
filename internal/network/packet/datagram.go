package packet

import "net/netip"

// Datagram is one received UDP payload.
type Datagram struct {
	// Data may be modified in place. It is valid until the next read into the same buffers.
	Data   []byte
	Source netip.AddrPort
}
