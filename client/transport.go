package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// failurePenalty is how long unary calls avoid a controller that did not answer.
const failurePenalty = 5 * time.Second

// endpoint is one controller.
type endpoint struct {
	address       string
	failureTime   atomic.Pointer[time.Time]
	lastDialError atomic.Pointer[dialError]
}

func (e *endpoint) markFailed() { e.failureTime.Store(new(time.Now())) }

func (e *endpoint) hasRecentFailure() bool {
	failureTime := e.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < failurePenalty
}

type endpointKey struct{}

// withEndpoint directs the calls made with the returned context to target.
func withEndpoint(ctx context.Context, target *endpoint) context.Context {
	return context.WithValue(ctx, endpointKey{}, target)
}

// dialError is a failure before any request was sent.
type dialError struct{ cause error }

func (e *dialError) Error() string { return e.cause.Error() }
func (e *dialError) Unwrap() error { return e.cause }

type dialRequestKey struct{}

// dialRequest is the state of an endpoint when a call started.
type dialRequest struct {
	target        *endpoint
	previousError *dialError
}

// dialEndpoint connects for the call of ctx. Calls dial one after another, so a
// failure also ends the calls that waited for it instead of costing each a timeout.
func (t *transport) dialEndpoint(ctx context.Context, dialer *tls.Dialer) (net.Conn, error) {
	request := ctx.Value(dialRequestKey{}).(dialRequest)
	target := request.target
	if failure := target.lastDialError.Load(); failure != request.previousError {
		return nil, failure
	}
	startTime := time.Now()
	connection, err := dialMonitored(ctx, dialer, target.address)
	switch {
	case !slices.Contains(t.endpoints, target): // It may never be dialed again, so its duration would not be updated.
	case os.IsTimeout(err):
		t.scaler.startMeasurement(target.address)
	default:
		t.scaler.recordHandshake(target.address, time.Since(startTime), err)
	}
	if err != nil {
		failure := &dialError{cause: &net.OpError{Op: "connect to " + target.address, Err: err}}
		target.lastDialError.Store(failure)
		return nil, failure
	}
	return connection, nil
}

// transport is the connect.HTTPClient of a cluster. HTTP/2 pings make an idle controller answer, so
// silence shows a paused or unreachable one, and fails the calls on its connection.
type transport struct {
	// pools is indexed by the number of doublings of the failover timeout.
	pools         [maxDoublingCount + 1]*http.Transport
	scaler        *timeoutScaler
	authorization string
	endpoints     []*endpoint
	nextIndex     atomic.Uint32
}

func newDialer(tlsConfig *tls.Config, timeout time.Duration) *tls.Dialer {
	return &tls.Dialer{NetDialer: &net.Dialer{Timeout: timeout}, Config: tlsConfig}
}

func (t *transport) newConnectionPool(tlsConfig *tls.Config, failoverTimeout time.Duration) *http.Transport {
	dialer := newDialer(tlsConfig, failoverTimeout)
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return t.dialEndpoint(ctx, dialer)
		},
		// Otherwise every waiting call dials, and the handshakes keep an overloaded controller overloaded.
		// A connection whose streams are all in use does not count.
		MaxConnsPerHost:    1,
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		// Controllers close a connection that is idle for 15 s.
		IdleConnTimeout: 10 * time.Second,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:  failoverTimeout / 4,
			PingTimeout:      max(failoverTimeout, MaxTimeout),
			WriteByteTimeout: max(failoverTimeout, MaxTimeout),
			MaxReadFrameSize: 64 << 10,
		},
	}
}

func newTransport(addresses []string, token string, tlsConfig *tls.Config, failoverTimeout time.Duration) *transport {
	tlsConfig.NextProtos = []string{"h2"}
	t := &transport{authorization: "Bearer " + token, scaler: newTimeoutScaler(tlsConfig, failoverTimeout)}
	for doublingCount := range t.pools {
		t.pools[doublingCount] = t.newConnectionPool(tlsConfig, failoverTimeout<<doublingCount)
	}
	for _, address := range addresses {
		t.endpoints = append(t.endpoints, &endpoint{address: address})
	}
	t.nextIndex.Store(rand.Uint32())
	return t
}

// selectEndpoint returns the next controller without a recent failure, or the next one if all have failed.
func (t *transport) selectEndpoint() *endpoint {
	count := uint32(len(t.endpoints))
	first := t.nextIndex.Add(1) % count
	for offset := range count {
		if candidate := t.endpoints[(first+offset)%count]; !candidate.hasRecentFailure() {
			return candidate
		}
	}
	return t.endpoints[first]
}

// Do sends request to the endpoint in its context, or to any.
func (t *transport) Do(request *http.Request) (*http.Response, error) {
	target, ok := request.Context().Value(endpointKey{}).(*endpoint)
	if !ok {
		target = t.selectEndpoint()
	}
	request = request.Clone(
		context.WithValue(request.Context(), dialRequestKey{}, dialRequest{target, target.lastDialError.Load()}),
	)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = framedBody{request.Body}
	}
	request.URL.Host = target.address
	request.Host = target.address
	request.Header.Set("Authorization", t.authorization)
	return t.pools[t.scaler.selectDoublingCount(target.address)].RoundTrip(request)
}

func (t *transport) close() {
	t.scaler.cancel()
	for _, pool := range t.pools {
		pool.CloseIdleConnections()
	}
}
