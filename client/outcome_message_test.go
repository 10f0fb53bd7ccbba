package client

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestWriteErrorNamesItsOutcomeOnce(t *testing.T) {
	for _, message := range []string{"not saved: no leader", "outcome unknown: no leader", "no leader"} {
		failure := &WriteError{Outcome: fathomv1.Outcome_OUTCOME_UNKNOWN, Cause: connect.NewError(connect.CodeUnavailable, errors.New(message))}
		require.EqualError(t, failure, ErrOutcomeUnknown.Error()+": no leader")
		failure.Outcome = fathomv1.Outcome_OUTCOME_NOT_SAVED
		require.EqualError(t, failure, "not saved: no leader")
	}
}
