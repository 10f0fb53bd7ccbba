package client

import (
	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// A client retries one tenant's calls after connect.CodeResourceExhausted at most
// maxRetryRate times per second, with a burst of maxRetryBurst.
const (
	maxRetryRate  = 50
	maxRetryBurst = 250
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
