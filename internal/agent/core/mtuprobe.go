package core

import (
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
)

// mtuProbeOutput passes a transmission of one datagram to Config.SendMTUProbe.
type mtuProbeOutput struct {
	Output
	sendProbe func(destination netip.AddrPort, datagram []byte)
	datagram  []byte
}

// Transmit implements Output.
func (o *mtuProbeOutput) Transmit(transmission Transmission) {
	transmission.Seal(new(geneve.Codec), o)
	o.sendProbe(transmission.destination, o.datagram)
}

// AllocateDatagram implements DatagramAllocator.
func (o *mtuProbeOutput) AllocateDatagram(_ netip.AddrPort, length int) []byte {
	o.datagram = make([]byte, length)
	return o.datagram
}
