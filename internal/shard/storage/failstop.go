package storage

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS turns the first failed modification into the equivalent of a crash.
// It records the error, and from then on skips every modification while
// reporting success. Pebble terminates the process when a WAL or MANIFEST write
// fails; behind this wrapper it can be closed and reopened instead. A caller
// must check getError after a write and before relying on it.
type failStopFS struct {
	vfs.FS
	onFailure func(error)
	failure   atomic.Pointer[error]
}

func (f *failStopFS) getError() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (f *failStopFS) recordFailure(err error) {
	if f.failure.CompareAndSwap(nil, &err) {
		f.onFailure(err)
	}
}

// modify runs operation unless a modification has failed. It returns an error
// only for a missing file, which Pebble expects in some removals.
func (f *failStopFS) modify(operation func() error) error {
	if f.getError() != nil {
		return nil
	}
	err := operation()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.recordFailure(err)
	return nil
}

// openFile returns a placeholder in memory if the file cannot be opened.
func (f *failStopFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := f.modify(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if file == nil {
		file = vfs.NewMemFile(nil)
	}
	return &failStopFile{File: file, fs: f}, nil
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *failStopFS) Link(oldName, newName string) error {
	return f.modify(func() error { return f.FS.Link(oldName, newName) })
}

func (f *failStopFS) Remove(name string) error {
	return f.modify(func() error { return f.FS.Remove(name) })
}

func (f *failStopFS) RemoveAll(name string) error {
	return f.modify(func() error { return f.FS.RemoveAll(name) })
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.modify(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *failStopFS) MkdirAll(name string, mode os.FileMode) error {
	return f.modify(func() error { return f.FS.MkdirAll(name, mode) })
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.modify(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.fs.modify(func() error {
		_, err := f.File.WriteAt(data, offset)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.fs.modify(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.fs.modify(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.fs.modify(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.fs.recordFailure(err)
	}
	return nil
}
