package controller_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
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

func TestRestoreAfterAnActivationReachesControllersThatLackTheAuthority(t *testing.T) {
	c := startCluster(t, 2, 0)
	t.Chdir(c.Directory)
	names := []string{"controller-1", "controller-2"}
	require.NoError(t, c.Stop(names...))
	for _, name := range names {
		require.NoError(t, os.CopyFS(filepath.Join("original", name), os.DirFS(name)))
	}
	c.startAll(t)
	for _, step := range []string{"add", "activate"} {
		c.mustRunCommand(t, "certificate", "ca", step, "--timeout", testTimeout.String())
	}
	c.mustRunCommand(t, "cluster", "backup", "backup")
	require.NoError(t, c.Kill(names...))
	for _, name := range names {
		require.NoError(t, errors.Join(os.RemoveAll(c.getDataDirectory(t, name)), os.RemoveAll(name), os.Rename(filepath.Join("original", name), name)))
	}
	c.mustRunCommand(t, "cluster", "restore", "backup", "--credentials", names[0], "--data-dir", c.getDataDirectory(t, names[0]),
		"--accept-lost-revocations")

	require.NoError(t, c.Start(names[0]))
	waitUntil(t, func(collect *assert.CollectT) {
		trust, err := auth.LoadTrust(names[0])
		require.NoError(collect, err)
		require.EqualValues(collect, 1, trust.GetPolicy().SigningIndex)
	})
	c.startAll(t)
	c.mustRunCommand(t, "certificate", "ca", "retire", "--timeout", testTimeout.String())
}
