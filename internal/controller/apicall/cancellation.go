package apicall

import (
	"context"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// CancelOnCondition returns a context that is canceled once condition, which is polled at interval, is true.
// A call that ends within the first interval costs no goroutine.
func CancelOnCondition(
	ctx context.Context, interval time.Duration, condition func() bool,
) (conditional context.Context, stopPolling func()) {
	conditional, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(interval, func() {
		defer cancel()
		for !condition() {
			if notify.Sleep(conditional, interval) != nil {
				return
			}
		}
	})
	return conditional, func() {
		timer.Stop()
		cancel()
	}
}
