package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestRepeatedRemovalOfAControllerSucceeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	address := c.Processes[0].IP.String() + ":1"
	_, err := c.client.AddController(t.Context(), &fathomv1.AddControllerRequest{Name: "added", PeerAddress: address})
	require.NoError(t, err)
	removeController := func(name string) error {
		_, err := c.client.RemoveController(t.Context(), &fathomv1.RemoveControllerRequest{Name: name})
		return err
	}
	require.NoError(t, removeController("added"))
	require.NoError(t, removeController("added"))
	require.NoError(t, c.Stop("controller-1"))
	require.NoError(t, c.Start("controller-1"))
	require.NoError(t, c.WaitUntilReady(t.Context(), "controller-1"))
	require.NoError(t, removeController("added"))
	require.ErrorContains(t, removeController("other"), `no member is named "other"`)
}
