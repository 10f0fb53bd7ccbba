package pebblefs

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCreatedDirectoriesSurviveAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectory(disk, "/data/log/current"))
	_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/data/log/current")
	require.NoError(t, err)
}

func TestNothingIsModifiedAfterTheFirstFailure(t *testing.T) {
	disk := vfs.NewMem()
	failingDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	}))
	failureCount := 0
	fileSystem := NewFailStopFS(failingDisk, func(error) { failureCount++ })
	file, err := fileSystem.Create("log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for range 2 {
		_, err = file.Write([]byte("entry"))
		require.NoError(t, err)
		// Pebble would end the process on this error.
		require.NoError(t, file.Sync())
	}
	require.NoError(t, fileSystem.Remove("log"))
	require.ErrorIs(t, fileSystem.GetError(), syscall.EIO)
	require.Equal(t, 1, failureCount)
	info, err := disk.Stat("log")
	require.NoError(t, err)
	require.EqualValues(t, len("entry"), info.Size())
}
