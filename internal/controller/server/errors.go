package server

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
)

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// newNotSavedError describes an attempt that failed with err before it was proposed.
func newNotSavedError(err error) *fathomv1.WriteError {
	return machine.NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, err)
}

// newRefusal describes a request that is refused in every attempt.
func newRefusal(err error) *fathomv1.WriteError {
	return machine.NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err)
}

// newProposalError describes an attempt whose proposal failed with err.
func newProposalError(err error) *fathomv1.WriteError {
	if errors.Is(err, raftnode.ErrNotSaved) || errors.Is(err, raftnode.ErrInvalidArgument) {
		return newNotSavedError(err)
	}
	return machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, err)
}

// convertWriteError returns the error of a unary call, with failure as its detail.
func convertWriteError(failure *fathomv1.WriteError) error {
	err := connect.NewError(connect.Code(failure.GetCode()), errors.New(failure.GetMessage()))
	err.Meta().Set(outcomeHeader, failure.GetOutcome().String())
	if detail, detailErr := connect.NewErrorDetail(failure); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}
