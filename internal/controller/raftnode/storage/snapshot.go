package storage

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

const snapshotBufferSize = 256 << 10

// checksumWriter accumulates the size and checksum of what is written to it.
type checksumWriter struct {
	size     uint64
	checksum uint32
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.size += uint64(len(data))
	w.checksum = crc32.Update(w.checksum, checksumTable, data)
	return len(data), nil
}

func (w *checksumWriter) verify(expected *shardv1.SnapshotFile) error {
	if w.size != expected.Size || w.checksum != expected.Checksum {
		return fmt.Errorf("%w: snapshot %q has %d bytes with checksum %08x, expected %d with %08x",
			ErrCorrupt, expected.Name, w.size, w.checksum, expected.Size, expected.Checksum)
	}
	return nil
}

// CreateSnapshot durably stores the output of write in a new file. The file is
// deleted at the next start unless an Update refers to it.
func (s *Store) CreateSnapshot(write func(io.Writer) error) (*shardv1.SnapshotFile, error) {
	name := rand.Text()
	var sum checksumWriter
	err := writeFile(s.fs, s.fs.PathJoin(s.snapshotPath, name), func(file io.Writer) error {
		output := bufio.NewWriterSize(io.MultiWriter(&sum, file), snapshotBufferSize)
		if err := write(output); err != nil {
			return err
		}
		return output.Flush()
	})
	if err == nil {
		err = pebblefs.SyncDirectory(s.fs, s.snapshotPath)
	}
	file := &shardv1.SnapshotFile{Name: name, Size: sum.size, Checksum: sum.checksum}
	if err != nil {
		s.RemoveSnapshot(file)
		return nil, err
	}
	return file, nil
}

// ImportSnapshot stores the next expected.Size bytes of input, which must have
// the checksum of expected.
func (s *Store) ImportSnapshot(expected *shardv1.SnapshotFile, input io.Reader) (*shardv1.SnapshotFile, error) {
	return s.CreateSnapshot(func(output io.Writer) error {
		var sum checksumWriter
		if _, err := io.CopyN(io.MultiWriter(&sum, output), input, int64(expected.Size)); err != nil {
			return fmt.Errorf("copy snapshot after %d of %d bytes: %w", sum.size, expected.Size, err)
		}
		return sum.verify(expected)
	})
}

// ReadSnapshot calls read with the content of file, and then verifies the checksum.
func (s *Store) ReadSnapshot(file *shardv1.SnapshotFile, read func(io.Reader) error) error {
	handle, err := s.fs.Open(s.fs.PathJoin(s.snapshotPath, file.Name))
	if err != nil {
		return err
	}
	defer handle.Close()
	var sum checksumWriter
	input := bufio.NewReaderSize(io.TeeReader(handle, &sum), snapshotBufferSize)
	readErr := read(input)
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	return errors.Join(readErr, sum.verify(file))
}

// CopySnapshot writes the content of file to output, and then verifies the checksum.
func (s *Store) CopySnapshot(file *shardv1.SnapshotFile, output io.Writer) error {
	return s.ReadSnapshot(file, func(input io.Reader) error {
		_, err := io.Copy(output, input)
		return err
	})
}

func (s *Store) verifySnapshot(file *shardv1.SnapshotFile) error {
	return s.ReadSnapshot(file, func(io.Reader) error { return nil })
}

// RemoveSnapshot deletes file. If that fails, the next start deletes it.
func (s *Store) RemoveSnapshot(file *shardv1.SnapshotFile) {
	_ = s.fs.Remove(s.fs.PathJoin(s.snapshotPath, file.Name))
}

func (s *Store) removeSnapshotsExcept(referencedNames map[string]bool) error {
	names, err := s.fs.List(s.snapshotPath)
	for _, name := range names {
		if !referencedNames[name] {
			s.RemoveSnapshot(&shardv1.SnapshotFile{Name: name})
		}
	}
	return err
}
