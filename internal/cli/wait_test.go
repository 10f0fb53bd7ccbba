package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitOfWrite(t *testing.T) {
	cluster := startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	t.Run("MoveWaitsForThePreviousHost", func(t *testing.T) {
		requireSuccess(t, "host enroll silent --underlay-address 127.0.0.1:9 --credentials "+t.TempDir()+"/silent", "{}")
		requireSuccess(t, "port create db -t acme --host silent", "{}")
		runCommand(t, "port move db -t acme --host host-1 --wait --timeout 3s -o json", "").
			requireFields(t, ExitHostsPending, `{"in_force": false}`)
	})
	t.Run("FailedWaitPrintsEveryField", func(t *testing.T) {
		require.NoError(t, cluster.Kill("frontend-1"))
		fields := runCommand(t, "port create web -t acme --host host-1 --wait --timeout 2s -o json", "").
			requireFields(t, ExitHostsPending, `{"in_force": false}`)
		for _, field := range []string{"pending_hosts", "pending_host_count", "pending_gateways", "pending_gateway_count"} {
			require.Contains(t, fields, field)
		}
	})
}
