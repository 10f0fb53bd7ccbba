package faults

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const simulatorRetryInterval = 100 * time.Millisecond

// listHosts returns the hosts of the simulators with the given numbers.
func (i *Injector) listHosts(simulatorNumbers []uint32) (hosts []uint32) {
	for _, number := range simulatorNumbers {
		simulator := i.Target.Simulators[number-1]
		for index := range simulator.HostCount {
			hosts = append(hosts, uint32(simulator.FirstHost+index))
		}
	}
	return hosts
}

func buildHostFault(fault plan.Fault) *simv1.HostFault {
	packets := getImpairment(fault)
	result := &simv1.HostFault{
		CutControlIn: packets.dropsInbound, CutControlOut: packets.dropsOutbound,
		CutDataIn: packets.dropsInbound, CutDataOut: packets.dropsOutbound,
		Loss: packets.loss, Duplication: packets.duplication, Delay: int64(packets.delay),
	}
	switch fault.Kind {
	case workload.FaultCutControl:
		result.CutControlIn = true
		result.CutControlOut = true
	case workload.FaultCutDirect:
		result.CutDirect = true
	case workload.FaultFailChecks:
		result.FailChecks = true
	case workload.FaultPause:
		result.Paused = true
	case workload.FaultKill:
		result.Crashed = true
	case workload.FaultRollback:
		result.Crashed = true
		result.Disk = simv1.DiskFault_DISK_FAULT_ROLLBACK
	case workload.FaultWipe:
		result.Crashed = true
		result.Disk = simv1.DiskFault_DISK_FAULT_WIPE
	}
	return result
}

// applyToHosts applies and undoes fault through the control API. The simulators record the intervals.
func (i *Injector) applyToHosts(ctx context.Context, fault plan.Fault) error {
	return i.forEachSimulatorOf(fault.Targets, func(simulator *target.Simulator, hosts []uint32) error {
		duration := fault.Duration
		if fault.Kind == workload.FaultRollback {
			duration /= 2
			if err := callSimulator(ctx, simulator.SnapshotDisk, &simv1.SnapshotDiskRequest{Hosts: hosts}); err != nil {
				return err
			}
			_ = notify.Sleep(ctx, duration) // The next call fails if ctx has ended.
		}
		err := callSimulator(ctx, simulator.SetHostFault,
			&simv1.SetHostFaultRequest{Hosts: hosts, Fault: buildHostFault(fault)})
		if err != nil {
			return err
		}
		_ = notify.Sleep(ctx, duration)
		return callSimulator(ctx, simulator.SetHostFault, &simv1.SetHostFaultRequest{Hosts: hosts})
	})
}

// setHostFault replaces the fault of hosts. A nil fault ends it.
func (i *Injector) setHostFault(ctx context.Context, hosts []uint32, fault *simv1.HostFault) error {
	return i.forEachSimulatorOf(hosts, func(simulator *target.Simulator, hosts []uint32) error {
		return callSimulator(ctx, simulator.SetHostFault, &simv1.SetHostFaultRequest{Hosts: hosts, Fault: fault})
	})
}

// forEachSimulatorOf calls action concurrently for each simulator that runs some of hosts, with those.
func (i *Injector) forEachSimulatorOf(hosts []uint32, action func(*target.Simulator, []uint32) error) error {
	return i.Target.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		own := slices.DeleteFunc(slices.Clone(hosts), func(host uint32) bool { return !simulator.HasHost(host) })
		if len(own) == 0 {
			return nil
		}
		return action(simulator, own)
	})
}

// callSimulator repeats call while the simulator, which may have a fault of its own, does not answer.
func callSimulator[Request, Response any](
	ctx context.Context, call func(context.Context, *Request) (*Response, error), request *Request,
) error {
	_, err := backoff.Retry(ctx, func() (*Response, error) {
		response, err := call(ctx, request)
		if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable {
			return nil, backoff.Permanent(err)
		}
		return response, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(simulatorRetryInterval)),
		backoff.WithMaxElapsedTime(recoveryTimeout))
	return err
}
