package pebblefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fathom.example/fathom/internal/base/durable"
)

// CreateDirectory creates path and its ancestors with mode 0700, and makes each new entry durable.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	return durable.DirectoryOperations{
		Stat: func(path string) error {
			_, err := fileSystem.Stat(path)
			return err
		},
		Make: func(path string) error { return fileSystem.MkdirAll(path, 0o700) },
		Sync: func(path string) error { return SyncDirectory(fileSystem, path) },
	}.CreateDirectory(path)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
