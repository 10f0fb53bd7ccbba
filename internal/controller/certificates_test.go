package controller_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/network/auth"
)

// A host that disconnects between the activation of an authority and its renewal would be locked out by the retirement.
func TestDisconnectedHostBlocksTheRetirementOfAnAuthority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.mustRunCommand(t, "certificate", "ca", "add")
	// The earlier client does not trust the certificate that the controller gets after the activation.
	c.client = c.newClient(t, func(*client.Config) {})
	activation := c.mustRunCommand(t, "certificate", "ca", "activate", "--timeout", testTimeout.String())
	waitUntil(t, func(collect *assert.CollectT) {
		host, err := c.client.GetHost(t.Context(), &fathomv1.GetHostRequest{Name: "host-1"})
		require.NoError(collect, err)
		require.EqualValues(collect, activation["version"], host.PacketKeySetVersion)
	})
	require.NoError(t, c.Kill("simhost-1"))

	waitUntil(t, func(collect *assert.CollectT) {
		host, err := c.client.GetHost(t.Context(), &fathomv1.GetHostRequest{Name: "host-1"})
		require.NoError(collect, err)
		require.False(collect, host.Connected)
		status, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
		require.NoError(collect, err)
		require.Subset(collect, []string{"host/host-1"}, status.Blocking)
	})
	retirement := &fathomv1.UpdateCertificatePolicyRequest_AuthorityStep{AuthorityStep: "retire"}
	_, err := c.client.UpdateCertificatePolicy(t.Context(), &fathomv1.UpdateCertificatePolicyRequest{Change: retirement})
	requireError(t, err, connect.CodeFailedPrecondition, "[host/host-1]")
}

// A controller needs the key of the current authority.
func TestControllerAdditionRefusesOutdatedCredentials(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	outdatedDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(filepath.Join(c.Directory, "controller-1"))))
	peerListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer peerListener.Close()
	apiPort := peerListener.Addr().(*net.TCPAddr).Port - 1
	addController := func(name string) (exitCode int) {
		specification := fmt.Sprintf("%s=127.0.0.1:%d", name, apiPort)
		exitCode, _ = c.runCommand(t, "cluster", "add", specification,
			"--from", outdatedDirectory, "--credentials", t.TempDir())
		return exitCode
	}

	c.mustRunCommand(t, "certificate", "revoke", "controller", "revoked")
	require.Zero(t, addController("revoked"))
	c.mustRunCommand(t, "certificate", "ca", "add")
	require.Equal(t, cli.ExitNotSaved, addController("other"))
}

func TestRemovedControllerIsRevokedAndCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0)
	// Only an added controller has its ports in the order that the commands expect.
	name, err := c.AddController(t.Context())
	require.NoError(t, err)
	sourceDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(sourceDirectory, os.DirFS(filepath.Join(c.Directory, "controller-1"))))
	process, err := c.GetProcess(name)
	require.NoError(t, err)
	credentialsDirectory := filepath.Join(c.Directory, name)
	addition := []string{
		name + "=" + process.Address.String(), "--from", sourceDirectory, "--credentials", credentialsDirectory,
	}
	for _, commands := range [][][]string{
		{{"cluster", "remove", name}, append([]string{"cluster", "add"}, addition...)},
		{append([]string{"cluster", "replace", name}, addition...)},
	} {
		removed, err := auth.LoadCredentials(credentialsDirectory, auth.RoleController)
		require.NoError(t, err)
		certificate := removed.Certificate()
		require.NoError(t, c.Stop(name))
		for _, command := range commands {
			c.mustRunCommand(t, command...)
		}
		status, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, []string{"controller/" + name}, status.Revoked)
		waitUntil(t, func(collect *assert.CollectT) {
			trust, err := auth.LoadTrust(filepath.Join(c.Directory, "gateway-1"))
			require.NoError(collect, err)
			require.ErrorContains(collect, getError(trust.VerifyCertificate(certificate, auth.RoleController)), "revoked")
		})
		c.startAll(t)
		waitUntil(t, func(collect *assert.CollectT) {
			status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
			require.NoError(collect, err)
			require.False(collect, slices.ContainsFunc(status.Controllers, (*fathomv1.Controller).GetLearner))
			require.Empty(collect, status.Problems)
		})
	}
}

func TestAuditRecordDescribesACertificatePolicyWithoutItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.mustRunCommand(t, "certificate", "revoke", "gateway", "stolen")
	c.mustRunCommand(t, "certificate", "ca", "add")

	page, err := c.client.ListAllAuditRecords(t.Context(), &fathomv1.ListAllAuditRecordsRequest{})
	require.NoError(t, err)
	require.Contains(t, page.String(), "gateway/stolen")
	require.NotContains(t, page.String(), "authority_key")
}
