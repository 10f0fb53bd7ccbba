package notify

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitUntil(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var signal Signal
		var isSet atomic.Bool
		time.AfterFunc(time.Minute, func() { isSet.Store(true); signal.Broadcast() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, signal.WaitUntil(ctx, isSet.Load), context.DeadlineExceeded)
		require.NoError(t, signal.WaitUntil(t.Context(), isSet.Load))
	})
}

func TestRunCoalescedKeepsBothIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var signal Signal
		for _, second := range []time.Duration{20, 21, 22, 23} {
			time.AfterFunc(second*time.Second, signal.Broadcast)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Second)
		defer cancel()
		start := time.Now()
		var stepSeconds []float64
		err := signal.RunCoalesced(ctx, 10*time.Second, 100*time.Second, func() error {
			stepSeconds = append(stepSeconds, time.Since(start).Seconds())
			return nil
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, []float64{0, 20, 30, 130}, stepSeconds)
	})
}
