package e2e

import (
	"os"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
)

func TestRevocationsOutlastANewEpoch(t *testing.T) {
	t.Parallel()
	// Each function saves the state before the revocations, and returns the function that goes back to it.
	for name, saveState := range map[string]func(*cluster) func(){
		"restore": func(c *cluster) func() {
			c.runCommand(0, "cluster", "backup", backupFileName)
			return c.restoreBackup
		},
		"recovery": func(c *cluster) func() {
			restartSurvivor := c.kill("controller-1")
			return func() {
				c.recording.markNewEpoch()
				c.kill("controller-2", "controller-3")
				require.NoError(c.t, os.RemoveAll(c.getDataDirectory("controller-3")))
				c.runCommand(0, "cluster", "recover", "--data-dir", c.getDataDirectory("controller-1"),
					"--survivors", "controller-1", "--revocations-from", c.getDataDirectory("controller-2"))
				restartSurvivor()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startCluster(t, devcluster.Size{}).startTraffic()
			l.runCommand(0, "host", "enroll", "fenced", "--underlay-address", "127.0.0.2:6081")
			l.runCommand(0, "host", "enroll", "deleted", "--underlay-address", "127.0.0.3:6081")
			l.runCommand(0, "host", "enroll", "unconfirmed", "--underlay-address", "127.0.0.4:6081")
			leaked := l.runCommand(0, "token", "create", "admin", "--operator")["secret"].(string)
			startNewEpoch := saveState(l.cluster)

			l.runCommand(0, "host", "fence", "fenced", "--stopped")
			l.runCommand(0, "host", "fence", "unconfirmed")
			l.runCommand(0, "host", "fence", "deleted", "--stopped")
			l.runCommand(0, "host", "delete", "deleted")
			l.runCommand(0, "token", "revoke", "admin")
			replacement := l.runCommand(0, "token", "create", "admin", "--operator")["secret"].(string)
			l.rotateKey()
			startNewEpoch()

			for _, name := range []string{"fenced", "deleted", "unconfirmed"} {
				host, err := l.api.GetHost(t.Context(), &fathomv1.GetHostRequest{Name: name})
				require.NoError(t, err)
				require.True(t, host.Host.Fenced, name)
				require.Equal(t, name == "unconfirmed", host.Host.FenceUnconfirmed, name)
			}
			l.runCommand(0, "host", "fence", "unconfirmed", "--stopped")
			getKeys := func(token string) (*fathomv1.PacketKeyStatus, error) {
				api := l.newClient(func(config *client.Config) { config.Token = token })
				return api.GetPacketKeyStatus(t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
			}
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(getError(getKeys(leaked))))
			keys, err := getKeys(replacement)
			require.NoError(t, err)
			require.Equal(t, []uint32{2}, keys.KeyIds)
			l.requireNewVMsAnswer()
			l.requireNoLoss(0)
		})
	}
}
