// Package pebblefs adapts Pebble and its file system to a process that must outlive a failing disk.
package pebblefs

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FailStopFS turns the first failed modification into the equivalent of a crash.
// It records the error, and from then on skips every modification while
// reporting success. Pebble terminates the process when a WAL or MANIFEST write
// fails; behind this wrapper it can be closed and reopened instead. A caller
// must check GetError after a write and before relying on it.
type FailStopFS struct {
	vfs.FS
	onFailure func(error)
	failure   atomic.Pointer[error]
}

// NewFailStopFS wraps fileSystem. onFailure is called, from any goroutine, for the first failure.
func NewFailStopFS(fileSystem vfs.FS, onFailure func(error)) *FailStopFS {
	return &FailStopFS{FS: fileSystem, onFailure: onFailure}
}

// GetError returns the first failure, or nil.
func (f *FailStopFS) GetError() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// RecordFailure stops all modifications. Only the first err is kept.
func (f *FailStopFS) RecordFailure(err error) {
	if f.failure.CompareAndSwap(nil, &err) {
		f.onFailure(err)
	}
}

// modify runs operation unless a modification has failed. It always returns nil.
func (f *FailStopFS) modify(operation func() error) error {
	if f.GetError() == nil {
		if err := operation(); err != nil {
			f.RecordFailure(err)
		}
	}
	return nil
}

// openFile returns a placeholder in memory if the file cannot be opened.
func (f *FailStopFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &failStopFile{File: vfs.NewMemFile(nil), fs: f}
	return file, f.modify(func() error {
		opened, err := open()
		if err == nil {
			file.File = opened
		}
		return err
	})
}

// Create implements vfs.FS.
func (f *FailStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *FailStopFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FailStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenDir implements vfs.FS.
func (f *FailStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// Link implements vfs.FS.
func (f *FailStopFS) Link(oldName, newName string) error {
	return f.modify(func() error { return f.FS.Link(oldName, newName) })
}

// Remove implements vfs.FS.
func (f *FailStopFS) Remove(name string) error {
	return f.modify(func() error {
		// Pebble removes some files that may not exist.
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (f *FailStopFS) RemoveAll(name string) error {
	return f.modify(func() error { return f.FS.RemoveAll(name) })
}

// Rename implements vfs.FS.
func (f *FailStopFS) Rename(oldName, newName string) error {
	return f.modify(func() error { return f.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (f *FailStopFS) MkdirAll(name string, mode os.FileMode) error {
	return f.modify(func() error { return f.FS.MkdirAll(name, mode) })
}

// Unwrap implements vfs.FS.
func (f *FailStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fs *FailStopFS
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
		f.fs.RecordFailure(err)
	}
	return nil
}
