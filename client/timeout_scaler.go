package client

import (
	"context"
	"crypto/tls"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	// maxDoublingCount bounds how often the failover timeout is doubled.
	maxDoublingCount = 3
	// remeasurementInterval separates the handshakes that show whether a longer timeout is still needed.
	remeasurementInterval = 2 * time.Second
)

// timeoutScaler doubles the failover timeout while even the fastest controller's handshake needs that. Only a
// completed handshake counts, so an outage or a single slow controller does not delay a failover.
type timeoutScaler struct {
	failoverTimeout time.Duration
	dialer          *tls.Dialer
	ctx             context.Context
	cancel          context.CancelFunc
	measurements    singleflight.Group
	remeasurements  rate.Sometimes
	doublingCount   atomic.Int32

	mutex sync.Mutex
	// handshakeDurations has the controllers whose latest handshake succeeded, by address.
	handshakeDurations map[string]time.Duration
}

func newTimeoutScaler(tlsConfig *tls.Config, failoverTimeout time.Duration) *timeoutScaler {
	ctx, cancel := context.WithCancel(context.Background())
	return &timeoutScaler{
		failoverTimeout:    failoverTimeout,
		dialer:             newDialer(tlsConfig, failoverTimeout<<maxDoublingCount),
		ctx:                ctx,
		cancel:             cancel,
		remeasurements:     rate.Sometimes{Interval: remeasurementInterval},
		handshakeDurations: map[string]time.Duration{},
	}
}

// selectDoublingCount returns how often the timeout of a call to address is doubled.
func (s *timeoutScaler) selectDoublingCount(address string) int32 {
	count := s.doublingCount.Load()
	if count > 0 {
		s.remeasurements.Do(func() { s.startMeasurement(address) })
	}
	return count
}

// startMeasurement times a handshake with address under the longest timeout, unless one is in progress.
func (s *timeoutScaler) startMeasurement(address string) {
	s.measurements.DoChan(address, func() (any, error) {
		startTime := time.Now()
		connection, err := s.dialer.DialContext(s.ctx, "tcp", address)
		s.recordHandshake(address, time.Since(startTime), err)
		if err != nil {
			return nil, err
		}
		return nil, connection.Close()
	})
}

func (s *timeoutScaler) recordHandshake(address string, duration time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handshakeDurations[address] = duration
	if err != nil {
		delete(s.handshakeDurations, address)
	}
	var requiredTimeout time.Duration
	if len(s.handshakeDurations) > 0 {
		requiredTimeout = slices.Min(slices.Collect(maps.Values(s.handshakeDurations))) * 5 / 4
	}
	s.doublingCount.Store(int32(min(bits.Len64(uint64(requiredTimeout/s.failoverTimeout)), maxDoublingCount)))
}
