package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

const storedVersionCount = 30

// writeStore leaves entries in two tables and in the write-ahead log.
func writeStore(t *testing.T, fileSystem vfs.FS, directory string) {
	for first := uint64(1); first < storedVersionCount; first += 10 {
		store, err := Open(fileSystem, directory)
		require.NoError(t, err)
		applyVersions(store, first, first+9, feature.Version3)
		require.NoError(t, store.Close())
	}
}

func TestStartOnAFullDiskKeepsTheStore(t *testing.T) {
	for writeLimit, hasFailed := int64(0), true; hasFailed; writeLimit++ {
		fileSystem := vfs.NewMem()
		writeStore(t, fileSystem, "/audit")
		var remainingWrites atomic.Int64
		remainingWrites.Store(writeLimit)
		store, err := Open(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) && remainingWrites.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})), "/audit")
		require.NoError(t, err, "limit of %d writes", writeLimit)
		applyVersions(store, storedVersionCount+1, storedVersionCount+1, feature.Version3)
		err = store.Sync()
		hasFailed = err != nil
		remainingWrites.Store(1 << 30)
		require.NoError(t, store.recoverDatabase(err))
		require.Len(t, listVersions(t, 0, store), storedVersionCount+1, "limit of %d writes", writeLimit)
		require.False(t, store.IsCopying(testShard))
		require.NoError(t, store.Close())
	}
}

// invertByte changes the byte at a fraction of the file's length.
func invertByte(path string, fraction float64) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	content[int(fraction*float64(len(content)))] ^= 0xff
	return os.WriteFile(path, content, 0o644)
}

func TestStoreWithADamagedFileIsCopiedAgain(t *testing.T) {
	intactDirectory := t.TempDir()
	writeStore(t, nil, intactDirectory)
	files, err := os.ReadDir(intactDirectory)
	require.NoError(t, err)
	peer := openStoreWithVersions(t, 1, storedVersionCount)
	for name, damageFile := range map[string]func(path string) error{
		"emptied":               func(path string) error { return os.Truncate(path, 0) },
		"truncated":             func(path string) error { return os.Truncate(path, 100) },
		"overwritten":           func(path string) error { return os.WriteFile(path, fmt.Appendf(nil, "%2000s", "x"), 0o644) },
		"removed":               os.Remove,
		"changed at its start":  func(path string) error { return invertByte(path, 0) },
		"changed in its middle": func(path string) error { return invertByte(path, 0.5) },
	} {
		for _, file := range files {
			t.Run(name+" "+file.Name(), func(t *testing.T) {
				directory := filepath.Join(t.TempDir(), "audit")
				require.NoError(t, os.CopyFS(directory, os.DirFS(intactDirectory)))
				require.NoError(t, damageFile(filepath.Join(directory, file.Name())))
				store, err := Open(nil, directory)
				require.NoError(t, err)
				defer store.Close()
				store.RecordSkipped(newProgress(storedVersionCount, feature.Version3))
				if _, err := store.ReadPage(&commandv1.AuditQuery{Limit: storedVersionCount}); err != nil {
					require.NoError(t, store.recoverDatabase(store.Sync()))
				}
				if store.IsCopying(testShard) {
					require.NoError(t, repairFrom(t, store, peer))
				}
				require.Len(t, listVersions(t, 0, store), storedVersionCount)
			})
		}
	}
}
