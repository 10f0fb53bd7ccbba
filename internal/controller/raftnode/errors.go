package raftnode

import (
	"errors"
	"fmt"
)

// Every error from Propose matches exactly one of ErrNotSaved and
// ErrOutcomeUnknown with errors.Is.
var (
	// ErrNotSaved means that the command is not applied and never will be.
	ErrNotSaved = errors.New("not saved")
	// ErrOutcomeUnknown means that the command may be applied, now or later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Causes that an error may also match.
var (
	// ErrOverloaded means that a bounded queue is full.
	ErrOverloaded = errors.New("overloaded")
	// ErrUnavailable means that the shard has no reachable leader, or that
	// this node is stopped or not serving.
	ErrUnavailable = errors.New("unavailable")
	// ErrInvalidArgument means that a retry with the same arguments fails too.
	ErrInvalidArgument = errors.New("invalid argument")
)

func newNotSavedError(cause error) error {
	return fmt.Errorf("%w: %w", ErrNotSaved, cause)
}

func newOutcomeUnknownError(cause error) error {
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
}

func newUnavailableError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, fmt.Sprintf(format, arguments...))
}

func newInvalidArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}
