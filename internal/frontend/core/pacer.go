package core

import "time"

const (
	// minMessageRate is the lowest limit of messages per second. With many sessions the limit is
	// rateHeadroomPercent of what their version messages need.
	minMessageRate      = 40_000
	rateHeadroomPercent = 125
	// A burst has at most timedBurstSize messages, or urgentBurstSize if they are slice
	// changes. Both fit in a network device's queue.
	timedBurstSize  = 400
	urgentBurstSize = 900
)

// pacer is a token bucket over all messages to hosts. It spreads whatever becomes due together:
// the backlog after a stall, the slices after a snapshot, or the deletion of a large tenant.
type pacer struct {
	// messageCost is the inverse of the rate limit.
	messageCost time.Duration
	// fullAt is the time at which the bucket is full again.
	fullAt time.Duration
}

// setRate adapts the limit to sessionCount sessions that each get a message per interval.
func (p *pacer) setRate(sessionCount int, interval time.Duration) {
	p.messageCost = min(time.Second/minMessageRate, interval*100/time.Duration(max(1, sessionCount)*rateHeadroomPercent))
}

// getSendTime returns the earliest time of a message that may be part of a burst of burstSize.
func (p *pacer) getSendTime(burstSize int) time.Duration {
	return p.fullAt - time.Duration(burstSize-1)*p.messageCost
}

func (p *pacer) recordMessage(now time.Duration) { p.fullAt = max(p.fullAt, now) + p.messageCost }
