// Package durable replaces files atomically, so that they survive a power loss once the call has returned.
package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile is ReplaceFile for the credentials and settings of a daemon. When root calls it, the file gets the owner
// of the file that it replaces, or else of its directory.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	return replaceFile(path, mode, func(file *os.File) error {
		_, err := file.Write(content)
		if inherited, found := findInheritedAccess(path, mode); found {
			return errors.Join(err, file.Chown(inherited.userID, inherited.groupID), file.Chmod(inherited.mode))
		}
		return err
	})
}

// ReplaceFile creates or replaces path with the output of write, unless write fails. Unlike
// renameio.WriteFile, it syncs the directory and does not keep the mode of an existing file.
func ReplaceFile(path string, mode os.FileMode, write func(io.Writer) error) error {
	return replaceFile(path, mode, func(file *os.File) error { return write(file) })
}

func replaceFile(path string, mode os.FileMode, write func(*os.File) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// CreateDirectory creates path and its ancestors with mode 0700, and syncs the parent of each new directory.
func CreateDirectory(path string) error {
	stat := func(path string) error {
		_, err := os.Stat(path)
		return err
	}
	return DirectoryOperations{Stat: stat, Make: makeDirectory, Sync: syncDirectory}.CreateDirectory(filepath.Clean(path))
}

// DirectoryOperations are the calls of one file system that CreateDirectory needs.
type DirectoryOperations struct{ Stat, Make, Sync func(path string) error }

// CreateDirectory makes path and its missing ancestors, and syncs the parent of each new directory.
func (o DirectoryOperations) CreateDirectory(path string) error {
	parent := filepath.Dir(path)
	if err := o.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := o.CreateDirectory(parent); err != nil {
		return err
	}
	if err := o.Make(path); err != nil {
		return err
	}
	return o.Sync(parent)
}

func makeDirectory(path string) error {
	inherited, isInherited := findInheritedAccess(path, 0o700)
	if err := os.MkdirAll(path, 0o700); err != nil || !isInherited {
		return err
	}
	return os.Lchown(path, inherited.userID, inherited.groupID)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
