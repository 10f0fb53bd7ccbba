package audit

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestCopyContinuesAfterAPageHasTimedOut(t *testing.T) {
	const lastVersion = 100_000
	source, erased := openStoreWithVersions(t, 1, lastVersion), openStoreWithVersions(t, lastVersion, lastVersion)
	callCount := 0
	readPage := func(_ context.Context, query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
		if callCount++; callCount%3 == 0 {
			return nil, context.DeadlineExceeded
		}
		return source.ReadPage(query)
	}
	require.NoError(t, erased.repairGap(t.Context(), testShard, querySources(t.Context(), []Peer{{ReadPage: readPage}})))
	require.Greater(t, callCount, 3)
	require.Len(t, listVersions(t, 0, erased), lastVersion)
}
