package core

import (
	"net/netip"
	"time"
)

// Path is the route that a packet or a flow takes between two hosts.
type Path uint8

const (
	// PathGateway is the default path. It includes packets that a destination host returned to a gateway.
	PathGateway Path = iota
	// PathDirect is a host-to-host path under a direct rule.
	PathDirect
	// PathLocal marks a packet that the host generated itself, such as an ICMP "packet too big" error.
	PathLocal
)

// String returns "gateway", "direct" or "local".
func (p Path) String() string { return [...]string{"gateway", "direct", "local"}[p] }

// TenantVersion is a host's applied version of one tenant.
type TenantVersion struct {
	TenantID uint64
	Version  uint64
}

// Delivery is one IP packet for a VM.
type Delivery struct {
	Packet []byte
	Path   Path
	// HasValidChecksum is true if the source host computed the transport checksum.
	HasValidChecksum bool
}

// PathChange records that an outbound flow switched between the gateways and a direct path.
type PathChange struct {
	TenantID          uint64
	SourcePortID      uint64
	DestinationPortID uint64
	Source            netip.Addr
	Destination       netip.Prefix
	Path              Path // the new path
}

// Time is a positive, monotonic timestamp. Its origin must stay the same when a Machine is restored.
type Time = time.Duration

// Output receives the effects of a call into a Machine. Its methods must not call the Machine.
type Output interface {
	// Transmit sends datagrams, now or before the caller reuses the memory that it passed in.
	Transmit(transmission Transmission)
	// DeliverPacket passes a packet to the VM of portID. The packet is part of the datagram that the caller passed
	// in, or memory that the Machine does not use again.
	DeliverPacket(portID uint64, delivery Delivery)
	// SendSessionDatagram sends a datagram of package sessiontick, which is valid only during the call.
	SendSessionDatagram(destination netip.AddrPort, datagram []byte)
	// RecordPathChange announces that an outbound flow changed its path.
	RecordPathChange(change PathChange)
}
