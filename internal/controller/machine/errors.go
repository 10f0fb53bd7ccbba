package machine

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/input"
)

var catalogCodes = map[input.Code]connect.Code{
	input.InvalidArgument:    connect.CodeInvalidArgument,
	input.NotFound:           connect.CodeNotFound,
	input.AlreadyExists:      connect.CodeAlreadyExists,
	input.FailedPrecondition: connect.CodeFailedPrecondition,
	input.Conflict:           connect.CodeAborted,
	input.QuotaExceeded:      connect.CodeResourceExhausted,
}

var temporaryErrors = []error{
	raftnode.ErrUnavailable, raftnode.ErrNotSaved, raftnode.ErrOutcomeUnknown, context.Canceled,
	context.DeadlineExceeded,
}

// ConvertError gives err the API's status code. An unclassified error is a defect, which clients must not retry.
func ConvertError(err error) *connect.Error {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return coded
	}
	code := connect.CodeInternal
	if refusal, ok := errors.AsType[*input.Error](err); ok {
		code = catalogCodes[refusal.Code]
	} else if errors.Is(err, raftnode.ErrOverloaded) {
		code = connect.CodeResourceExhausted
	} else if errors.Is(err, raftnode.ErrInvalidArgument) {
		code = connect.CodeInvalidArgument
	} else if slices.ContainsFunc(temporaryErrors, func(target error) bool { return errors.Is(err, target) }) {
		code = connect.CodeUnavailable
	}
	return connect.NewError(code, err)
}

// NewWriteError describes a write that failed with err.
func NewWriteError(outcome fathomv1.Outcome, err error) *fathomv1.WriteError {
	coded := ConvertError(err)
	return &fathomv1.WriteError{Outcome: outcome, Code: uint32(coded.Code()), Message: coded.Message()}
}
