package controller_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
)

// policyChangeRecorder collects the changes of the certificate policy in a log.
type policyChangeRecorder struct {
	*machine.History
	changes []*commandv1.SetCertificatePolicy
}

func (r *policyChangeRecorder) Apply(entries []raftnode.Entry) {
	for _, entry := range entries {
		if command := new(commandv1.SystemCommand); command.UnmarshalVT(entry.Command) == nil && command.GetSetCertificatePolicy() != nil {
			r.changes = append(r.changes, command.GetSetCertificatePolicy())
		}
	}
}

// A controller of the previous release ignores the key in a recovery's payload, and gets it only from this entry.
func TestActivationOfAnAuthorityRepeatsItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
	require.NoError(t, err)
	for _, step := range []string{"add", "activate"} {
		c.mustRunCommand(t, "certificate", "ca", step, "--timeout", testTimeout.String())
	}
	require.NoError(t, c.Kill("controller-1"))
	recorder := &policyChangeRecorder{History: machine.NewOfflineSystem()}
	require.NoError(t, raftnode.LoadSystemShard(c.getDataDirectory(t, "controller-1"), status.ClusterId, recorder))
	addition, activation := recorder.changes[0], recorder.changes[len(recorder.changes)-1]
	require.EqualValues(t, 1, activation.Policy.SigningIndex)
	require.NotEmpty(t, activation.AuthorityKey)
	require.Equal(t, addition.AuthorityKey, activation.AuthorityKey)
}

// restoreActivation restores a backup from between 'ca activate' and laterSteps on controller-1 of two. It leaves both
// stopped, and rebuiltNames with their original credentials.
func restoreActivation(t *testing.T, laterSteps []string, rebuiltNames ...string) *testCluster {
	c := startCluster(t, 2, 0)
	t.Chdir(c.Directory)
	names := c.ListNames(inventory.Controller)
	require.NoError(t, c.Stop(names...))
	for _, name := range rebuiltNames {
		require.NoError(t, os.CopyFS(filepath.Join("original", name), os.DirFS(name)))
	}
	c.startAll(t)
	runSteps := func(steps ...string) {
		for _, step := range steps {
			c.mustRunCommand(t, "certificate", "ca", step, "--timeout", testTimeout.String())
		}
	}
	runSteps("add", "activate")
	c.mustRunCommand(t, "cluster", "backup", "backup")
	c.client = c.newClient(t, func(*client.Config) {}) // The steps have added the new authority to the configuration.
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
		require.NoError(collect, err)
		require.Empty(collect, status.Blocking)
	})
	runSteps(laterSteps...)
	require.NoError(t, c.Kill(names...))
	require.NoError(t, os.RemoveAll(c.getDataDirectory(t, names[0])))
	for _, name := range rebuiltNames {
		require.NoError(t, errors.Join(os.RemoveAll(c.getDataDirectory(t, name)), os.RemoveAll(name), os.Rename(filepath.Join("original", name), name)))
	}
	c.mustRunCommand(t, "cluster", "restore", "backup", "--credentials", names[0], "--data-dir", c.getDataDirectory(t, names[0]),
		"--accept-lost-revocations")
	return c
}

func TestRestoreAfterAnActivationReachesControllersThatLackTheAuthority(t *testing.T) {
	c := restoreActivation(t, nil, "controller-1", "controller-2")
	require.NoError(t, c.Start("controller-1"))
	waitUntil(t, func(collect *assert.CollectT) {
		trust, err := auth.LoadTrust("controller-1")
		require.NoError(collect, err)
		require.EqualValues(collect, 1, trust.GetPolicy().SigningIndex)
	})
	c.startAll(t)
	c.mustRunCommand(t, "certificate", "ca", "retire", "--timeout", testTimeout.String())
}

func TestRestoreAfterAnActivationReachesControllersThatHaveRetiredTheAuthority(t *testing.T) {
	c := restoreActivation(t, []string{"retire"}, "controller-1")
	c.startAll(t)
	waitUntil(t, func(collect *assert.CollectT) {
		trust, err := auth.LoadTrust("controller-1")
		require.NoError(collect, err)
		require.Len(collect, trust.GetPolicy().Authorities, 1)
	})
}

// Its peer's certificate is from an authority of which it has never heard. See journal/decisions/known-limits.md.
func TestRestoreWaitsUntilAControllerIsGivenTheActivatedAuthority(t *testing.T) {
	c := restoreActivation(t, nil, "controller-2")
	require.NoError(t, os.Truncate(c.GetLogPath("controller-2"), 0))
	require.NoError(t, c.Start("controller-1", "controller-2"))
	waitUntil(t, func(collect *assert.CollectT) {
		log, _ := os.ReadFile(c.GetLogPath("controller-2"))
		require.Regexp(collect, "refused a peer's certificate.*unknown authority", string(log))
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.ErrorIs(t, c.WaitUntilReady(ctx, "controller-2"), context.DeadlineExceeded)

	require.NoError(t, c.Stop("controller-2"))
	policy, err := os.ReadFile(filepath.Join("controller-1", auth.AuthorityCertificateFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join("controller-2", auth.AuthorityCertificateFile), policy, 0o600))
	require.NoError(t, c.Start("controller-2"))
	require.NoError(t, c.WaitUntilReady(t.Context(), "controller-1", "controller-2"))
	c.mustRunCommand(t, "certificate", "ca", "retire", "--timeout", testTimeout.String())
}

func TestStatusListsAGatewayThatRenewedUnderALostAuthority(t *testing.T) {
	const name = "controller-1"
	c := startCluster(t, 1, 0)
	t.Chdir(c.Directory)
	require.NoError(t, c.Stop(name))
	require.NoError(t, os.CopyFS("original", os.DirFS(name)))
	c.startAll(t)
	c.mustRunCommand(t, "cluster", "backup", "backup")
	for _, step := range []string{"add", "activate"} {
		c.mustRunCommand(t, "certificate", "ca", step, "--timeout", testTimeout.String())
	}
	c.client = c.newClient(t, func(*client.Config) {})
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
		require.NoError(collect, err)
		require.Empty(collect, status.Blocking)
	})
	require.NoError(t, c.Kill(name))
	require.NoError(t, errors.Join(os.RemoveAll(c.getDataDirectory(t, name)), os.RemoveAll(name), os.Rename("original", name)))
	c.mustRunCommand(t, "cluster", "restore", "backup", "--credentials", name, "--data-dir", c.getDataDirectory(t, name), "--accept-lost-revocations")
	require.NoError(t, os.Truncate(c.GetLogPath(name), 0))
	require.NoError(t, c.Start(name))
	waitUntil(t, func(collect *assert.CollectT) {
		log, err := os.ReadFile(c.GetLogPath(name))
		require.NoError(collect, err)
		require.Contains(collect, string(log), "refused a peer's certificate")
	})
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.Regexp(collect, `TLS handshakes from 127\.[0-9.]+ fail.*gateway-1.*unknown authority`, status.Problems)
	})
}
