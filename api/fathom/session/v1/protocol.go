// Package sessionv1 is the protocol between a host and its frontend.
package sessionv1

const (
	// ProtocolName is the ALPN name of a host session.
	ProtocolName = "fathom-session/1"
	// MaxFrameSize is the largest frame in either direction, in bytes.
	MaxFrameSize = 16 << 20
)
