package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
)

func TestSavedStateIsLoadedFromAReadOnlyFileSystem(t *testing.T) {
	filesystem := vfs.NewMem()
	before := openStore(t, filesystem, "/data")
	require.NoError(t, before.SaveAndWait(&testHost{id: 1, changed: core.SavedState{Slice: []byte{7}}}))
	require.NoError(t, before.Close())
	after := openStore(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock || operation.Kind == errorfs.OpCreate {
			return syscall.EROFS
		}
		return nil
	})), "/data")
	defer after.Close()
	require.Equal(t, []byte{7}, loadState(t, after, 1).Slice)
	require.ErrorIs(t, after.Err(), syscall.EROFS)
}
