package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/backendhealth"
)

func TestAnswerOfAHostOutranksItsSilenceAtAnotherGateway(t *testing.T) {
	passed, silent := backendhealth.Status{Reason: backendhealth.Passed}, backendhealth.Status{Reason: backendhealth.HostSilent}
	var notQueried backendhealth.Status
	statuses := make([]backendhealth.Status, 4)
	require.False(t, mergeBackendHealth(statuses, nil), "a gateway of an earlier release has no answer")
	require.False(t, mergeBackendHealth(statuses, [][]byte{passed.AppendTo(nil), silent.AppendTo(nil), silent.AppendTo(nil)}))
	require.False(t, mergeBackendHealth(statuses, [][]byte{silent.AppendTo(nil), passed.AppendTo(nil), notQueried.AppendTo(nil)}))
	require.Equal(t, []backendhealth.Status{passed, passed, silent, notQueried}, statuses)
	require.True(t, mergeBackendHealth(statuses[:2], nil))
}
