package audit

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 40 << 20}, nil
}

func TestRunningStoreShrinksToAQuarterOfItsDisk(t *testing.T) {
	const hourCount, entryBytes = 4, 3 << 20
	store := openStore(t, smallDisk{vfs.NewMem()})
	content := make([]byte, entryBytes)
	for hour := range int64(hourCount) {
		rand.Read(content)
		store.Append(&commandv1.AuditEntry{TenantId: 1, Version: uint64(hour) + 1, UnixMs: hour * time.Hour.Milliseconds(), Content: content})
	}
	var runner sync.WaitGroup
	defer runner.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runner.Go(func() { _ = store.Run(ctx) })
	require.Eventually(t, func() bool { return len(listVersions(t, 1, store))*entryBytes < 10<<20 }, time.Minute, 50*time.Millisecond)
	require.Contains(t, listVersions(t, 1, store), uint64(hourCount))
}

func TestWriteAheadLogsStayBelowTheSizeLimitOfASmallDisk(t *testing.T) {
	store := openStore(t, smallDisk{vfs.NewMem()})
	content := make([]byte, 64<<10)
	for version := range uint64(800) {
		store.Append(&commandv1.AuditEntry{TenantId: 1, Version: version + 1, Content: content})
		require.NoError(t, store.Sync())
	}
	isBelowLimit := func() bool { return store.database.Metrics().DiskSpaceUsage() < store.getSizeLimit() }
	require.Eventually(t, isBelowLimit, time.Minute, 10*time.Millisecond)
}
