package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestPageThatEndsAtItsByteLimitHasNoGap(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for _, version := range []uint64{1, 3, 4} {
		store.Append(&commandv1.AuditEntry{TenantId: testTenantID, Version: version, Content: make([]byte, maxPageBytes/2)})
	}
	query := &commandv1.AuditQuery{TenantId: testTenantID, Limit: 100}
	for _, expected := range []bool{true, false} {
		page, err := store.ReadPage(query)
		require.NoError(t, err)
		require.Equal(t, expected, IsWithoutGaps(query, page, 4))
		query.Cursor = page.NextCursor
	}
}
