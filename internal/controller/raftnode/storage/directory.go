// Package storage keeps the Raft logs and snapshots of one node.
//
// A data directory holds:
//
//	lock             excludes a second process
//	manifest         format version, shardv1.Manifest, CRC-32C of both
//	data/log/        Pebble: each shard's hard state, snapshot record and entries
//	data/snapshots/  one file for each snapshot
//	discarded-TIME/  a former data/ that was corrupt or belonged to another history
package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

// FormatVersion is the version of everything in a data directory.
const FormatVersion = 1

const (
	manifestName = "manifest"
	dataName     = "data"
	versionSize  = 4
)

var (
	// ErrCorrupt means that stored data is damaged or incomplete.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnsupportedFormat means that another release wrote the directory.
	ErrUnsupportedFormat = pebblefs.ErrUnsupportedFormat

	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Directory is a locked data directory.
type Directory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

// OpenDirectory creates path if necessary and locks it.
func OpenDirectory(fileSystem vfs.FS, path string) (*Directory, error) {
	if err := pebblefs.CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %q, which another process may be using: %w", path, err)
	}
	return &Directory{fs: fileSystem, path: path, lock: lock}, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

func (d *Directory) joinPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

// ReadManifest returns nil and no error if the directory has no manifest.
func (d *Directory) ReadManifest() (*shardv1.Manifest, error) {
	path := d.joinPath(manifestName)
	file, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	end := len(content) - crc32.Size
	if end < versionSize || crc32.Checksum(content[:end], checksumTable) != binary.BigEndian.Uint32(content[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %q", ErrCorrupt, path)
	}
	if version := binary.BigEndian.Uint32(content); version != FormatVersion {
		return nil, fmt.Errorf("%w %d in %q, expected %d", ErrUnsupportedFormat, version, path, FormatVersion)
	}
	manifest := new(shardv1.Manifest)
	if err := manifest.UnmarshalVT(content[versionSize:end]); err != nil {
		return nil, fmt.Errorf("%w: decode %q: %w", ErrCorrupt, path, err)
	}
	return manifest, nil
}

// WriteManifest replaces the manifest atomically and durably.
func (d *Directory) WriteManifest(manifest *shardv1.Manifest) error {
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	content := append(binary.BigEndian.AppendUint32(nil, FormatVersion), encoded...)
	content = binary.BigEndian.AppendUint32(content, crc32.Checksum(content, checksumTable))
	temporaryPath := d.joinPath(manifestName + ".tmp")
	err = writeFile(d.fs, temporaryPath, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.joinPath(manifestName)); err != nil {
		return err
	}
	return pebblefs.SyncDirectory(d.fs, d.path)
}

// DiscardData renames the logs and snapshots, and returns their new path, or ""
// if there were none. No Store may be open. Only an operator deletes them.
func (d *Directory) DiscardData() (string, error) {
	if _, err := d.fs.Stat(d.joinPath(dataName)); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	path := d.joinPath("discarded-" + time.Now().UTC().Format("20060102T150405.000000"))
	if err := d.fs.Rename(d.joinPath(dataName), path); err != nil {
		return "", err
	}
	return path, pebblefs.SyncDirectory(d.fs, d.path)
}

// writeFile creates path and syncs its content, but not its directory. It starts
// writeback as it goes, so that the final fsync does not delay the log's.
func writeFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
