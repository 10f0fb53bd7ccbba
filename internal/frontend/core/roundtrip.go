package core

import "time"

const (
	// A round trip shows queueing if it exceeds twice the shortest one by queueingTolerance.
	queueingTolerance = 10 * time.Millisecond
	// Each round trip multiplies or divides the congestion factor by congestionStep, so it settles where the median
	// shows no queueing.
	congestionStep      = 1.02
	maxCongestionFactor = 4
	// The shortest round trip grows by 1/minRoundTripMemory per sample, so that it follows a lasting change.
	minRoundTripMemory = 1000
	// An awaited datagram is repeated after awaitedTimeoutFactor mean round trips plus minAwaitedTimeout.
	awaitedTimeoutFactor = 3
	minAwaitedTimeout    = 30 * time.Millisecond
)

// roundTripEstimator follows the time from an update on a connection to its acknowledgement. Version messages share
// the network and the hosts' disks with those updates, and with tenants' packets, so they yield when that time grows.
type roundTripEstimator struct {
	shortest time.Duration
	mean     time.Duration
	// congestionFactor multiplies the version interval. It is 0 before the first sample.
	congestionFactor float64
}

func (e *roundTripEstimator) addSample(duration time.Duration) {
	duration = min(duration, retransmissionTimeout) // One host that was cut off says nothing about the others.
	if e.congestionFactor == 0 {
		*e = roundTripEstimator{shortest: duration, mean: duration, congestionFactor: 1}
	}
	e.shortest = min(duration, e.shortest+e.shortest/minRoundTripMemory)
	e.mean += (duration - e.mean) / 16
	if duration > 2*e.shortest+queueingTolerance {
		e.congestionFactor = min(e.congestionFactor*congestionStep, maxCongestionFactor)
	} else {
		e.congestionFactor = max(e.congestionFactor/congestionStep, 1)
	}
}

func (e *roundTripEstimator) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * max(1, e.congestionFactor))
}

func (e *roundTripEstimator) getAwaitedTimeout() time.Duration {
	return awaitedTimeoutFactor*e.mean + minAwaitedTimeout
}
