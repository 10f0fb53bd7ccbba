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

// breakCredentialsDirectory keeps the controller from recording writes until the returned function is called.
func breakCredentialsDirectory(t *testing.T) (repairDirectory func()) {
	// Permissions do not stop root, but nobody can write to a directory in the place of the file.
	path := filepath.Join(restoredController, witness.AcknowledgedFileName)
	require.NoError(t, os.Symlink(t.TempDir(), "fault"))
	require.NoError(t, os.Rename("fault", path))
	return func() { require.NoError(t, os.Remove(path)) }
}

func TestUnwritableCredentialsDirectoryFailsReadinessAndWrites(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	repairDirectory := breakCredentialsDirectory(t)
	process, err := cluster.GetProcess(restoredController)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ErrorContains(collect, process.CheckReadiness(t.Context()), "cannot record acknowledged writes in the credentials directory")
	}, time.Minute, 10*time.Millisecond)
	const command = "tenant create acme --request-id first"
	requireFailure(t, command+" --timeout 3s", ExitOutcomeUnknown, "in its credentials directory")

	repairDirectory()
	require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
	requireSuccess(t, command, `{"version": 1}`)
}

func TestRetriedApplyDoesNotReportAnUnrecordedWriteAsSaved(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	require.NoError(t, os.WriteFile("acme.yaml", []byte("tenant: acme\nsubnets:\n  - {name: a, prefix: 10.0.0.0/24}\n"), 0o600))
	repairDirectory := breakCredentialsDirectory(t)
	const command = "apply -f acme.yaml --request-id first"
	for range 2 {
		requireFailure(t, command+" --timeout 2s", ExitOutcomeUnknown, "outcome unknown")
		requireSuccess(t, "tenant get acme", `{"version": 1}`)
	}
	requireFailure(t, "apply -f acme.yaml --timeout 2s", ExitOutcomeUnknown, "not confirmed")
	// The write that confirms the earlier attempt has a request ID of its own, with which no retry finds that attempt.
	stderr := runCommand(t, command+" --timeout 2s", "").stderr
	require.Contains(t, stderr, `repeat the command with --request-id "first"`)
	require.NotContains(t, stderr, "retry with request ID")
	repairDirectory()
	requireSuccess(t, command, `{"version": 1}`)
	requireSuccess(t, "tenant get acme", `{"version": 1}`)

	t.Log("a retry that finds no difference returns its own version")
	requireSuccess(t, "port create web --tenant acme", `{"version": 2}`)
	requireSuccess(t, command, `{"version": 1}`)
	requireSuccess(t, "apply -f acme.yaml --request-id second", `{"version": 2}`)
}

func TestStatusNamesAControllerThatCannotRecordWrites(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	const problem = "controller " + restoredController + " cannot record acknowledged writes"
	repairDirectory := breakCredentialsDirectory(t)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Contains(collect, runCommand(t, "status", "").stdout, problem)
	}, time.Minute, 50*time.Millisecond)
	repairDirectory()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NotContains(collect, runCommand(t, "status", "").stdout, problem)
	}, time.Minute, 50*time.Millisecond)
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
