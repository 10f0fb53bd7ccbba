package audit

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestReadsFailWhileASyncHangs(t *testing.T) {
	var disk sync.RWMutex
	syncStarts := make(chan struct{}, 1)
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			if !disk.TryRLock() {
				syncStarts <- struct{}{}
				disk.RLock()
			}
			disk.RUnlock()
		}
		return nil
	})))
	appendVersions(store, 1, 1, 2)
	disk.Lock()
	var syncs sync.WaitGroup
	syncs.Go(func() { assert.NoError(t, store.Sync()) })
	<-syncStarts
	query := &commandv1.AuditQuery{Limit: 10}
	for _, timeout := range []time.Duration{time.Millisecond, time.Hour} {
		_, err := store.ReadPageWithTimeout(query, timeout)
		assert.ErrorIs(t, err, errDiskStalled)
	}
	disk.Unlock()
	syncs.Wait()
	require.Eventually(t, func() bool {
		page, _ := store.ReadPageWithTimeout(query, time.Minute)
		return len(page.GetEntries()) == 2
	}, time.Minute, time.Millisecond)
}
