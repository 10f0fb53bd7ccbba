package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// snapshotSuffix is appended to a data directory for its copy.
const snapshotSuffix = ".snapshot"

const removalRetryInterval = 100 * time.Millisecond

// applyToProcesses applies and undoes fault, records its interval, and sets entry.UndoTime.
func (i *Injector) applyToProcesses(ctx context.Context, fault plan.Fault, names []string, entry *record.Fault) error {
	interval := &simv1.Fault{
		Kind:      historyKinds[fault.Kind],
		Role:      historyRoles[fault.Role],
		Targets:   names,
		PeerRoles: convertPeers(fault.Peers),
		IsRemoved: fault.Remove,
		Delay:     int64(getImpairment(fault).delay),
	}
	if fault.Kind == workload.FaultRollback {
		fault.Duration /= 2
		interval.SnapshotTime = history.Now()
		if err := errors.Join(i.snapshotDisks(interval), notify.Sleep(ctx, fault.Duration)); err != nil {
			return err
		}
	}
	interval.StartTime = history.Now()
	defer i.History.AddFault(interval)
	var removal errgroup.Group
	if fault.Remove {
		removal.Go(func() error { return i.removeServers(ctx, fault, names) })
	}
	err := i.sustainFault(ctx, fault, names)
	removalErr := removal.Wait()
	if err != nil {
		return err
	}
	entry.UndoTime = history.Now()
	if err := i.undoFault(ctx, fault, names); err != nil {
		return err
	}
	interval.EndTime = history.Now()
	return removalErr
}

// removeServers removes the targets of fault from the server list. The controllers refuse that until they have missed a
// server for some time, so the calls are repeated from a quarter of the duration until its end.
func (i *Injector) removeServers(ctx context.Context, fault plan.Fault, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, fault.Duration)
	defer cancel()
	_ = notify.Sleep(ctx, fault.Duration/4) // The first call fails if ctx has ended.
	for _, name := range names {
		for {
			_, err := i.Target.Client.RemoveServer(ctx, &fathomv1.RemoveServerRequest{Role: string(fault.Role), Name: name})
			if err == nil {
				break
			}
			if notify.Sleep(ctx, removalRetryInterval) != nil {
				return fmt.Errorf("remove %s from the server list: %w", name, err)
			}
		}
	}
	return nil
}

// sustainFault injects fault, and returns when its duration has passed.
func (i *Injector) sustainFault(ctx context.Context, fault plan.Fault, names []string) error {
	if fault.Kind == workload.FaultSlowCPU {
		var processIDs []int
		for _, name := range names {
			if state, id := i.Cluster.GetState(name); state != devcluster.Stopped {
				processIDs = append(processIDs, id)
			}
		}
		return throttleProcesses(ctx, processIDs, fault.CPUShare, cmp.Or(fault.Period, defaultThrottlePeriod), fault.Duration)
	}
	if err := i.injectFault(fault, names); err != nil {
		return err
	}
	return notify.Sleep(ctx, fault.Duration)
}

// listPeerAddresses returns the value of impairment.peers.
func (i *Injector) listPeerAddresses(peers []workload.Keyword) map[netip.Addr]bool {
	if len(peers) == 0 {
		return nil
	}
	addresses := map[netip.Addr]bool{}
	for _, process := range i.Cluster.Processes {
		addresses[process.IP] = workload.IncludesPeer(peers, workload.Keyword(process.Role))
	}
	return addresses
}

func (i *Injector) injectFault(fault plan.Fault, names []string) error {
	switch fault.Kind {
	case workload.FaultKill:
		return i.Cluster.Kill(names...)
	case workload.FaultStop:
		return i.Cluster.Stop(names...)
	case workload.FaultPause:
		return i.Cluster.Pause(names...)
	case workload.FaultSlowDisk, workload.FaultFullDisk:
		for _, name := range names {
			i.Disks[name].setFault(fault)
		}
		return nil
	case workload.FaultRollback, workload.FaultWipe:
		if err := i.Cluster.Kill(names...); err != nil {
			return err
		}
		return i.forEachDataDirectory(names, func(directory string) error {
			if err := os.RemoveAll(directory); err != nil || fault.Kind == workload.FaultWipe {
				return err
			}
			return os.Rename(directory+snapshotSuffix, directory)
		})
	default:
		settings := getImpairment(fault)
		settings.peers = i.listPeerAddresses(fault.Peers)
		settings.isTCPOnly = fault.TCPOnly
		return i.forEachProcess(names, func(process inventory.Process) error {
			return i.Network.impair(process.IP, settings)
		})
	}
}

func (i *Injector) undoFault(ctx context.Context, fault plan.Fault, names []string) error {
	if NeedsDisk(fault) {
		for _, name := range names {
			i.Disks[name].setFault(plan.Fault{})
		}
	}
	switch {
	case fault.Kind == workload.FaultSlowCPU || fault.Kind == workload.FaultSlowDisk:
		return nil
	case NeedsNetwork(fault):
		return i.forEachProcess(names, func(process inventory.Process) error { return i.Network.restore(process.IP) })
	case fault.Kind == workload.FaultPause:
		return i.Cluster.Resume(names...)
	default:
		if err := i.Cluster.Start(names...); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return i.Cluster.WaitUntilReady(ctx, names...)
	}
}

// snapshotDisks copies the data directories of rollback's targets. It pauses them meanwhile, so that
// each copy is a state that a crash could have left, and records that pause as a fault.
func (i *Injector) snapshotDisks(rollback *simv1.Fault) error {
	pause := &simv1.Fault{
		Kind:      simv1.FaultKind_FAULT_KIND_PAUSE,
		Role:      rollback.Role,
		Targets:   rollback.Targets,
		StartTime: history.Now(),
	}
	err := i.Cluster.Pause(pause.Targets...)
	if err == nil {
		err = i.forEachDataDirectory(pause.Targets, func(directory string) error {
			return os.CopyFS(directory+snapshotSuffix, os.DirFS(directory))
		})
	}
	err = errors.Join(err, i.Cluster.Resume(pause.Targets...))
	pause.EndTime = history.Now()
	i.History.AddFault(pause)
	return err
}

func (i *Injector) forEachDataDirectory(names []string, action func(directory string) error) error {
	return i.forEachProcess(names, func(process inventory.Process) error {
		if process.DataDirectory == "" {
			return errors.New(process.Name + " has no data directory")
		}
		return action(filepath.Join(i.Cluster.Directory, process.DataDirectory))
	})
}

func (i *Injector) forEachProcess(names []string, action func(inventory.Process) error) error {
	for _, name := range names {
		process, err := i.Cluster.GetProcess(name)
		if err != nil {
			return err
		}
		if err := action(process); err != nil {
			return err
		}
	}
	return nil
}
