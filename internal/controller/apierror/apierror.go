// Package apierror builds the errors of API calls.
//
// The error of a call that changes state also has an outcome, which tells the client what a retry can do: the attempt
// was not saved, the request is refused in every attempt, or it is unknown whether the attempt was saved.
package apierror

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
)

// ErrApplyBacklog marks a replica that is stale although it has a quorum.
var ErrApplyBacklog = errors.New("the controller is behind in applying writes; retry later")

// New returns an error with code and a formatted message, and without an outcome.
func New(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// NewNotSaved describes an attempt that failed with err before it was proposed. A replica that catches up after a stall
// says nothing about the cluster's capacity, so the client must try another controller instead of giving up.
func NewNotSaved(err error) *fathomv1.WriteError {
	failure := machine.NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, err)
	if errors.Is(err, ErrApplyBacklog) {
		failure.Code = uint32(connect.CodeUnavailable)
	}
	return failure
}

// NewRefusal describes a request that is refused in every attempt.
func NewRefusal(err error) *fathomv1.WriteError {
	return machine.NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err)
}

// NewProposalError describes an attempt whose proposal failed with err.
func NewProposalError(err error) *fathomv1.WriteError {
	if errors.Is(err, raftnode.ErrNotSaved) || errors.Is(err, raftnode.ErrInvalidArgument) {
		return NewNotSaved(err)
	}
	return machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, err)
}

// ConvertWriteError returns the error of a unary call, with failure as its detail.
func ConvertWriteError(failure *fathomv1.WriteError) error {
	err := connect.NewError(connect.Code(failure.GetCode()), errors.New(failure.GetMessage()))
	err.Meta().Set(OutcomeHeader, failure.GetOutcome().String())
	if detail, detailErr := connect.NewErrorDetail(failure); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

// NewIncomplete describes a failure that follows a saved command. A retry completes the call.
func NewIncomplete(err error) error {
	return ConvertWriteError(machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, err))
}

// OutcomeHeader is the error metadata that repeats fathomv1.WriteError.Outcome.
const OutcomeHeader = "Fathom-Outcome"

// MaxNameCount bounds the processes that a message names.
const MaxNameCount = 10

// JoinExamples lists the first MaxNameCount of names.
func JoinExamples(names []string) string {
	return strings.Join(names[:min(len(names), MaxNameCount)], ", ")
}
