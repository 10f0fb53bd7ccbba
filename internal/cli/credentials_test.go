package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
)

func TestCommandsThatWriteCredentials(t *testing.T) {
	cluster, directory := startCluster(t), t.TempDir()
	t.Run("IssuedHostCredentialsHaveTheAgentAddresses", func(t *testing.T) {
		requireSuccess(t, "host enroll real --underlay-address 127.0.0.1:9 --credentials "+directory+"/enrolled", "{}")
		requireSuccess(t, "certificate issue host real --credentials "+directory+"/issued", "{}")
		addresses, err := os.ReadFile(directory + "/issued/agent.yaml")
		require.NoError(t, err)
		require.Contains(t, string(addresses), "127.0.0.1:9")
		requireSuccess(t, "host fence real", "{}")
	})
	t.Run("ControllerRoleIsRefusedInAnySpelling", func(t *testing.T) {
		requireFailure(t, "certificate issue Controller new --credentials "+directory+"/new", ExitUsage, "cluster add")
	})
	t.Run("RetiredCAHasLeftTheControllerDirectory", func(t *testing.T) {
		for _, step := range []string{"add", "activate", "retire"} {
			requireSuccess(t, "certificate ca "+step+" --timeout 2m", "{}")
		}
		trust, err := auth.LoadTrust(filepath.Join(filepath.Dir(cluster.GetClientConfigPath()), "controller-1"))
		require.NoError(t, err)
		require.Len(t, trust.GetPolicy().Authorities, 1)
	})
	t.Run("RefusedReplacementRemovesNoController", func(t *testing.T) {
		paths, err := filepath.Glob(filepath.Dir(cluster.GetClientConfigPath()) + "/*/ca.key")
		require.NoError(t, err)
		flags := fmt.Sprintf(" --from %s --credentials %s/", filepath.Dir(paths[0]), directory)
		address := requireSuccess(t, "status", "{}")["controllers"].([]any)[0].(map[string]any)["api_address"].(string)
		requireSuccess(t, "cluster add controller-2=127.0.0.1:9"+flags+"2", "{}")
		for index, controller := range []string{"controller-3=" + address, "controller-1=127.0.0.1:9"} {
			requireFailure(t, fmt.Sprint("cluster replace controller-2 ", controller, flags, index), ExitNotSaved, "controller-1")
		}
		require.Len(t, requireSuccess(t, "status", "{}")["controllers"], 2)
	})
}
