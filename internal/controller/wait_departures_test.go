package controller_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestRunningWaitEndsWhenDeadHostIsFencedAndEmptied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("db", "host-2")))
	require.NoError(t, c.Kill("simhost-2"))
	written := c.mustWrite(t, "acme", newPortCreation("web", "host-1"))
	request := &fathomv1.WaitForVersionRequest{Tenant: "acme", Version: written.Version, WaitForUnreachableHosts: true}
	longRequest := request.CloneVT()
	longRequest.TimeoutMs = uint32(testTimeout.Milliseconds() / 2)
	responses := make(chan *fathomv1.WaitForVersionResponse, 1)
	go func() {
		response, _ := c.client.WaitForVersion(t.Context(), longRequest)
		responses <- response
	}()

	c.mustRunCommand(t, "host", "fence", "host-2", "--stopped")
	request.TimeoutMs = 200
	response, err := c.client.WaitForVersion(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, response.PendingHosts, "host-2", "the host still has a port")
	c.mustWrite(t, "acme", newPortDeletion("db"))
	require.True(t, (<-responses).GetInForce())
}

func (c *testCluster) restoreOnlyController(t *testing.T, backupPath string) {
	require.NoError(t, c.Kill("controller-1"))
	dataDirectory := c.getDataDirectory(t, "controller-1")
	require.NoError(t, os.RemoveAll(dataDirectory))
	c.mustRunCommand(t, "cluster", "restore", backupPath, "--accept-lost-revocations",
		"--credentials", filepath.Join(c.Directory, "controller-1"), "--data-dir", dataDirectory)
	require.NoError(t, c.Start("controller-1"))
}

func TestWaitRefusesVersionOfDiscardedTenant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)
	discarded := c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	c.restoreOnlyController(t, backupPath)
	c.startAll(t)

	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantDeletion()))
	_, err := c.client.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
		TenantId: discarded.TenantId, Version: discarded.Version, TimeoutMs: uint32(time.Second.Milliseconds()),
	})
	requireError(t, err, connect.CodeNotFound, "no such tenant")
}
