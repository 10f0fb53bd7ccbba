package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/witness"
)

func TestUnwritableCredentialsDirectoryFailsReadinessAndWrites(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	// Permissions do not stop root, but nobody can write to a directory in the place of the file.
	path := filepath.Join(restoredController, witness.AcknowledgedFileName)
	require.NoError(t, os.Symlink(t.TempDir(), "fault"))
	require.NoError(t, os.Rename("fault", path))
	process, err := cluster.GetProcess(restoredController)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ErrorContains(collect, process.CheckReadiness(t.Context()), "cannot record acknowledged writes in the credentials directory")
	}, time.Minute, 10*time.Millisecond)
	const command = "tenant create acme --request-id first"
	requireFailure(t, command+" --timeout 3s", ExitOutcomeUnknown, "in its credentials directory")

	require.NoError(t, os.Remove(path))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
	requireSuccess(t, command, `{"version": 1}`)
}

func TestControllerRefusesTheDirectoryOfAnAbandonedRestore(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "cluster backup backup", `{}`)
	restartController(t, cluster, func() {
		require.NoError(t, os.Rename(restoredDirectory, "old"))
		requireSuccess(t, restoreCommand+"old", `{}`)
		require.NoError(t, os.Rename(restoredDirectory, "abandoned"))
		require.NoError(t, os.Rename("old", restoredDirectory))
	})
	requireSuccess(t, "tenant create acme", `{}`)
	restartController(t, cluster, func() {
		require.NoError(t, os.Rename(restoredDirectory, "current"))
		require.NoError(t, os.Rename("abandoned", restoredDirectory))
		require.NoError(t, cluster.Start(restoredController))
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			log, err := os.ReadFile(cluster.GetLogPath(restoredController))
			assert.NoError(collect, err)
			assert.Contains(collect, string(log), "is abandoned")
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, cluster.Stop(restoredController))
		require.NoError(t, os.Rename(restoredDirectory, "abandoned"))
		require.NoError(t, os.Rename("current", restoredDirectory))
	})
	requireSuccess(t, "tenant get acme", `{}`)
}

func TestRestoreRefusesUnexplainedHostsAndTokensUnlessTheOperatorAcceptsThem(t *testing.T) {
	revocations := &revocationImport{directories: []string{"old"}, refusesLostRevocations: true}
	require.NoError(t, revocations.checkUnexplainedHosts(nil))
	require.ErrorContains(t, revocations.checkUnexplainedTokens([]string{"c"}), "c; add --accept-lost-revocations, and run 'fathom token revoke'")
	require.ErrorContains(t, revocations.checkUnexplainedHosts([]string{"a", "b"}), "a, b; add --accept-lost-revocations")
	revocations.refusesLostRevocations = false
	require.NoError(t, revocations.checkUnexplainedHosts([]string{"a", "b"}))
	require.Len(t, revocations.warnings, 1)
	require.ErrorContains(t, revocations.warnings[0], "a, b; run 'fathom host fence'")
}
