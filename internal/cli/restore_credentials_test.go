package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreRefusesCredentialsOfARetiredAuthority(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("outdated", os.DirFS(restoredController))) })
	for _, step := range []string{"add", "activate", "retire"} {
		requireSuccess(t, "certificate ca "+step+" --timeout 2m", `{}`)
	}
	requireSuccess(t, "cluster backup backup", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	for _, flag := range []string{"--accept-lost-revocations", "--revocations-from " + restoredDirectory} {
		command := "cluster restore backup --data-dir restored " + flag + " --credentials "
		requireFailure(t, command+"outdated", ExitFailure, "has since replaced its CA")
		requireSuccess(t, command+restoredController, `{}`)
		require.NoError(t, os.RemoveAll("restored"))
	}
}
