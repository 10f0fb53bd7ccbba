package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// retryThroughOutage makes callCount concurrent calls whose attempts fail for outageDuration.
func retryThroughOutage(t *testing.T, callCount int, outageDuration time.Duration) (attemptCount int, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{throttle: newRetryThrottle()}
		startTime := time.Now()
		var attempts atomic.Int64
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				assert.Nil(t, c.runAttempts(t.Context(), startTime.Add(MaxTimeout), "acme", "id", func() *WriteError {
					attempts.Add(1)
					if time.Since(startTime) >= outageDuration {
						return nil
					}
					return newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, errors.New("no quorum"))
				}))
			})
		}
		calls.Wait()
		attemptCount = int(attempts.Load())
		duration = time.Since(startTime)
	})
	return attemptCount, duration
}

func TestRetriesOfManyCallsSlowDownDuringAnOutage(t *testing.T) {
	const callCount = 1000
	attemptCount, duration := retryThroughOutage(t, callCount, 10*time.Second)
	require.Less(t, attemptCount/callCount, 30)
	require.Less(t, duration, 12*time.Second)
}

func TestRetriesStayFrequentWithinTheBudgetAndDuringAnElection(t *testing.T) {
	_, duration := retryThroughOutage(t, 1, 10*time.Second)
	require.Less(t, duration, 10200*time.Millisecond)
	_, duration = retryThroughOutage(t, 1000, 400*time.Millisecond)
	require.Less(t, duration, 600*time.Millisecond)
}

func TestTimeoutDuringAnAttemptKeepsTheLastAnswerOfAController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{throttle: newRetryThrottle()}
		deadline := time.Now().Add(time.Second)
		attemptCount := 0
		failure := c.runAttempts(t.Context(), deadline, "acme", "id", func() *WriteError {
			if attemptCount++; attemptCount == 1 {
				return convertErrorDetail(&fathomv1.WriteError{
					Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Code: uint32(connect.CodeUnavailable), Message: "not saved: the disk is full",
				})
			}
			time.Sleep(time.Until(deadline))
			return classifyError(context.DeadlineExceeded)
		})
		require.EqualError(t, failure,
			`outcome unknown, retry with request ID "id": context deadline exceeded; an earlier attempt was answered: the disk is full`)
		require.ErrorIs(t, failure, context.DeadlineExceeded)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(failure))
	})
}
