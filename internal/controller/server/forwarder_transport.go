package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"

	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

// forwardedAgeHeader marks a forwarded call, which is not forwarded again. Its value is the time in milliseconds by which
// the client's connection is older than the forwarder's, which adds to the time that the request may have been delayed.
const forwardedAgeHeader = "Fathom-Forwarded-Age-Ms"

// forwardingProtocol is the API as HTTP/2 on the Raft port, the only one that controllers must reach.
var forwardingProtocol = wire.Protocol{Name: "fathom-api/1"}

// errNotConnected marks a failure before the request was sent.
var errNotConnected = errors.New("cannot connect")

// forwarderTransport is the connect.HTTPClient of forwarded calls.
type forwarderTransport struct {
	pool *http.Transport
}

// forwardingSocket is a connection of forwardingProtocol. It hides the TLS state, with which net/http would expect ALPN.
type forwardingSocket struct {
	net.Conn
	// dialTime follows the time at which the replica accepted the connection. Only the forwarder sets it.
	dialTime time.Time
}

func newForwarderTransport(credentials *auth.Credentials) *forwarderTransport {
	pool := &http.Transport{
		Protocols:       new(http.Protocols),
		MaxConnsPerHost: 16,
		IdleConnTimeout: idleTimeout / 2,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
	}
	pool.Protocols.SetUnencryptedHTTP2(true)
	endpoint := wire.NewEndpoint(credentials, forwardingProtocol, auth.RoleController)
	pool.DialContext = newDialFunc(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := endpoint.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &forwardingSocket{conn.Stream(), time.Now()}, nil
	})
	return &forwarderTransport{pool}
}

// Do sets forwardedAgeHeader once the connection is known.
func (t *forwarderTransport) Do(request *http.Request) (*http.Response, error) {
	acceptTime := apicall.GetConnection(request.Context()).AcceptTime
	header := request.Header.Clone()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		dialTime := info.Conn.(*forwardingSocket).dialTime
		header.Set(forwardedAgeHeader, strconv.FormatInt(max(0, dialTime.Sub(acceptTime).Milliseconds()+1), 10))
	}}
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), trace))
	request.Header = header
	return t.pool.RoundTrip(request)
}
