package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

// Disk is a FUSE view of a directory. It can delay each fsync, and refuse writes as a full disk does.
type Disk struct {
	server    *fuse.Server
	syncDelay atomic.Int64
	isFull    atomic.Bool
}

// NeedsDisk reports whether the targets of fault need a Disk.
func NeedsDisk(fault plan.Fault) bool {
	return fault.Kind == workload.FaultSlowDisk || fault.Kind == workload.FaultFullDisk
}

// AttachDisks makes each target of a disk fault reach its data directory through a Disk, and returns those
// by process name. The cluster must not be running yet. The harness keeps using the directories themselves.
func AttachDisks(cluster *devcluster.Cluster, faults []plan.Fault) (map[string]*Disk, error) {
	isTarget := map[string]bool{}
	for _, fault := range faults {
		for _, number := range fault.Targets {
			if NeedsDisk(fault) {
				isTarget[formatTargetName(fault.Role, number)] = true
			}
		}
	}
	disks := map[string]*Disk{}
	for _, process := range cluster.Processes {
		if !isTarget[process.Name] {
			continue
		}
		// The view is of the parent, because a rollback or a wipe replaces the data directory.
		parent, name := filepath.Split(filepath.Join(cluster.Directory, process.DataDirectory))
		mountPoint := filepath.Join(cluster.Directory, "disks", process.Name)
		disk, err := mountDisk(parent, mountPoint)
		if err != nil {
			return disks, fmt.Errorf("mount a FUSE file system on %s: %w", mountPoint, err)
		}
		disks[process.Name] = disk
		process.Arguments[slices.Index(process.Arguments, process.DataDirectory)] = filepath.Join(mountPoint, name)
	}
	return disks, nil
}

// mountDisk returns ErrNeedsNamespace unless NewNamespaceCommand started the process, so that no mount outlives it.
func mountDisk(directory, mountPoint string) (*Disk, error) {
	if os.Getenv(namespaceVariable) == "" {
		return nil, ErrNeedsNamespace
	}
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.MkdirAll(mountPoint, 0o755)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(directory)
	if err != nil {
		return nil, err
	}
	disk := &Disk{}
	// With passthrough, the kernel would write to the underlying files without asking.
	options := fuse.MountOptions{
		DirectMountStrict:    true,
		DisableXAttrs:        true,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	}
	disk.server, err = fs.Mount(mountPoint, &diskNode{root.(*fs.LoopbackNode), disk}, &fs.Options{MountOptions: options})
	return disk, err
}

// Close unmounts the view.
func (d *Disk) Close() error { return d.server.Unmount() }

// setFault applies fault. The zero fault restores the disk.
func (d *Disk) setFault(fault plan.Fault) {
	d.isFull.Store(fault.Kind == workload.FaultFullDisk)
	d.syncDelay.Store(0)
	if fault.Kind == workload.FaultSlowDisk {
		d.syncDelay.Store(int64(fault.Delay))
	}
}

// diskNode is a file or directory of a Disk.
type diskNode struct {
	*fs.LoopbackNode
	disk *Disk
}

func (n *diskNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &diskNode{child.(*fs.LoopbackNode), n.disk}
}

// lacksSpace is false for a simulator's recording, which belongs to the harness.
func (n *diskNode) lacksSpace() bool {
	return n.disk.isFull.Load() && filepath.Ext(n.Path(nil)) != history.FileExtension
}

func (n *diskNode) Write(ctx context.Context, file fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	if n.lacksSpace() {
		return 0, syscall.ENOSPC
	}
	return file.(fs.FileWriter).Write(ctx, data, offset)
}

func (n *diskNode) Allocate(ctx context.Context, file fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	if n.lacksSpace() {
		return syscall.ENOSPC
	}
	return file.(fs.FileAllocater).Allocate(ctx, offset, size, mode)
}

func (n *diskNode) Fsync(ctx context.Context, file fs.FileHandle, flags uint32) syscall.Errno {
	time.Sleep(time.Duration(n.disk.syncDelay.Load()))
	return file.(fs.FileFsyncer).Fsync(ctx, flags)
}
