// Package sessionv1 is the protocol between a host and its frontend.
package sessionv1

const (
	// ProtocolName is the ALPN name of a host session.
	ProtocolName = "fathom-session/1"
	// MaxFrameSize is the largest frame in either direction, in bytes.
	MaxFrameSize = 16 << 20
	// MaxUpdateSize replaces it toward a host with Hello.accepts_large_updates. It holds all the ports of a replica, unless
	// most have dozens of load balancers, which take up to 17 KB per port.
	MaxUpdateSize = 1<<32 - 1
)
