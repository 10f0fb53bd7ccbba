package client

import (
	"math"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
)

// See journal/admission-control.md.
const (
	// sendThrottleWindow is the time constant with which a sendThrottle forgets.
	sendThrottleWindow = 250 * time.Millisecond
	// Within that time, a tenant may send sendFactor times its admitted writes, and freeSendCount more.
	sendFactor    = 1.3
	freeSendCount = 100
)

// sendThrottle refuses those of a tenant's writes that its controller would refuse, because
// reading and answering them costs an overloaded controller a third of what saving them would.
type sendThrottle struct {
	attemptCount, admittedCount float64
	updateTime                  time.Time
	// lastRefusal is the controller's answer at lastRefusalTime.
	lastRefusal     *connect.Error
	lastRefusalTime time.Time
}

// sendThrottles has an entry for each tenant that was refused in the last second, and for none that never was.
type sendThrottles map[string]*sendThrottle

// checkAttempt counts an attempt, and returns its refusal or nil.
func (t sendThrottles) checkAttempt(tenant string, now time.Time) *connect.Error {
	throttle := t[tenant]
	if throttle == nil || now.Sub(throttle.lastRefusalTime) > time.Second {
		delete(t, tenant)
		return nil
	}
	if elapsed := now.Sub(throttle.updateTime); elapsed > 0 {
		factor := math.Exp(-elapsed.Seconds() / sendThrottleWindow.Seconds())
		throttle.attemptCount *= factor
		throttle.admittedCount *= factor
		throttle.updateTime = now
	}
	throttle.attemptCount++
	if rand.Float64()*throttle.attemptCount > sendFactor*throttle.admittedCount+freeSendCount {
		return throttle.lastRefusal
	}
	return nil
}

// recordResult counts the controller's answer to an attempt. failure is nil for a saved write.
func (t sendThrottles) recordResult(tenant string, failure *WriteError, now time.Time) {
	throttle := t[tenant]
	if failure != nil && failure.isRetryable() && failure.Cause.Code() == connect.CodeResourceExhausted {
		if throttle == nil {
			throttle = &sendThrottle{}
			t[tenant] = throttle
		}
		throttle.lastRefusal = failure.Cause
		throttle.lastRefusalTime = now
	} else if throttle != nil {
		throttle.admittedCount++
	}
}
