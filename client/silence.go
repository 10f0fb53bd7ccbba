package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"
)

// maxRequestFrameSize makes a controller acknowledge a large request in short intervals, also on a slow link.
const maxRequestFrameSize = 16 << 10

// monitoredConnection fails a read after silenceTimeout without a byte. The answer to a ping does not measure that,
// because it waits behind a large request or response.
type monitoredConnection struct {
	net.Conn
	silenceTimeout time.Duration
}

func (c monitoredConnection) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.silenceTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// dialMonitored is dialer.DialContext, with the dialer's timeout also as the limit on the connection's silence.
func dialMonitored(ctx context.Context, dialer *tls.Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.NetDialer.Timeout)
	defer cancel()
	socket, err := dialer.NetDialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(monitoredConnection{socket, dialer.NetDialer.Timeout}, dialer.Config)
	if err := connection.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

// framedBody limits each read of a request's body, which becomes one HTTP/2 frame, to maxRequestFrameSize.
type framedBody struct{ io.ReadCloser }

func (b framedBody) Read(buffer []byte) (int, error) {
	return b.ReadCloser.Read(buffer[:min(len(buffer), maxRequestFrameSize)])
}
