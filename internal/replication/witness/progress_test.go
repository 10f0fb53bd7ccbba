package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestProgressIsSavedWithoutDelayAfterAnIdlePeriod(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, authtest.IssueCredentials(t, authtest.NewAuthority(t), auth.RoleGateway, "gateway-1").Save(directory))
	credentials, err := auth.LoadCredentials(directory, auth.RoleGateway)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		store := OpenProgressStore(credentials)
		go store.Run(t.Context(), store.GetProgress)
		store.AddProgress(NewProgress(1, []uint64{7}))
		time.Sleep(time.Millisecond)
		require.EqualValues(t, 7, GetShardProgress(OpenProgressStore(credentials).GetProgress(), 1, 0).GetMaxIndex())
	})
}
