// Package apicall has what the handlers of all API methods share: the age of the client's connection, the encoding and
// field checks of requests, page parameters, and the cancellation of long calls. It knows nothing of the cluster's state.
package apicall

import (
	"context"
	"net"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// Connection describes the client connection of a call.
type Connection struct {
	Socket     net.Conn
	AcceptTime time.Time
	// ShutdownStarted is closed when the server stops accepting calls.
	ShutdownStarted <-chan struct{}
}

type connectionKey struct{}

// WithConnection returns the context of the calls on c.
func WithConnection(ctx context.Context, c *Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

// GetConnection returns the connection of a call.
func GetConnection(ctx context.Context) *Connection { return ctx.Value(connectionKey{}).(*Connection) }

// SetEarliestSendTime records in header that the request is no older than its connection.
// clockMs is a recent reading of the shard's clock; an older reading is safe.
func (c *Connection) SetEarliestSendTime(header *commandv1.Header, clockMs int64) {
	header.EarliestSendClockMs = new(max(0, clockMs-time.Since(c.AcceptTime).Milliseconds()))
}
