package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The connection file is an array of extents. Each is mapped separately, so that growth moves no memory. An extent is
// an array of blocks, and a block is an array of slots of one host.
const (
	// connectionFileName contains the format's version.
	connectionFileName = "connections.1"
	slotsPerBlock      = 16
	blockLength        = slotsPerBlock * slotLength
	// extentLength is a multiple of 64 KiB, the largest page size.
	extentLength = 512 * blockLength
)

type block = [blockLength]byte

// ConnectionFile keeps the tracked connections of the hosts of one process in a shared mapping. The kernel keeps its
// pages when the process is killed, so it needs no fsync. It is safe for concurrent use.
//
// Connections that cannot be written are still tracked in memory, so a failed disk stops no packet.
type ConnectionFile struct {
	logger *slog.Logger
	// isUnusable is true after Close, and once an access to the mapping has failed.
	isUnusable atomic.Bool

	mutex sync.Mutex
	// file is nil if it cannot grow.
	file       *os.File
	extents    [][]byte
	freeBlocks []*block
	hosts      map[uint64]*HostConnections
}

// OpenConnectionFile opens or creates the connection file in directory, which the caller must have locked by Open.
func OpenConnectionFile(directory string, logger *slog.Logger) *ConnectionFile {
	f := &ConnectionFile{logger: logger, hosts: map[uint64]*HostConnections{}}
	if err := f.loadExtents(filepath.Join(directory, connectionFileName)); err != nil {
		f.stopGrowth(err)
	}
	return f
}

func (f *ConnectionFile) loadExtents(path string) (err error) {
	defer f.recoverFromFault(debug.SetPanicOnFault(true))
	f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_ = unix.Flock(int(f.file.Fd()), unix.LOCK_SH|unix.LOCK_NB) // Only removeUnusedFiles looks for it.
	status, err := f.file.Stat()
	if err != nil {
		return err
	}
	for range max(status.Size()/extentLength, 1) {
		if err := f.addExtent(); err != nil {
			return err
		}
	}
	return nil
}

// addExtent maps the next extent, and gives each of its blocks to its host or to the free list.
func (f *ConnectionFile) addExtent() error {
	descriptor := int(f.file.Fd())
	offset := int64(len(f.extents)) * extentLength
	// Without allocated disk space, a write to the mapping would fault on a full disk.
	if err := unix.Fallocate(descriptor, 0, offset, extentLength); err != nil {
		return fmt.Errorf("allocate %d bytes at offset %d of %q: %w", extentLength, offset, f.file.Name(), err)
	}
	extent, err := unix.Mmap(descriptor, offset, extentLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %d bytes at offset %d of %q: %w", extentLength, offset, f.file.Name(), err)
	}
	f.extents = append(f.extents, extent)
	for start := extentLength - blockLength; start >= 0; start -= blockLength {
		added := (*block)(extent[start:])
		if hostID := findBlockOwner(added); hostID != 0 {
			f.getHostLocked(hostID).addBlock(added)
		} else {
			f.freeBlocks = append(f.freeBlocks, added)
		}
	}
	return nil
}

// findBlockOwner returns the host ID of the first valid slot, or 0.
func findBlockOwner(candidate *block) uint64 {
	for start := 0; start < blockLength; start += slotLength {
		if content := (*slot)(candidate[start:]); content.isValid() {
			return binary.BigEndian.Uint64(content[offsetHostID:])
		}
	}
	return 0
}

func (f *ConnectionFile) stopGrowth(err error) {
	f.logger.Error("further tracked connections will not survive a restart of the agent", "error", err)
	if f.file != nil {
		_ = f.file.Close() // The mappings stay valid, and nothing was written through the descriptor.
		f.file = nil
	}
}

// allocateBlock returns nil if the file cannot grow.
func (f *ConnectionFile) allocateBlock() *block {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.freeBlocks) == 0 && f.file != nil {
		if err := f.addExtent(); err != nil {
			f.stopGrowth(err)
		}
	}
	if len(f.freeBlocks) == 0 {
		return nil
	}
	allocated := f.freeBlocks[len(f.freeBlocks)-1]
	f.freeBlocks = f.freeBlocks[:len(f.freeBlocks)-1]
	return allocated
}

// recoverFromFault is deferred around each access to the mapping, with the result of debug.SetPanicOnFault. The kernel
// answers an access with SIGBUS if the disk has failed or the file was truncated.
func (f *ConnectionFile) recoverFromFault(previousPanicOnFault bool) {
	debug.SetPanicOnFault(previousPanicOnFault)
	cause := recover()
	if cause == nil {
		return
	}
	if _, isFault := cause.(interface{ Addr() uintptr }); !isFault {
		panic(cause)
	}
	if !f.isUnusable.Swap(true) {
		f.logger.Error("tracked connections will not survive a restart of the agent", "error", cause)
	}
}

// GetHost returns the connections of hostID.
func (f *ConnectionFile) GetHost(hostID uint64) *HostConnections {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getHostLocked(hostID)
}

func (f *ConnectionFile) getHostLocked(hostID uint64) *HostConnections {
	if f.hosts[hostID] == nil {
		f.hosts[hostID] = &HostConnections{file: f, hostID: hostID}
	}
	return f.hosts[hostID]
}

// Close unmaps the file. No HostConnections may be in use.
func (f *ConnectionFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isUnusable.Store(true)
	var errs []error
	for _, extent := range f.extents {
		errs = append(errs, unix.Munmap(extent))
	}
	f.extents = nil
	if f.file != nil {
		errs = append(errs, f.file.Close())
		f.file = nil
	}
	return errors.Join(errs...)
}
