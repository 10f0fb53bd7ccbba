package client

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// Every retry draws on one of its tenant's two budgets of maxRetryRate per second, with a burst of maxRetryBurst. Beyond
// the first, a refused call fails. Beyond the second, a call that found no controller or quorum waits longer, up to
// maxThrottledDelay. They are separate, so that the retries of an election leave some for a refusal that follows it.
const (
	maxRetryRate      = 50
	maxRetryBurst     = 250
	maxThrottledDelay = time.Second
)

// retryThrottle bounds the retries that would multiply an overload. Tenants
// share a limiter only if their hashes collide, and its memory is constant.
type retryThrottle [64]struct{ refusals, failovers *rate.Limiter }

func newRetryThrottle() *retryThrottle {
	throttle := &retryThrottle{}
	for index := range throttle {
		throttle[index].refusals = rate.NewLimiter(maxRetryRate, maxRetryBurst)
		throttle[index].failovers = rate.NewLimiter(maxRetryRate, maxRetryBurst)
	}
	return throttle
}

// getLimiter returns the budget for retries after a refusal.
func (t *retryThrottle) getLimiter(tenant string) *rate.Limiter {
	return t[xxhash.Sum64String(tenant)%uint64(len(t))].refusals
}

func (t *retryThrottle) getFailoverLimiter(tenant string) *rate.Limiter {
	return t[xxhash.Sum64String(tenant)%uint64(len(t))].failovers
}
