package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"

	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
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
	// pools is indexed by the scheme of getForwardingURL.
	pools map[string]*http.Transport
}

// getForwardingURL returns the base URL of replica. Builds before feature.Version4 lack forwardingProtocol.
func getForwardingURL(replica raftnode.Member) string {
	if metadata := decodeMetadata(replica); metadata.FeatureVersion < feature.Version4 {
		return "https://" + metadata.APIAddress
	}
	return "http://" + replica.PeerAddress
}

// forwardingSocket is a connection of forwardingProtocol. It hides the TLS state, with which net/http would expect ALPN.
type forwardingSocket struct {
	net.Conn
	// dialTime follows the time at which the replica accepted the connection. Only the forwarder sets it.
	dialTime time.Time
}

func newForwarderTransport(credentials *auth.Credentials) *forwarderTransport {
	apiPool := &http.Transport{
		ForceAttemptHTTP2: true,
		MaxConnsPerHost:   16,
		IdleConnTimeout:   idleTimeout / 2,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
	}
	peerPool := &http.Transport{
		Protocols:       new(http.Protocols),
		MaxConnsPerHost: apiPool.MaxConnsPerHost,
		IdleConnTimeout: apiPool.IdleConnTimeout,
		HTTP2:           apiPool.HTTP2,
	}
	peerPool.Protocols.SetUnencryptedHTTP2(true)
	endpoint := wire.NewEndpoint(credentials, forwardingProtocol, auth.RoleController)
	peerPool.DialContext = newDialFunc(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := endpoint.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &forwardingSocket{conn.Stream(), time.Now()}, nil
	})
	apiPool.DialTLSContext = newDialFunc(func(ctx context.Context, address string) (net.Conn, error) {
		// The trusted authorities can change while the controller runs.
		dialer := tls.Dialer{Config: credentials.Trust().NewAPIClientConfig()}
		dialer.Config.NextProtos = []string{"h2"}
		return dialer.DialContext(ctx, "tcp", address)
	})
	return &forwarderTransport{map[string]*http.Transport{"https": apiPool, "http": peerPool}}
}

// Do sets forwardedAgeHeader once the connection is known.
func (t *forwarderTransport) Do(request *http.Request) (*http.Response, error) {
	acceptTime := getConnection(request.Context()).acceptTime
	header := request.Header.Clone()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		dialTime := time.Now()
		if socket, hasDialTime := info.Conn.(*forwardingSocket); hasDialTime {
			dialTime = socket.dialTime
		}
		header.Set(forwardedAgeHeader, strconv.FormatInt(max(0, dialTime.Sub(acceptTime).Milliseconds()+1), 10))
	}}
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), trace))
	request.Header = header
	return t.pools[request.URL.Scheme].RoundTrip(request)
}
