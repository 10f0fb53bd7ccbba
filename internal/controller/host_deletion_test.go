package controller_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestHostThatMayStillRunAPortIsDeletedOnlyAfterItHasStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	c.requireInForce(t, c.mustWrite(t, "acme",
		newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"), newPortCreation("db", "host-2")))
	require.NoError(t, c.Pause("simhost-2"))
	deletion := c.mustWrite(t, "acme", newPortDeletion("web"), newPortDeletion("db"))
	deleteHost := func(name string) error {
		c.mustRunCommand(t, "host", "cordon", name)
		return getError(c.client.DeleteHost(t.Context(), &fathomv1.DeleteHostRequest{Name: name}))
	}
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, deleteHost("host-1")) })
	requireError(t, deleteHost("host-2"), connect.CodeFailedPrecondition, "fathom host fence host-2 --stopped")
	require.NoError(t, c.Kill("frontend-1", "controller-1"))
	require.NoError(t, c.Start("frontend-1", "controller-1"))
	require.NoError(t, c.WaitUntilReady(t.Context(), "frontend-1", "controller-1"))
	requireError(t, deleteHost("host-2"), connect.CodeFailedPrecondition, "fathom host fence host-2 --stopped")

	c.mustRunCommand(t, "host", "fence", "host-2")
	requireError(t, deleteHost("host-2"), connect.CodeFailedPrecondition, "fathom host fence host-2 --stopped")
	c.mustRunCommand(t, "host", "fence", "host-2", "--stopped")
	require.NoError(t, deleteHost("host-2"))
	c.requireInForce(t, deletion)
}
