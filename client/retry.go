package client

import (
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// MaxOverloadDelay is the total time that a call waits between attempts that are
// refused with connect.CodeResourceExhausted. Then it returns the refusal. It does so at
// once if many of the client's calls are being refused, or if its deadline is near.
const MaxOverloadDelay = time.Second

// minAttemptDuration must remain for a retry after a refusal, because a
// deadline during the attempt would turn "not saved" into an unknown outcome.
const minAttemptDuration = 250 * time.Millisecond

type retryKey struct{}

// WithEarlierAttempt marks writes made with the returned context as retries of
// a write whose outcome is unknown. Such a write fails with ErrNotSaved only if
// the cluster confirms that no attempt took effect.
func WithEarlierAttempt(ctx context.Context) context.Context {
	return context.WithValue(ctx, retryKey{}, true)
}

// NewRequestID returns a random request ID.
func NewRequestID() string { return rand.Text() }

// runAttempts calls attempt until it succeeds, fails permanently, or ctx ends.
// After one attempt with an unknown outcome, only a refusal that covers all
// attempts changes the outcome of the returned error.
func (c *Client) runAttempts(ctx context.Context, requestID string, attempt func() *WriteError) *WriteError {
	isUnknown := ctx.Value(retryKey{}) != nil
	// An election ends soon, so those retries stay frequent. An overload needs the load to fall.
	failoverDelays := backoff.ExponentialBackOff{InitialInterval: 5 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 80 * time.Millisecond}
	overloadDelays := backoff.ExponentialBackOff{InitialInterval: 100 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 4, MaxInterval: 2 * MaxOverloadDelay}
	remainingOverloadDelay := MaxOverloadDelay
	for {
		failure := attempt()
		if failure == nil {
			return nil
		}
		failure.RequestID = requestID
		isUnknown = isUnknown || failure.Outcome == fathomv1.Outcome_OUTCOME_UNKNOWN
		if isUnknown && failure.Outcome == fathomv1.Outcome_OUTCOME_NOT_SAVED {
			failure.Outcome = fathomv1.Outcome_OUTCOME_UNKNOWN
		}
		if !failure.isRetryable() {
			return failure
		}
		delay := failoverDelays.NextBackOff()
		if failure.Cause.Code() == connect.CodeResourceExhausted {
			delay = min(overloadDelays.NextBackOff(), remainingOverloadDelay)
			deadline, hasDeadline := ctx.Deadline()
			if !c.throttle.recordRefusal(time.Now()) || delay == 0 || hasDeadline && time.Until(deadline) < delay+minAttemptDuration {
				return failure
			}
			remainingOverloadDelay -= delay
		}
		if !sleep(ctx, delay) {
			return failure
		}
	}
}

// sleep returns false if ctx ends before delay has passed.
func sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return ctx.Err() == nil
	}
}

// interceptUnary sends each unary call to the controllers in turn until one answers it.
func (c *Client) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		timeout := c.timeout
		if wait, ok := request.Any().(*fathomv1.WaitForVersionRequest); ok {
			timeout += time.Duration(wait.GetTimeoutMs()) * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()

		var response connect.AnyResponse
		requestID, restoreRequest := fillRequestID(request.Any().(proto.Message))
		defer restoreRequest()
		failure := c.runAttempts(ctx, requestID, func() *WriteError {
			target := c.transport.selectEndpoint()
			var err error
			if response, err = next(withEndpoint(ctx, target), request); err == nil {
				return nil
			}
			if !connect.IsWireError(err) && ctx.Err() == nil {
				target.markFailed()
			}
			return classifyError(err)
		})
		switch {
		case failure == nil:
			return response, nil
		case request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects:
			return nil, failure.Cause
		}
		return nil, failure
	}
}

// fillRequestID returns the request_id field of request, or "" if it has none. An empty
// field is set until restore is called, so that a reused request is not taken for a retry.
func fillRequestID(request proto.Message) (requestID string, restore func()) {
	message, restore := request.ProtoReflect(), func() {}
	field := message.Descriptor().Fields().ByName("request_id")
	if field == nil {
		return "", restore
	}
	if !message.Has(field) {
		message.Set(field, protoreflect.ValueOfString(NewRequestID()))
		restore = func() { message.Clear(field) }
	}
	return message.Get(field).String(), restore
}
