// Package faults applies the faults of a plan to processes and simulated hosts, and reads
// the faults that someone else applied from a file.
package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// recoveryTimeout bounds the time until a restarted process is ready.
	recoveryTimeout = 90 * time.Second
	// maxNamedTargets is the number of targets that a description of a fault lists.
	maxNamedTargets = 5
)

var historyKinds = map[workload.Keyword]simv1.FaultKind{
	workload.FaultKill:              simv1.FaultKind_FAULT_KIND_KILL,
	workload.FaultStop:              simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP,
	workload.FaultPause:             simv1.FaultKind_FAULT_KIND_PAUSE,
	workload.FaultPartition:         simv1.FaultKind_FAULT_KIND_PARTITION,
	workload.FaultPartitionInbound:  simv1.FaultKind_FAULT_KIND_PARTITION,
	workload.FaultPartitionOutbound: simv1.FaultKind_FAULT_KIND_PARTITION,
	workload.FaultLoss:              simv1.FaultKind_FAULT_KIND_LOSS,
	workload.FaultDuplicate:         simv1.FaultKind_FAULT_KIND_DUPLICATION,
	workload.FaultDelay:             simv1.FaultKind_FAULT_KIND_DELAY,
	workload.FaultRollback:          simv1.FaultKind_FAULT_KIND_DISK_ROLLBACK,
	workload.FaultWipe:              simv1.FaultKind_FAULT_KIND_DISK_WIPE,
	workload.FaultSlowCPU:           simv1.FaultKind_FAULT_KIND_SLOW_CPU,
	workload.FaultSlowDisk:          simv1.FaultKind_FAULT_KIND_SLOW_DISK,
	workload.FaultFullDisk:          simv1.FaultKind_FAULT_KIND_FULL_DISK,
}

var historyRoles = map[workload.Keyword]simv1.Role{
	workload.RoleController: simv1.Role_ROLE_CONTROLLER,
	workload.RoleFrontend:   simv1.Role_ROLE_FRONTEND,
	workload.RoleGateway:    simv1.Role_ROLE_GATEWAY,
	workload.RoleSimhost:    simv1.Role_ROLE_SIMHOST,
}

// convertPeers returns the value of simv1.Fault.PeerRoles.
func convertPeers(peers []workload.Keyword) (roles []simv1.Role) {
	for _, peer := range peers {
		if peer == workload.RoleHost || peer == workload.RoleSimhost {
			roles = append(roles, simv1.Role_ROLE_HOST)
		} else {
			roles = append(roles, historyRoles[peer])
		}
	}
	return roles
}

// Injector applies faults. A process or host has one fault at a time: a fault leaves out
// the targets that have not yet recovered from an earlier one. A random fault also leaves
// out the controllers whose disks could hold the last copy of an acknowledged write.
type Injector struct {
	Target *target.Target
	// Cluster is needed for faults of processes, and Network for those of their packets.
	Cluster *devcluster.Cluster
	Network *Network
	// Disks holds the result of AttachDisks.
	Disks   map[string]*Disk
	History *history.Writer
	// Logf announces each fault, except the random ones of hosts.
	Logf func(format string, arguments ...any)

	mutex sync.Mutex
	// affected holds the names of the targets that have a fault, and lostDisks those of the controllers
	// among them that lost their disks.
	affected, lostDisks map[string]bool
}

// NeedsCluster reports whether fault is applied only in a local cluster: it affects a process, or fences hosts permanently.
func NeedsCluster(fault plan.Fault) bool {
	return fault.Role != workload.RoleHost && fault.Kind != workload.FaultCutControl || workload.IsFence(fault.Kind)
}

// NeedsNetwork reports whether fault affects the packets of a process.
func NeedsNetwork(fault plan.Fault) bool {
	return NeedsCluster(fault) && slices.Contains(workload.PacketFaultKinds, fault.Kind)
}

// ResolveZones sets the targets of the faults that name a zone.
func ResolveZones(faults []plan.Fault, cluster *inventory.Inventory) error {
	for index := range faults {
		fault := &faults[index]
		if fault.Zone == "" {
			continue
		}
		isInZone := func(process inventory.Process) bool { return process.Zone == fault.Zone }
		if !slices.ContainsFunc(cluster.Processes, isInZone) {
			return fmt.Errorf("faults: zone %q has no process; %s is in %q",
				fault.Zone, cluster.Processes[0].Name, cluster.Processes[0].Zone)
		}
		for processIndex, process := range cluster.ListByRole(inventory.Role(fault.Role)) {
			if isInZone(process) {
				fault.Targets = append(fault.Targets, uint32(processIndex+1))
			}
		}
	}
	return nil
}

// Run applies each fault at origin plus its time, and returns when all are undone and their targets are ready.
func (i *Injector) Run(ctx context.Context, origin time.Time, faults []plan.Fault) ([]record.Fault, error) {
	i.affected = map[string]bool{}
	i.lostDisks = map[string]bool{}
	applied := make([]record.Fault, len(faults))
	errs := make([]error, len(faults))
	var running sync.WaitGroup
	leaders := leaderSelector{target: i.Target}
	for index, fault := range faults {
		if notify.Sleep(ctx, time.Until(origin.Add(fault.At))) != nil {
			break
		}
		if errs[index] = leaders.restrictTargets(ctx, &fault); errs[index] != nil {
			continue
		}
		running.Go(func() { applied[index], errs[index] = i.apply(ctx, fault) })
	}
	running.Wait()
	return slices.DeleteFunc(applied, func(fault record.Fault) bool {
		return fault.StartTime == 0
	}), errors.Join(errs...)
}

// apply returns the zero record if all targets already have a fault.
func (i *Injector) apply(ctx context.Context, fault plan.Fault) (record.Fault, error) {
	if fault.Role == workload.RoleSimhost && fault.Kind == workload.FaultCutControl {
		fault.Role = workload.RoleHost
		fault.Targets = i.listHosts(fault.Targets)
	}
	names := i.acquireTargets(&fault)
	isFence := workload.IsFence(fault.Kind)
	if !isFence {
		defer i.releaseTargets(names)
	}
	if len(names) == 0 {
		return record.Fault{}, nil
	}
	entry := record.Fault{
		Kind:          fault.Kind,
		Role:          fault.Role,
		Targets:       describeTargets(names),
		TargetNumbers: fault.Targets,
		Peers:         fault.Peers,
		Delay:         getImpairment(fault).delay,
		StartTime:     history.Now(),
	}
	if fault.Role != workload.RoleHost || !fault.IsRandom {
		i.Logf("fault: %s of %s for %s", fault.Kind, entry.Targets, fault.Duration.Round(time.Millisecond))
	}
	var err error
	switch {
	case isFence:
		err = i.fenceHosts(ctx, fault)
	case fault.Role == workload.RoleHost:
		err = i.applyToHosts(ctx, fault)
		entry.UndoTime = history.Now()
		entry.EndTime = entry.UndoTime
	default:
		// Undoing a fault starts its targets, after which an earlier crash would go unnoticed.
		exitErr := i.Cluster.CheckAlive(names...)
		err = errors.Join(exitErr, i.applyToProcesses(ctx, fault, names, &entry))
		entry.EndTime = history.Now()
	}
	if err != nil {
		return entry, fmt.Errorf("fault %s of %s at %s: %w", fault.Kind, entry.Targets, fault.At, err)
	}
	return entry, nil
}

// acquireTargets removes the affected targets from fault, marks the others as affected and returns their names.
func (i *Injector) acquireTargets(fault *plan.Fault) (names []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var targets []uint32
	losesDisk := fault.Role == workload.RoleController &&
		(fault.Kind == workload.FaultWipe || fault.Kind == workload.FaultRollback)
	for _, number := range fault.Targets {
		if losesDisk && fault.IsRandom && len(i.lostDisks) >= len(i.Target.ListByRole(inventory.Controller))/2 {
			break
		}
		if name := formatTargetName(fault.Role, number); !i.affected[name] {
			i.affected[name] = true
			if losesDisk {
				i.lostDisks[name] = true
			}
			targets = append(targets, number)
			names = append(names, name)
		}
	}
	fault.Targets = targets
	return names
}

func (i *Injector) releaseTargets(names []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, name := range names {
		delete(i.affected, name)
		delete(i.lostDisks, name)
	}
}

func describeTargets(names []string) string {
	if len(names) > maxNamedTargets {
		return fmt.Sprintf("%s and %d others", names[0], len(names)-1)
	}
	return strings.Join(names, ", ")
}

func formatTargetName(role workload.Keyword, number uint32) string {
	return fmt.Sprintf("%s-%d", role, number)
}
