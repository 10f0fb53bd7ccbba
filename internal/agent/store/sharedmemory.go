package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"fathom.example/fathom/internal/base/durable"
)

// MoveConnectionsToMemory replaces the connection file in directory with a symbolic link to a copy in memoryDirectory,
// which is a tmpfs. A store to a mapping of a disk's file can wait for that disk; one to a tmpfs cannot, and it also
// outlives the process. The previous release follows the link. The file must not be open.
// owner identifies the host, since containers can have equal paths. If it is empty, no earlier file is removed.
func MoveConnectionsToMemory(directory, memoryDirectory, owner string) (err error) {
	path := filepath.Join(directory, connectionFileName)
	if _, err := os.Readlink(path); err == nil {
		// After a reboot the target is absent, or another user has created it.
		if status, err := os.Stat(path); err == nil && int(status.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			return nil
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	prefix := fmt.Sprintf("fathom-connections-%016x-", xxhash.Sum64String(owner+absolutePath))
	if owner != "" {
		removeUnusedFiles(memoryDirectory, prefix)
	}
	memoryFile, err := os.CreateTemp(memoryDirectory, prefix)
	if err != nil {
		return err
	}
	err = errors.Join(copyFile(memoryFile, path), memoryFile.Close())
	if err == nil {
		err = renameio.Symlink(memoryFile.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(memoryFile.Name()))
	}
	return nil
}

// removeUnusedFiles removes the files of killed agents whose link has been erased. A running agent locks its own.
func removeUnusedFiles(memoryDirectory, prefix string) {
	paths, _ := filepath.Glob(filepath.Join(memoryDirectory, prefix+"*"))
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
			_ = os.Remove(path) // A failure only costs memory.
		}
		file.Close()
	}
}

// MoveConnectionsToDisk undoes MoveConnectionsToMemory, so that a stopped agent uses no memory.
func MoveConnectionsToDisk(directory string) error {
	path := filepath.Join(directory, connectionFileName)
	memoryPath, err := os.Readlink(path)
	if err != nil {
		return nil //nolint:nilerr // The file was not moved.
	}
	err = durable.ReplaceFile(path, 0o600, func(output io.Writer) error { return copyFile(output, memoryPath) })
	if err != nil {
		return fmt.Errorf("copy %q to %q: %w", memoryPath, path, err)
	}
	return os.RemoveAll(memoryPath)
}

// copyFile copies nothing if sourcePath does not exist.
func copyFile(output io.Writer, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.Copy(output, source)
	return err
}
