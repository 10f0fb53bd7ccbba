package cli

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

const (
	restoredController = "controller-1"
	restoredDirectory  = "data/controller-1"
	// restoreCommand lacks the value of its last flag.
	restoreCommand = "cluster restore backup --credentials controller-1 --data-dir data/controller-1 --revocations-from "
)

func TestRepeatedRestoreCommandsKeepRevocations(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "token create first --operator", `{}`)
	requireSuccess(t, "token create second --operator", `{}`)
	requireSuccess(t, "cluster backup backup", `{}`)
	requireSuccess(t, "token revoke first", `{}`)
	require.NoError(t, cluster.Stop(restoredController))

	// The first epoch never starts.
	for _, directory := range []string{"original", "old"} {
		require.NoError(t, os.Rename(restoredDirectory, directory))
		requireSuccess(t, restoreCommand+directory, `{"revoked_token_count": 1}`)
	}
	require.NoError(t, cluster.Start(restoredController))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
	requireSuccess(t, "token revoke second", `{}`)
	credentials, err := auth.LoadCredentials(restoredController, auth.RoleController)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return witness.OpenStore(credentials).GetState().GetRecord().GetEpoch() > 0 },
		time.Minute, 10*time.Millisecond)
	require.NoError(t, cluster.Stop(restoredController))

	require.NoError(t, os.Rename(restoredDirectory, "current"))
	requireFailure(t, restoreCommand+"old", 1, `"old": its epoch is`)
	require.NoError(t, os.Rename("current", "old/controller-1"))
	requireSuccess(t, restoreCommand+"old", `{"revoked_token_count": 2}`)
}

func TestRestoreSaysThatADirectoryHasNoLogs(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "cluster backup backup", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	require.NoError(t, os.Rename(restoredDirectory, "old"))
	require.NoError(t, os.Rename("old/data", "old/discarded"))
	requireFailure(t, restoreCommand+"old", ExitFailure, "has no logs")
}

func TestRestoreRepeatsNoPortGeneration(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", `{}`)
	requireSuccess(t, "port create web -t acme --host host-3", `{}`)
	requireSuccess(t, "cluster backup backup", `{}`)
	var generations []float64
	for _, directory := range []string{"first", "second"} {
		require.NoError(t, cluster.Stop(restoredController))
		require.NoError(t, os.Rename(restoredDirectory, directory))
		requireSuccess(t, restoreCommand+directory, `{}`)
		require.NoError(t, cluster.Start(restoredController))
		require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
		for isAheadOfClock := false; !isAheadOfClock; {
			moved := requireSuccess(t, fmt.Sprint("port move web -t acme --host host-", 1+len(generations)%2), `{}`)
			generations = append(generations, moved["generation"].(float64))
			isAheadOfClock = int64(generations[len(generations)-1]) > time.Now().Unix()+2
		}
	}
	require.IsIncreasing(t, generations)
}
