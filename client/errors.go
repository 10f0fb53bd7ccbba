package client

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// The error of every call that changes state is a *WriteError, which matches
// exactly one of ErrNotSaved and ErrOutcomeUnknown with errors.Is.
var (
	// ErrNotSaved means that the write has had no effect and will have none.
	ErrNotSaved = errors.New("not saved")
	// ErrOutcomeUnknown means that the write may take effect, now or later.
	// Retry it with the same request ID to learn the result.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrRefused also matches those ErrNotSaved errors that are the fault of the
	// request, such as invalid input, so that repeating it does not help.
	ErrRefused = errors.New("refused")
)

// WriteError is the failure of a call that changes state. connect.CodeOf accepts it.
type WriteError struct {
	// RequestID identifies the write in a retry.
	RequestID string
	// Outcome covers all attempts of the call.
	Outcome fathomv1.Outcome
	// Cause is the failure of the last attempt.
	Cause *connect.Error
}

// Error states the outcome and its cause.
func (e *WriteError) Error() string {
	message := e.describeCause()
	if e.Outcome != fathomv1.Outcome_OUTCOME_UNKNOWN {
		return fmt.Sprintf("%s: %s", ErrNotSaved, message)
	}
	if e.RequestID == "" {
		return fmt.Sprintf("%s: %s", ErrOutcomeUnknown, message)
	}
	return fmt.Sprintf("%s, retry with request ID %q: %s", ErrOutcomeUnknown, e.RequestID, message)
}

// describeCause omits the outcome that a controller names, because that is the outcome of one attempt only.
func (e *WriteError) describeCause() string {
	return strings.TrimPrefix(strings.TrimPrefix(e.Cause.Message(), "not saved: "), "outcome unknown: ")
}

// Unwrap returns the cause.
func (e *WriteError) Unwrap() error { return e.Cause }

// Is matches the sentinel errors of this package.
func (e *WriteError) Is(target error) bool {
	if e.Outcome == fathomv1.Outcome_OUTCOME_UNKNOWN {
		return target == ErrOutcomeUnknown
	}
	return target == ErrNotSaved || target == ErrRefused && !e.isRetryable()
}

func (e *WriteError) isRetryable() bool {
	if e.Outcome == fathomv1.Outcome_OUTCOME_REFUSED {
		return false
	}
	switch e.Cause.Code() {
	case connect.CodeUnavailable, connect.CodeResourceExhausted, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return true
	}
	return false
}

// convertErrorDetail returns the failure that a controller reported for one attempt.
func convertErrorDetail(detail *fathomv1.WriteError) *WriteError {
	outcome := detail.GetOutcome()
	if outcome != fathomv1.Outcome_OUTCOME_NOT_SAVED && outcome != fathomv1.Outcome_OUTCOME_REFUSED {
		outcome = fathomv1.Outcome_OUTCOME_UNKNOWN
	}
	return &WriteError{
		Outcome: outcome,
		Cause:   connect.NewWireError(connect.Code(detail.GetCode()), errors.New(detail.GetMessage())),
	}
}

// classifyError returns the failure of one attempt that ended with err.
func classifyError(err error) *WriteError {
	var cause *connect.Error
	if !errors.As(err, &cause) || !connect.IsWireError(cause) {
		if errors.As(err, new(*dialError)) {
			return newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, err)
		}
		// A response exceeds maxResponseSize, and a retry would only read it again. A stream that a proxy resets for
		// overload has the same code, but wraps the error of the transport.
		if cause != nil && cause.Code() == connect.CodeResourceExhausted && errors.Unwrap(cause.Unwrap()) == nil {
			return &WriteError{Outcome: fathomv1.Outcome_OUTCOME_UNKNOWN, Cause: connect.NewError(connect.CodeInternal, cause.Unwrap())}
		}
		return newUnavailableError(fathomv1.Outcome_OUTCOME_UNKNOWN, err)
	}
	for _, encoded := range cause.Details() {
		message, _ := encoded.Value()
		if detail, ok := message.(*fathomv1.WriteError); ok {
			return convertErrorDetail(detail)
		}
	}
	if cause.Code() == connect.CodeInvalidArgument {
		// The controller could not decode the request.
		return &WriteError{Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Cause: cause}
	}
	return &WriteError{Outcome: fathomv1.Outcome_OUTCOME_UNKNOWN, Cause: cause}
}

func newUnavailableError(outcome fathomv1.Outcome, err error) *WriteError {
	var coded *connect.Error
	if errors.As(err, &coded) && coded.Unwrap() != nil {
		err = coded.Unwrap()
	}
	return &WriteError{Outcome: outcome, Cause: connect.NewError(connect.CodeUnavailable, err)}
}
