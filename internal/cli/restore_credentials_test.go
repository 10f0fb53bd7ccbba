package cli

import (
	"errors"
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

// The backup has the later CA, and the directory the higher policy version. A slow clock at 'ca add' gives the same
// data, but the directory's CA is then the current one.
func TestRestoreRefusesPoliciesWhoseAuthoritiesItCannotOrder(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("outdated", os.DirFS(restoredController))) })
	outdatedConfig, err := os.ReadFile(cluster.GetClientConfigPath())
	require.NoError(t, err)
	requireSuccess(t, "cluster backup original", `{}`)
	for _, step := range []string{"add", "activate", "retire"} {
		requireSuccess(t, "certificate ca "+step+" --timeout 2m", `{}`)
	}
	requireSuccess(t, "cluster backup backup", `{}`)
	restartController(t, cluster, func() {
		require.NoError(t, errors.Join(os.RemoveAll(restoredDirectory), os.Rename(restoredController, "current"),
			os.Rename("outdated", restoredController), os.WriteFile(cluster.GetClientConfigPath(), outdatedConfig, 0o600)))
		requireSuccess(t, "cluster restore original --accept-lost-revocations --credentials controller-1 --data-dir "+restoredDirectory, `{}`)
	})
	requireSuccess(t, "certificate update --api-name network.example", `{}`)
	require.NoError(t, cluster.Stop(restoredController))

	const command = "cluster restore backup --credentials current --data-dir restored --revocations-from " + restoredDirectory
	const expected = "does not show which CA has replaced the other"
	requireFailure(t, command, ExitFailure, expected)
	accepted := runCommand(t, command+" --accept-lost-revocations", "")
	require.Zero(t, accepted.exitCode, accepted.stderr)
	require.Contains(t, accepted.stderr, expected)
}
