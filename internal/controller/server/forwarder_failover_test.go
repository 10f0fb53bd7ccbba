package server

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
)

func TestForwardedWriteContinuesOnTheSuccessorOfAStalledReplica(t *testing.T) {
	for name, test := range map[string]struct {
		successorError  error
		expectedOutcome fathomv1.Outcome
	}{
		"saved":     {nil, fathomv1.Outcome_OUTCOME_UNSPECIFIED},
		"not saved": {errNotConnected, fathomv1.Outcome_OUTCOME_UNKNOWN},
	} {
		// The successor is listed only after the first attempt.
		var calledIDs []uint64
		listReplicas := func() []raftnode.Member { return []raftnode.Member{{ID: 1}, {ID: 2}}[:min(2, 1+len(calledIDs))] }
		unreachable := apierror.NewNotSaved(apierror.New(connect.CodeUnavailable, "no replica"))
		_, failure := tryReplicas(unreachable, listReplicas, func(replica raftnode.Member) ([]byte, error) {
			calledIDs = append(calledIDs, replica.ID)
			if replica.ID == 1 {
				return nil, context.Canceled
			}
			return nil, test.successorError
		})
		require.Equal(t, []uint64{1, 2}, calledIDs, name)
		require.Equal(t, test.expectedOutcome, failure.GetOutcome(), name)
	}
}
