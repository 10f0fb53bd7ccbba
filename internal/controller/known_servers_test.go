package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
)

func TestServersThatAreDownBlockStepsUntilTheyAreRevoked(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 4, HostsPerSimhost: 1, TenantShardCount: 2})
	// Three of five witnesses let the controller restart.
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.Len(collect, status.Witnesses, 5)
	})
	require.NoError(t, c.Stop("gateway-2"))
	require.NoError(t, c.Kill("gateway-3", "controller-1"))
	require.NoError(t, c.Start("controller-1"))
	c.mustRunCommand(t, "certificate", "ca", "add")
	_, err := c.client.AdvancePacketKeyRotation(t.Context(), &fathomv1.AdvancePacketKeyRotationRequest{Step: "add"})
	require.NoError(t, err)
	waitForBlockers := func(expectedServers, expectedGateways string) {
		waitUntil(t, func(collect *assert.CollectT) {
			certificates, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
			require.NoError(collect, err)
			require.Equal(collect, expectedServers, fmt.Sprint(certificates.Blocking))
			keys, err := c.client.GetPacketKeyStatus(t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
			require.NoError(collect, err)
			require.Equal(collect, expectedGateways, fmt.Sprint(keys.BlockingGateways))
		})
	}
	// A gateway that has stopped holds no packet key.
	waitForBlockers("[gateway/gateway-2 gateway/gateway-3]", "[gateway-3]")
	c.mustRunCommand(t, "certificate", "revoke", "gateway", "gateway-2")
	c.mustRunCommand(t, "certificate", "revoke", "gateway", "gateway-3")
	waitForBlockers("[]", "[]")
}
