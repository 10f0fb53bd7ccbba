package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// MaxOverloadDelay is the total time that a call waits between attempts that are
// refused with connect.CodeResourceExhausted. Then it returns the refusal. It does so at
// once if many of the tenant's calls are being refused, or if its deadline is near.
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

// runAttempts calls attempt until it succeeds, fails permanently, ctx ends, or deadline passes.
// After one attempt with an unknown outcome, only a refusal that covers all
// attempts changes the outcome of the returned error.
func (c *Client) runAttempts(
	ctx context.Context, deadline time.Time, tenant, requestID string, attempt func() *WriteError,
) *WriteError {
	if callerDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callerDeadline.Before(deadline) {
		deadline = callerDeadline
	}
	startTime := time.Now()
	isUnknown := ctx.Value(retryKey{}) != nil
	// An election ends soon, so those retries stay frequent. An overload needs the load to fall.
	failoverDelays := backoff.ExponentialBackOff{
		InitialInterval:     5 * time.Millisecond,
		RandomizationFactor: 0.5,
		Multiplier:          2,
		MaxInterval:         80 * time.Millisecond,
	}
	overloadDelays := backoff.ExponentialBackOff{
		InitialInterval:     100 * time.Millisecond,
		RandomizationFactor: 0.5,
		Multiplier:          4,
		MaxInterval:         2 * MaxOverloadDelay,
	}
	remainingOverloadDelay := MaxOverloadDelay
	var lastAnswer *WriteError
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
		if connect.IsWireError(failure.Cause) {
			lastAnswer = failure
		}
		delay := failoverDelays.NextBackOff()
		if failure.Cause.Code() == connect.CodeResourceExhausted {
			delay = min(overloadDelays.NextBackOff(), remainingOverloadDelay)
			isDeadlineNear := time.Until(deadline) < delay+minAttemptDuration
			if delay == 0 || isDeadlineNear || !c.throttle.getLimiter(tenant).Allow() {
				return failure
			}
			remainingOverloadDelay -= delay
		} else if errors.Is(failure.Cause, errFormerLeader) {
			delay = 0 // The successor is known, and each leader change causes one such retry.
		} else if !c.throttle.getFailoverLimiter(tenant).Allow() {
			// The delay lengthens an outage by at most a quarter.
			delay = max(delay, min(time.Since(startTime)/4, maxThrottledDelay))
		}
		if !sleep(ctx, min(delay, time.Until(deadline))) || !time.Now().Before(deadline) {
			// The deadline may have cut the last attempt short, whose error then does not say why the call failed.
			if lastAnswer != nil && lastAnswer != failure {
				failure.Cause = connect.NewError(failure.Cause.Code(),
					fmt.Errorf("%w; an earlier attempt was answered: %s", failure.Cause.Unwrap(), lastAnswer.describeCause()))
			}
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

// interceptUnary sends a unary call to its tenant's leader, and then to the controllers in turn until one answers it.
func (c *Client) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		wait, isWait := request.Any().(*fathomv1.WaitForVersionRequest)
		waitDeadline := time.Now().Add(time.Duration(wait.GetTimeoutMs()) * time.Millisecond)
		deadline := waitDeadline.Add(c.timeout)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()

		var response connect.AnyResponse
		request = addRequestID(request)
		var tenant, requestID string
		if message, ok := request.Any().(interface{ GetTenant() string }); ok {
			tenant = message.GetTenant()
		}
		if message, ok := request.Any().(interface{ GetRequestId() string }); ok {
			requestID = message.GetRequestId()
		}
		target := c.router.findLeader(tenant)
		if tenantID := wait.GetTenantId(); tenantID != 0 {
			target = c.router.findLeaderByID(tenantID) // Slow and lossy controllers lead no shard.
		}
		unknownMethodCount := 0
		failure := c.runAttempts(ctx, deadline, tenant, requestID, func() *WriteError {
			if target == nil {
				target = c.transport.selectEndpoint()
			}
			var err error
			response, err = next(withEndpoint(ctx, target), request)
			if err == nil {
				return nil
			}
			if !connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnimplemented {
				// HTTP status 404: the controller's release lacks the method. During an upgrade, another controller may have it.
				if unknownMethodCount++; unknownMethodCount > len(c.transport.endpoints) {
					cause := fmt.Errorf("the controller's release lacks the method %s; upgrade the controllers", request.Spec().Procedure)
					return &WriteError{Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Cause: connect.NewError(connect.CodeUnimplemented, cause)}
				}
			} else if !connect.IsWireError(err) && ctx.Err() == nil {
				target.markFailed()
			}
			if isWait {
				wait = wait.CloneVT()
				wait.TimeoutMs = uint32(max(time.Until(waitDeadline), 0).Milliseconds())
				request = replaceMessage(request, wait)
			}
			target = nil
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				// The leader's refusal holds for the shard. Any other controller may be the only one with a backlog.
				target = c.router.findLeader(tenant)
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

// addRequestID returns request, or a copy with a random request_id if that field is
// empty. The caller's message stays unchanged, so it may be shared and reused.
func addRequestID(request connect.AnyRequest) connect.AnyRequest {
	message := request.Any().(proto.Message)
	field := message.ProtoReflect().Descriptor().Fields().ByName("request_id")
	if field == nil || message.ProtoReflect().Has(field) {
		return request
	}
	message = proto.Clone(message)
	message.ProtoReflect().Set(field, protoreflect.ValueOfString(NewRequestID()))
	return replaceMessage(request, message)
}

// replaceMessage returns a copy of request with another message of the same type.
func replaceMessage(request connect.AnyRequest, message proto.Message) connect.AnyRequest {
	// request is a *connect.Request of a type that an interceptor cannot name.
	copied := reflect.New(reflect.TypeOf(request).Elem())
	copied.Elem().Set(reflect.ValueOf(request).Elem())
	copied.Elem().FieldByName("Msg").Set(reflect.ValueOf(message))
	return copied.Interface().(connect.AnyRequest)
}
