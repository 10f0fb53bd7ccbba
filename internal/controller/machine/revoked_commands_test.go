package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

// See journal/leader-refuses-revoked-writes.md.
func TestKnownIssueLaggingLeaderAppendsARevokedCommandBeforeFinalization(t *testing.T) {
	s := newTestSystem(t, feature.Version3)
	tokenID := s.runCommand(`create_token {name: "leaked"}`).GetToken().GetToken().GetId()
	require.NotZero(t, tokenID)
	revocation, err := (&commandv1.SystemCommand{
		Header: NewHeader("", "1", nil, 0), Kind: &commandv1.SystemCommand_RevokeTokenName{RevokeTokenName: "leaked"},
	}).MarshalVT()
	require.NoError(t, err)
	late, err := (&commandv1.SystemCommand{Header: NewHeader("", "2", nil, tokenID)}).MarshalVT()
	require.NoError(t, err)
	require.Nil(t, s.RewriteCommand(revocation))
	rewritten := s.RewriteCommand(late)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, rewritten) })
}
