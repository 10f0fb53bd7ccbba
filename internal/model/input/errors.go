package input

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/model/feature"
)

// Code classifies an Error.
type Code uint8

// Error codes.
const (
	// InvalidArgument means that the request is malformed in any state.
	InvalidArgument Code = iota + 1
	// NotFound means that a named resource does not exist.
	NotFound
	// AlreadyExists means that a name, address or prefix is in use.
	AlreadyExists
	// FailedPrecondition means that the current state does not admit the request.
	FailedPrecondition
	// Conflict means that an expected version or generation differs from the current one.
	Conflict
	// QuotaExceeded means that a quota or an address range is exhausted.
	QuotaExceeded
)

// maxErrorValueLength bounds, in characters, the input that an Error repeats.
const maxErrorValueLength = 100

// Error is a refusal. A refused request changes nothing.
type Error struct {
	Code Code
	// Field is the offending field, prefixed with "operations[N]." if the write has several operations.
	Field  string
	Value  string
	Reason string
	// version4Reason, if not empty, is what releases of feature version 4 and lower give as Reason.
	version4Reason string
}

// Error returns the field, the quoted value and the reason.
func (e *Error) Error() string { return fmt.Sprintf("%s %q: %s", e.Field, e.Value, e.Reason) }

// NewError returns the refusal of a value of field, with a formatted reason.
func NewError(code Code, field string, value any, format string, arguments ...any) error {
	text := fmt.Sprint(value)
	if truncated := fmt.Sprintf("%.*s", maxErrorValueLength, text); len(truncated) < len(text) {
		text = truncated + "..."
	}
	return &Error{Code: code, Field: field, Value: text, Reason: fmt.Sprintf(format, arguments...)}
}

// NewInvalidError returns an Error with the code InvalidArgument.
func NewInvalidError(field string, value any, format string, arguments ...any) error {
	return NewError(InvalidArgument, field, value, format, arguments...)
}

// PrefixField adds the position in a list of count elements to the field of an Error.
func PrefixField(err error, list string, index, count int) error {
	if refusal, ok := errors.AsType[*Error](err); ok && count > 1 {
		refusal.Field = fmt.Sprintf("%s[%d].%s", list, index, refusal.Field)
	}
	return err
}

// replaceReason returns err, an Error with the reason of feature version 4, with another reason.
func replaceReason(err error, format string, arguments ...any) error {
	if refusal, ok := errors.AsType[*Error](err); ok {
		refusal.version4Reason = refusal.Reason
		refusal.Reason = fmt.Sprintf(format, arguments...)
	}
	return err
}

// SelectReason gives an Error the reason that it has at version. The refusal of a logged command is part of the replicated
// state, so its text must be the same in every release that can apply the command.
func SelectReason(err error, version feature.Version) error {
	if refusal, ok := errors.AsType[*Error](err); ok && version < feature.Version5 && refusal.version4Reason != "" {
		refusal.Reason = refusal.version4Reason
	}
	return err
}
