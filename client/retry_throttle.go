package client

import (
	"sync"
	"time"
)

// A client retries after connect.CodeResourceExhausted only while it gets at most
// toleratedRefusalRate of those per second, with a burst of toleratedRefusalBurst.
const (
	toleratedRefusalRate  = 1000
	toleratedRefusalBurst = 250
)

// retryThrottle is a leaky bucket of refusals. In an overload, retries would multiply
// the load and delay the refusal. The zero value is ready for concurrent use.
type retryThrottle struct {
	mutex        sync.Mutex
	refusalCount float64
	updateTime   time.Time
}

// recordRefusal counts a refusal at now, and reports whether the call may retry.
func (t *retryThrottle) recordRefusal(now time.Time) (mayRetry bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.After(t.updateTime) {
		t.refusalCount, t.updateTime = max(0, t.refusalCount-now.Sub(t.updateTime).Seconds()*toleratedRefusalRate), now
	}
	// The upper bound lets retries resume within a second after an overload.
	t.refusalCount = min(t.refusalCount+1, toleratedRefusalRate)
	return t.refusalCount <= toleratedRefusalBurst
}
