package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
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
