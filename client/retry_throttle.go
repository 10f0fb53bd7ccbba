package client

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// Every retry draws on its tenant's budget of maxRetryRate per second, with a burst of maxRetryBurst. Beyond it, a
// refused call fails, and a call that found no controller or quorum waits longer, up to maxThrottledDelay.
const (
	maxRetryRate      = 50
	maxRetryBurst     = 250
	maxThrottledDelay = time.Second
)

// retryThrottle bounds the retries that would multiply an overload. Tenants
// share a limiter only if their hashes collide, and its memory is constant.
type retryThrottle [64]*rate.Limiter

func newRetryThrottle() *retryThrottle {
	throttle := &retryThrottle{}
	for index := range throttle {
		throttle[index] = rate.NewLimiter(maxRetryRate, maxRetryBurst)
	}
	return throttle
}

func (t *retryThrottle) getLimiter(tenant string) *rate.Limiter {
	return t[xxhash.Sum64String(tenant)%uint64(len(t))]
}
