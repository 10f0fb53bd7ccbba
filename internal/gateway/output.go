package gateway

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/gateway/xdp"
	"fathom.example/fathom/internal/network/underlay"
)

// output is the core.Output of one worker.
type output struct {
	socket *underlay.Socket
	writer *underlay.Writer
	guard  *underlay.NeighborGuard
	// xdpSocket is nil without AF_XDP.
	xdpSocket *xdp.Socket
	// now is the start of the worker's current pass.
	now time.Time
}

// Send implements core.Output.
func (o *output) Send(destination netip.AddrPort, datagram []byte) {
	switch {
	case o.xdpSocket != nil && o.xdpSocket.Send(destination, datagram):
	case o.guard.Divert(o.now, destination, datagram):
	default:
		o.writer.WriteInPlace(o.socket, destination, datagram)
	}
}

// Flush implements core.Output.
func (o *output) Flush() {
	if o.xdpSocket != nil {
		o.xdpSocket.Flush()
	}
	o.writer.Flush()
}

func (o *output) hasUnsentFrames() bool { return o.xdpSocket != nil && o.xdpSocket.HasUnsentFrames() }
