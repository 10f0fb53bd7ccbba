package analysis

import (
	"slices"
	"sort"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/checker"
)

// The keys of Result.ExcludedSamples.
const (
	excludedHostFault  = "host_fault"
	excludedNoQuorum   = "no_quorum"
	excludedNoFrontend = "no_frontend"
	excludedNoGateway  = "no_gateway"
)

// The recovery times count from when a fault was undone, so a slow recovery cannot extend them.
const (
	quorumRecoveryTime   = 4 * time.Second
	frontendRecoveryTime = 6 * time.Second
	gatewayRecoveryTime  = 4 * time.Second
	hostRecoveryTime     = 6 * time.Second
	// inProgressTime is how long before an outage a sample that was still incomplete at its start may have been due.
	inProgressTime = time.Second
	// delayedPassCount is how often one sample can pass an injected delay: a boot's push, and its request and reply at
	// both hosts, and once more for a packet that a host returns to a gateway.
	delayedPassCount = 6
	// neverUndone is the end of a permanent fault. Adding a recovery time to it does not overflow.
	neverUndone = stats.Infinite / 2
)

// period is an interval of offsets from the start of the measured period.
type period struct{ start, end time.Duration }

// affects reports whether sample was due in p, or was in progress when p began.
func (p period) affects(sample stats.Sample) bool {
	return sample.Due < p.end && sample.Due+min(sample.Latency, inProgressTime) >= p.start
}

// outage is a period without a quorum, a frontend or a gateway, including the recovery time.
type outage struct {
	period
	reason string
}

// exclusions selects the samples to which no promise applies, from the fault schedule alone.
type exclusions struct {
	run      *record.Run
	outages  []outage
	simhosts []record.Process
	// hostFaults and simhostFaults are keyed by the number in the target's name.
	hostFaults, simhostFaults map[uint32][]hostFault
}

// hostFault is the period of a fault of a host or its simulator, including the recovery time.
type hostFault struct {
	period
	// delay is set for a short packet delay. Its samples are not excluded, but get an allowance.
	delay time.Duration
}

func newExclusions(run *record.Run) *exclusions {
	e := &exclusions{
		run:           run,
		simhosts:      run.ListProcesses(workload.RoleSimhost),
		hostFaults:    map[uint32][]hostFault{},
		simhostFaults: map[uint32][]hostFault{},
	}
	byRole := map[workload.Keyword]map[uint32][]hostFault{
		workload.RoleHost: e.hostFaults, workload.RoleSimhost: e.simhostFaults,
	}
	for _, fault := range run.ListFaults() {
		faults := byRole[fault.Role]
		if faults == nil || fault.Kind == workload.FaultDuplicate || fault.Kind == workload.FaultFailChecks {
			continue
		}
		affected := hostFault{period: e.getPeriod(fault.StartTime, fault.UndoTime)}
		if fault.Kind == workload.FaultDelay && fault.Delay <= checker.MaxMeasuredDelay {
			affected.delay = fault.Delay
		}
		affected.end += hostRecoveryTime
		for _, number := range fault.TargetNumbers {
			faults[number] = append(faults[number], affected)
		}
	}
	e.addUplinkFaults()
	e.addOutages(workload.RoleController, excludedNoQuorum, quorumRecoveryTime)
	e.addOutages(workload.RoleFrontend, excludedNoFrontend, frontendRecoveryTime)
	e.addOutages(workload.RoleGateway, excludedNoGateway, gatewayRecoveryTime)
	return e
}

// getPeriod converts two recorded times. endTime is 0 for a period without an end.
func (e *exclusions) getPeriod(startTime, endTime int64) period {
	converted := period{time.Duration(startTime - e.run.StartTime), neverUndone}
	if endTime != 0 {
		converted.end = time.Duration(endTime - e.run.StartTime)
	}
	return converted
}

// findReason returns why sample is excluded, or "". hosts are those that the sample depends on.
func (e *exclusions) findReason(sample stats.Sample, hosts ...uint32) string {
	for _, outage := range e.outages {
		if outage.affects(sample) {
			return outage.reason
		}
	}
	return e.findHostReason(sample, hosts)
}

// findForwardingReason is findReason for a sample that needs no controller and no frontend.
func (e *exclusions) findForwardingReason(sample stats.Sample, hosts ...uint32) string {
	if e.hasOutage(sample, excludedNoGateway) {
		return excludedNoGateway
	}
	return e.findHostReason(sample, hosts)
}

func (e *exclusions) findHostReason(sample stats.Sample, hosts []uint32) (reason string) {
	e.visitHostFaults(sample, hosts, func(fault hostFault) {
		// A probe's timeout does not grow with the delay, so under one an infinite latency says nothing.
		if fault.delay == 0 || sample.Latency == stats.Infinite && delayedPassCount*fault.delay > inProgressTime {
			reason = excludedHostFault
		}
	})
	return reason
}

// getDelayAllowance returns the part of sample's latency that the injected delays of hosts can explain.
func (e *exclusions) getDelayAllowance(sample stats.Sample, hosts ...uint32) (allowance time.Duration) {
	e.visitHostFaults(sample, hosts, func(fault hostFault) { allowance = max(allowance, delayedPassCount*fault.delay) })
	return allowance
}

// visitHostFaults visits the faults of hosts and of their simulators that affect sample.
func (e *exclusions) visitHostFaults(sample stats.Sample, hosts []uint32, visit func(hostFault)) {
	for _, host := range hosts {
		simhostNumber := sort.Search(len(e.simhosts), func(index int) bool { return e.simhosts[index].FirstHost > int(host) })
		for _, faults := range [...][]hostFault{e.hostFaults[host], e.simhostFaults[uint32(simhostNumber)]} {
			for _, fault := range faults {
				if fault.affects(sample) {
					visit(fault)
				}
			}
		}
	}
}

func (e *exclusions) hasOutage(sample stats.Sample, reason string) bool {
	return slices.ContainsFunc(e.outages, func(o outage) bool { return o.reason == reason && o.affects(sample) })
}

// isDisabling reports whether the targets of fault cannot do the work of their role. A slow or lossy
// process can, and so can one that is cut from some of its sources and keeps another.
func isDisabling(fault record.Fault) bool {
	switch fault.Kind {
	case workload.FaultPartition, workload.FaultPartitionInbound, workload.FaultPartitionOutbound:
	default:
		return fault.Kind == workload.FaultPause || slices.Contains(workload.RestartFaultKinds, fault.Kind)
	}
	isCutFrom := func(role workload.Keyword) bool { return workload.IncludesPeer(fault.Peers, role) }
	switch fault.Role {
	case workload.RoleFrontend:
		return isCutFrom(workload.RoleHost) || isCutFrom(workload.RoleController) && isCutFrom(workload.RoleGateway)
	case workload.RoleGateway:
		return isCutFrom(workload.RoleHost) || isCutFrom(workload.RoleController) && isCutFrom(workload.RoleFrontend)
	default:
		return isCutFrom(workload.RoleController)
	}
}

// downtime is a period in which some processes of one role are disabled.
type downtime struct {
	period
	targetNumbers []uint32
}

// listDowntimes returns the disabling faults of role. A restarted controller may have to hear from
// its peers before it votes, so it is down until it is ready, but no longer than they are.
func (e *exclusions) listDowntimes(role workload.Keyword) (downtimes []downtime) {
	faults := slices.DeleteFunc(e.run.ListFaults(), func(fault record.Fault) bool {
		return fault.Role != role || !isDisabling(fault)
	})
	for _, fault := range faults {
		down := e.getPeriod(fault.StartTime, fault.UndoTime)
		readyTime := e.getPeriod(fault.StartTime, fault.EndTime).end
		for _, other := range faults {
			peer := e.getPeriod(other.StartTime, other.UndoTime)
			if role == workload.RoleController && peer.start <= down.end+quorumRecoveryTime {
				down.end = max(down.end, min(peer.end, readyTime))
			}
		}
		downtimes = append(downtimes, downtime{down, fault.TargetNumbers})
	}
	return downtimes
}

func (e *exclusions) addOutages(role workload.Keyword, reason string, recoveryTime time.Duration) {
	processes := e.run.ListProcesses(role)
	downtimes := e.listDowntimes(role)
	var boundaries []time.Duration
	for _, down := range downtimes {
		boundaries = append(boundaries, down.start, down.end)
	}
	slices.Sort(boundaries)
	for index := 1; index < len(boundaries); index++ {
		start := boundaries[index-1]
		disabled := map[record.Process]bool{}
		for _, down := range downtimes {
			for _, number := range down.targetNumbers {
				if down.start <= start && start < down.end && int(number) <= len(processes) {
					disabled[processes[number-1]] = true
				}
			}
		}
		if len(disabled) > 0 && isOutage(role, disabled, len(processes)) {
			e.outages = append(e.outages, outage{period{start, boundaries[index] + recoveryTime}, reason})
		}
	}
}

// isOutage reports whether a role of processCount processes is unavailable without the disabled ones.
func isOutage(role workload.Keyword, disabled map[record.Process]bool, processCount int) bool {
	if role != workload.RoleController {
		return len(disabled) == processCount
	}
	// In a large cluster, three controllers can be a majority of a shard's five replicas, unless they share a zone.
	const shardMajority = 3
	zones := map[string]bool{}
	for process := range disabled {
		zones[process.Zone] = true
	}
	return 2*len(disabled) >= processCount || len(disabled) >= shardMajority && len(zones) > 1
}
