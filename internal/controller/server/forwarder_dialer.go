package server

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	forwarderDialTimeout = 2 * time.Second
	// dialTimeoutRetention exceeds forwarderDialTimeout, so that a probe ends before calls would dial again.
	dialTimeoutRetention = 5 * time.Second
)

// forwarderDialer fails at once for an address whose last dial has timed out, so that calls go to the next replica
// instead of queueing for a timeout each. It probes that address in the background.
type forwarderDialer struct {
	dial func(ctx context.Context, address string) (net.Conn, error)
	// timeoutTimes has the time.Time of each such timeout by address.
	timeoutTimes sync.Map
	probes       singleflight.Group
}

func newDialFunc(
	dial func(context.Context, string) (net.Conn, error),
) func(context.Context, string, string) (net.Conn, error) {
	return (&forwarderDialer{dial: dial}).dialReplica
}

func (d *forwarderDialer) dialReplica(ctx context.Context, _, address string) (net.Conn, error) {
	timeoutTime, found := d.timeoutTimes.Load(address)
	if !found || time.Since(timeoutTime.(time.Time)) > dialTimeoutRetention {
		return d.dialWithTimeout(ctx, address)
	}
	d.probes.DoChan(address, func() (any, error) {
		socket, err := d.dialWithTimeout(context.Background(), address)
		if err != nil {
			return nil, err
		}
		return nil, socket.Close()
	})
	return nil, fmt.Errorf("%w to %s: the previous attempt timed out after %s", errNotConnected, address, forwarderDialTimeout)
}

func (d *forwarderDialer) dialWithTimeout(ctx context.Context, address string) (net.Conn, error) {
	deadline := time.Now().Add(forwarderDialTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := d.dial(ctx, address)
	if err == nil {
		d.timeoutTimes.Delete(address)
		return socket, nil
	}
	if now := time.Now(); !now.Before(deadline) {
		d.timeoutTimes.Store(address, now)
	}
	return nil, fmt.Errorf("%w to %s: %s", errNotConnected, address, err.Error())
}
