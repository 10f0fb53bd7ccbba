package controller_test

import (
	"crypto/x509"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/network/auth"
)

func testHostEnrollment(t *testing.T, c *testCluster) {
	_, publicKey, err := auth.GenerateKey()
	require.NoError(t, err)
	request := &fathomv1.EnrollHostsRequest{Hosts: []*fathomv1.HostEnrollment{
		{Name: "enrolled-1", UnderlayAddress: "127.0.3.1:1000", PublicKey: publicKey},
		{Name: "enrolled-2", UnderlayAddress: "127.0.3.2:1000", PublicKey: []byte("not a key")},
	}}
	err = getError(c.client.EnrollHosts(t.Context(), request.CloneVT()))
	require.ErrorIs(t, err, client.ErrRefused)
	requireError(t, err, connect.CodeInvalidArgument, "hosts[1].public_key")

	request.Hosts[1].PublicKey = publicKey
	request.RequestId = "enrollment"
	first, err := c.client.EnrollHosts(t.Context(), request)
	require.NoError(t, err)
	retried, err := c.client.EnrollHosts(t.Context(), request)
	require.NoError(t, err)
	trust, err := auth.LoadTrust(filepath.Join(c.Directory, "controller-1"))
	require.NoError(t, err)
	for index, host := range retried.Hosts {
		certificate, err := x509.ParseCertificate(host.Certificate)
		require.NoError(t, err)
		identity, err := trust.VerifyCertificate(certificate, auth.RoleHost)
		require.NoError(t, err)
		require.Equal(t, strconv.FormatUint(first.Hosts[index].Id, 10), identity.Name)
	}
}

func testHostDeletion(t *testing.T, c *testCluster) {
	ctx := t.Context()
	c.enrollHost(t, "doomed", "127.0.4.1:1000")
	bind := newWrite("resident", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "doomed"))
	bind.RequestId = "bind"
	require.NoError(t, getError(c.client.Write(ctx, bind)))

	requireError(
		t, getError(c.client.DeleteHost(ctx, &fathomv1.DeleteHostRequest{Name: "doomed"})),
		connect.CodeFailedPrecondition, "cordoned first",
	)
	require.NoError(t, getError(c.client.UpdateHost(ctx,
		&fathomv1.UpdateHostRequest{Name: "doomed", Cordoned: new(true)})))
	requireError(
		t, getError(c.client.Write(ctx, newWrite("resident", newPortCreation("db", "doomed")))),
		connect.CodeFailedPrecondition, "cordoned",
	)
	requireError(
		t, getError(c.client.DeleteHost(ctx, &fathomv1.DeleteHostRequest{Name: "doomed"})),
		connect.CodeFailedPrecondition, "has 1 ports",
	)
	ports, err := c.client.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: "doomed"})
	require.NoError(t, err)
	require.Len(t, ports.Ports, 1)
	require.Equal(t, "unknown", ports.Ports[0].AttachmentState)

	emptied := c.mustWrite(t, "resident", newPortDeletion("web"))
	deletion := &fathomv1.DeleteHostRequest{Name: "doomed", RequestId: "deletion"}
	require.NoError(t, getError(c.client.DeleteHost(ctx, deletion)))
	require.NoError(t, getError(c.client.DeleteHost(ctx, deletion)), "a retry returns the first result")
	require.NoError(t, getError(c.client.Write(ctx, bind)), "a retry returns the first result although its host is gone")
	requireError(
		t, getError(c.client.GetHost(ctx, &fathomv1.GetHostRequest{Name: "doomed"})), connect.CodeNotFound, `"doomed"`,
	)
	c.requireInForce(t, emptied)
}

// Either a bind or the deletion of its host succeeds, never both.
func testHostDeletionRacesBind(t *testing.T, c *testCluster) {
	c.mustWrite(t, "racer", newTenantCreation("10.0.0.0/16"))
	for round := range 15 {
		host := fmt.Sprintf("raced-%d", round)
		c.enrollHost(t, host, fmt.Sprintf("127.0.5.1:%d", 1000+round))
		var bindErr error
		var binder sync.WaitGroup
		binder.Go(func() { _, bindErr = c.client.Write(t.Context(), newWrite("racer", newPortCreation(host, host))) })
		require.NoError(
			t, getError(c.client.UpdateHost(t.Context(), &fathomv1.UpdateHostRequest{Name: host, Cordoned: new(true)})),
		)
		deleteErr := getError(c.client.DeleteHost(t.Context(), &fathomv1.DeleteHostRequest{Name: host}))
		binder.Wait()
		require.NotEqual(t, bindErr == nil, deleteErr == nil, "bind: %v, deletion: %v", bindErr, deleteErr)
	}
}

func TestWaitForVersionNamesPendingHosts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	created := c.mustWrite(
		t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"), newPortCreation("db", "host-2"),
	)
	c.requireInForce(t, created)
	c.requireInForce(t, created, "db") // Only this wait needs the host's report.
	host, err := c.client.GetHost(t.Context(), &fathomv1.GetHostRequest{Name: "host-2"})
	require.NoError(t, err)
	require.True(t, host.Connected)
	require.Equal(t, "acme", host.Tenants[0].Tenant)
	require.Equal(t, created.Version, host.Tenants[0].AppliedVersion)
	requireError(
		t, getError(c.client.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{Tenant: "acme", Version: 2})),
		connect.CodeOutOfRange, "version 2",
	)

	requireOnlyHost2Pending := func(written *fathomv1.WriteResponse) {
		t.Helper()
		waitUntil(t, func(collect *assert.CollectT) {
			response, err := c.client.WaitForVersion(
				t.Context(),
				&fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version, TimeoutMs: 200},
			)
			require.NoError(collect, err)
			assert.False(t, response.InForce)
			require.Equal(collect, []string{"host-2"}, response.PendingHosts)
		})
	}
	require.NoError(t, c.Pause("simhost-2"))
	added := c.mustWrite(t, "acme", newPortCreation("cache", "host-1"))
	c.requireInForce(t, added, "cache")
	requireOnlyHost2Pending(c.mustWrite(t, "acme", newPortCreation("queue", "host-2")))

	// The host has lost its last port, and after these restarts no session remembers it.
	removed := c.mustWrite(t, "acme", newPortDeletion("db"), newPortDeletion("queue"))
	require.NoError(t, c.Kill("frontend-1", "controller-1"))
	require.NoError(t, c.Start("frontend-1", "controller-1"))
	requireOnlyHost2Pending(removed)
	response, err := c.client.WaitForVersion(
		t.Context(), &fathomv1.WaitForVersionRequest{Tenant: "acme", Version: removed.Version, TimeoutMs: 600_000},
	)
	require.NoError(t, err, "by default the wait does not outlast the reachable hosts")
	require.Equal(t, []string{"host-2"}, response.PendingHosts)

	deleted := c.mustWrite(t, "acme", newTenantDeletion())
	requireOnlyHost2Pending(deleted)
	require.NoError(t, c.Resume("simhost-2"))
	c.requireInForce(t, deleted)
}

func TestPacketKeyRotationWithHostAway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	timeout := testTimeout.String()
	require.Equal(t, []any{2.0}, c.mustRunCommand(t, "key", "rotate", "--timeout", timeout)["key_ids"])

	require.NoError(t, c.Pause("simhost-2"))
	waitUntil(t, func(collect *assert.CollectT) {
		exitCode, status := c.runCommand(t, "key", "rotate", "--timeout", "200ms")
		assert.Equal(t, cli.ExitHostsPending, exitCode)
		assert.Equal(t, 2.0, status["sending_key_id"])
		require.Equal(collect, []any{"host-2"}, status["blocking_hosts"])
	})
	requireError(
		t,
		getError(c.client.AdvancePacketKeyRotation(t.Context(),
			&fathomv1.AdvancePacketKeyRotationRequest{Step: "activate"})),
		connect.CodeFailedPrecondition, "[host-2]",
	)
	requireError(
		t,
		getError(c.client.AdvancePacketKeyRotation(t.Context(),
			&fathomv1.AdvancePacketKeyRotationRequest{Step: "retire"})),
		connect.CodeFailedPrecondition, `next step is "activate"`,
	)

	require.NoError(t, getError(c.client.UpdateHost(t.Context(),
		&fathomv1.UpdateHostRequest{Name: "host-2", Fence: true})))
	// Key 3 was sent to the host before its fence.
	require.Equal(t, []any{4.0}, c.mustRunCommand(t, "key", "rotate", "--timeout", timeout)["key_ids"])
}
