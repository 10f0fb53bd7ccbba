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
	// now is the start of the worker's current batch.
	now time.Time
}

// startBatch makes the output discard the datagrams that are still unsent maxAge after now.
func (o *output) startBatch(now time.Time, maxAge time.Duration) {
	o.now = now
	o.writer.Deadline = now.Add(maxAge)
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
		if time.Until(o.writer.Deadline) < 0 {
			o.xdpSocket.DiscardUnflushed()
		}
		o.xdpSocket.Flush()
	}
	o.writer.Flush()
}

func (o *output) hasUnsentFrames() bool { return o.xdpSocket != nil && o.xdpSocket.HasUnsentFrames() }
