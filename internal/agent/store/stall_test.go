package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
)

func TestCommitAgeShowsAHangingDisk(t *testing.T) {
	var diskMutex sync.RWMutex
	opened := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		diskMutex.RLock()
		defer diskMutex.RUnlock()
		return nil
	})), "/data")
	diskMutex.Lock()
	host := &notifyingHost{testHost{id: 1, changed: core.SavedState{Versions: []byte{1}}}, make(chan struct{})}
	opened.Enqueue(host)
	require.Eventually(t, func() bool { return opened.GetCommitAge() > 20*time.Millisecond }, 30*time.Second, time.Millisecond)
	diskMutex.Unlock()
	<-host.finished
	require.Zero(t, opened.GetCommitAge())
	require.NoError(t, opened.Close())
}
