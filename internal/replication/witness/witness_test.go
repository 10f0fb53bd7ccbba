package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
)

func TestStoreReportsOnlyItsLatestDurableRecord(t *testing.T) {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(auth.RoleGateway, "gateway-1")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, credentials.Save(directory))
	credentials, err = auth.LoadCredentials(directory, auth.RoleGateway)
	require.NoError(t, err)
	store := OpenStore(credentials)
	applyUpdate := func(incarnation, epoch, version uint64) (storedVersion uint64) {
		record := &witnessv1.Record{ClusterId: authority.ClusterID(), Epoch: epoch, Version: version}
		store.ApplyUpdate(&witnessv1.State{Incarnation: incarnation, Record: record})
		return store.GetState().Record.GetVersion()
	}
	incarnation := store.GetState().Incarnation
	require.EqualValues(t, 5, applyUpdate(incarnation, 0, 5))
	require.EqualValues(t, 5, applyUpdate(incarnation, 0, 4))
	require.EqualValues(t, 2, applyUpdate(incarnation, 1, 2))

	store = OpenStore(credentials)
	require.EqualValues(t, 2, applyUpdate(incarnation, 1, 3), "the update is for the previous incarnation")
	path := filepath.Join(directory, FileName)
	for _, content := range []string{"", `{"epoch": `, `{"clusterId": "other", "version": "9"}`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		store = OpenStore(credentials)
		require.Nil(t, store.GetState().Record, content)
	}
	require.NoError(t, os.RemoveAll(directory))
	require.Zero(t, applyUpdate(store.GetState().Incarnation, 1, 4), "the write fails")
}
