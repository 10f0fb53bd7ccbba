package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestEpochBehindTheIDCounterTreatsEveryHostAndTokenAsOlder(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	earlyBackup := s.clone()
	correctTime := *s.clock
	*s.clock = correctTime.Add(24 * time.Hour)
	hostID := s.enrollHost(1)
	replacement := s.runCommand(`create_token {name: "replacement"}`).Token.Token
	s.runCommand(`revoke_token_name: %q`, token.InitialName)
	*s.clock = correctTime

	restored := s.prepareRestore().startPendingEpoch()
	restored.enrollHost(2)
	_, pendingIDs := restored.clone().ListPreviousEpochHosts()
	require.Equal(t, []uint64{hostID}, pendingIDs)

	restored = earlyBackup.prepareRestore(s.History).startPendingEpoch()
	require.Greater(t, restored.runCommand(`create_token {name: "later"}`).Token.Token.Id, replacement.Id)
}
