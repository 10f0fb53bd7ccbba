package store

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readOnlyFS is for a database that is opened read-only. A read-only file system has no writer, and so needs no lock.
type readOnlyFS struct {
	vfs.FS
}

// Lock implements vfs.FS.
func (f readOnlyFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if errors.Is(err, syscall.EROFS) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}
