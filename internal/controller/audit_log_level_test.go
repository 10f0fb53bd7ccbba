package controller_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestLogLevelSuppressesNoAuditRecord(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1,
		ExtraArguments: map[inventory.Role][]string{inventory.Controller: {"--log-level", "error"}},
	})
	_, err := c.client.CreateToken(t.Context(), &fathomv1.CreateTokenRequest{RequestId: "1", Name: "ci", Operator: true})
	require.NoError(t, err)
	waitUntil(t, func(collect *assert.CollectT) {
		log, err := os.ReadFile(c.GetLogPath(c.ListNames(inventory.Controller)[0]))
		require.NoError(collect, err)
		require.Contains(collect, string(log), `"msg":"audit","action":"CreateTokenRequest","target":"ci","request_id":"1","token":"operator"}`)
		require.NotContains(collect, string(log), `"msg":"ready"`)
	})
}
