package packet

import "net/netip"

// Datagram is one received UDP payload.
type Datagram struct {
	// Data may be modified in place. It is valid until the next read into the same buffers.
	Data   []byte
	Source netip.AddrPort
	// ECN is that of the outer IP header.
	ECN ECN
}

// OuterFields are the fields of the outer headers that vary between the datagrams for one destination.
type OuterFields struct {
	// SourcePortIndex is 0 for the port on which the sender receives.
	SourcePortIndex uint8
	ECN             ECN
}
