package cli

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
)

func TestRecoveryMergesCertificateRevocations(t *testing.T) {
	const recoverCommand = "cluster recover --data-dir data/controller-1 --survivors controller-1"
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	startController := func() {
		require.NoError(t, cluster.Start(restoredController))
		require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
	}
	require.NoError(t, cluster.Stop(restoredController))
	directories := []string{restoredController, restoredDirectory}
	for _, directory := range directories {
		require.NoError(t, os.CopyFS(directory+".outdated", os.DirFS(directory)))
	}
	startController()
	requireSuccess(t, "certificate revoke gateway first", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	for _, directory := range directories {
		require.NoError(t, os.Rename(directory, directory+".lost"))
		require.NoError(t, os.Rename(directory+".outdated", directory))
	}
	requireSuccess(t, recoverCommand, `{}`)
	startController()
	requireSuccess(t, "certificate revoke gateway second", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	requireSuccess(t, recoverCommand+" --revocations-from "+restoredDirectory+".lost", `{}`)
	startController()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		trust, err := auth.LoadTrust(restoredController)
		require.NoError(t, err)
		require.Len(t, trust.GetPolicy().GetRevocations(), 2)
	}, 30*time.Second, 10*time.Millisecond)
}
