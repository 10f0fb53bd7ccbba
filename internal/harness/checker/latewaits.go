package checker

import (
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	// PromisedWaitLatency is the time within which WaitForVersion answers in_force, unless a WaitCause applies.
	PromisedWaitLatency = 2 * time.Second
	// serverRemovalTime is the silence after which the controllers remove a frontend or a gateway.
	serverRemovalTime = int64(5 * time.Minute)
	// firstSettlingVersion is the first feature version at which a wait can succeed without every host's report.
	firstSettlingVersion = 5
)

// WaitCause says which injected fault can explain that a wait did not succeed within PromisedWaitLatency.
type WaitCause string

// The causes of late waits. docs/guarantees.md defines each.
const (
	CauseChangedPort     WaitCause = "changed_port"
	CauseStalePair       WaitCause = "stale_pair"
	CauseUntrackedHost   WaitCause = "untracked_host"
	CauseFence           WaitCause = "fence"
	CausePreviousRelease WaitCause = "previous_release"
	CauseServerFault     WaitCause = "server_fault"
	CauseUnjustified     WaitCause = "unjustified"
)

// InvolvesHostFault reports whether a host of the tenant had a fault.
func (c WaitCause) InvolvesHostFault() bool {
	return c != "" && c != CauseServerFault && c != CauseUnjustified
}

// waitExplainer finds the causes of one tenant's late waits. It holds only what concerns hosts that ever had a fault.
type waitExplainer struct {
	*checker
	tenant     *tenant
	residences []residence
	ports      []*portState
	flows      []*flowDefinition
}

// explainLateWaits passes each late wait of the tenant to Options.VisitLateWait.
func (c *checker) explainLateWaits(t *tenant, residences []residence) {
	var explainer *waitExplainer
	for _, wait := range t.waits {
		const limit = int64(PromisedWaitLatency)
		if wait.InForce && wait.ReturnTime-wait.InvokeTime > limit || !wait.InForce && wait.Timeout >= limit {
			if explainer == nil {
				explainer = c.newWaitExplainer(t, residences)
			}
			c.options.VisitLateWait(t.id, wait.Version, explainer.findCause(wait))
		}
	}
}

func (c *checker) newWaitExplainer(t *tenant, residences []residence) *waitExplainer {
	e := &waitExplainer{checker: c, tenant: t, flows: t.faultedFlows}
	for _, interval := range residences {
		if c.faults.hasAnyFault(interval.host) {
			e.residences = append(e.residences, interval)
		}
	}
	for _, states := range t.ports {
		for _, port := range states {
			if c.faults.hasAnyFault(port.host) {
				e.ports = append(e.ports, port)
			}
		}
	}
	return e
}

// indexFaultedFlows sets tenant.faultedFlows.
func (c *checker) indexFaultedFlows() {
	for _, flow := range c.flows {
		if t := c.tenants[c.portTenants[flow.PortId]]; t != nil && c.faults.hasAnyFault(flow.Host) {
			t.faultedFlows = append(t.faultedFlows, flow)
		}
	}
}

func (e *waitExplainer) findCause(wait *simv1.Wait) WaitCause {
	t := e.tenant
	observed := period{wait.InvokeTime - reconnectTime, min(wait.ReturnTime, wait.InvokeTime+int64(PromisedWaitLatency))}
	hasServerFault := hasFault(e.faults.servers, func(f *fault) bool { return f.overlaps(observed.startTime, observed.endTime) }) ||
		e.faults.controlOutages.overlap(wait.InvokeTime-outageRecoveryTime, observed.endTime)

	// lagging holds the faulted hosts that the wait may depend on, with their last reports.
	lagging := map[uint32]uint64{}
	var hostCause WaitCause
	for _, interval := range e.residences {
		host := interval.host
		origin := e.sources.findSource(host)
		absence, isAbsent := e.faults.findAbsence(host, observed)
		hasLeft := interval.to <= wait.Version && interval.to <= uint64(len(t.commits))
		if !isAbsent || interval.from > t.getNewestVersion(observed.endTime) ||
			hasLeft && t.commits[interval.to-1].returnTime+reconnectTime < absence.startTime {
			continue
		}
		confirmationTime, isConfirmed := e.fenceConfirmations[host]
		switch {
		case absence.isFenced && hasLeft && isConfirmed && confirmationTime < wait.InvokeTime:
			continue
		case absence.isFenced:
			return CauseFence
		case min(e.topology.GetFeatureVersion(), origin.getFeatureVersion()) < firstSettlingVersion:
			return CausePreviousRelease
		case hasServerFault || e.faults.canBeUntracked(absence, observed.endTime):
			hostCause = CauseUntrackedHost
		}
		// The last report before the fault may not have reached a frontend.
		lagging[host] = origin.getReports(host, t.id).findLastBefore(absence.startTime - acknowledgementTimeout).version
	}
	switch {
	case slices.ContainsFunc(e.ports, func(port *portState) bool {
		reportedVersion, isLagging := lagging[port.host]
		return isLagging && reportedVersion < port.from && port.from <= wait.Version &&
			findBindingEnd(t.ports[port.id], port.boundVersion) > wait.Version
	}):
		return CauseChangedPort
	case slices.ContainsFunc(e.flows, func(flow *flowDefinition) bool {
		return e.sources.findSource(flow.Host).convertTime(flow.StartTime) <= observed.endTime && e.canConnect(flow, lagging)
	}):
		return CauseStalePair
	case hostCause != "":
		return hostCause
	case hasServerFault:
		return CauseServerFault
	default:
		return CauseUnjustified
	}
}

// canConnect reports whether both ends of flow can have been on hosts, which may then hold a direct rule for it.
func (e *waitExplainer) canConnect(flow *flowDefinition, hosts map[uint32]uint64) bool {
	if _, found := hosts[flow.Host]; !found {
		return false
	}
	// A route or a scan can lead to any host.
	owners := e.tenant.owners[flow.destination]
	return len(owners) == 0 || flow.DestinationCount > 1 || slices.ContainsFunc(owners, func(owner *portState) bool {
		_, found := hosts[owner.host]
		return found
	})
}

// absence is a run of faults of one host's session, with at most reconnectTime between them.
type absence struct {
	period
	// isSilent is set for a single kill, pause or two-way partition of the host alone, during which it opens no session.
	isSilent, isFenced bool
}

// findAbsence returns the absence of host that overlaps observed.
func (s *faultSchedule) findAbsence(host uint32, observed period) (found absence, isFound bool) {
	found.period = period{endless, 0}
	for searched := observed; ; searched.startTime = found.startTime - reconnectTime {
		faultCount := 0
		s.hasHostFault(host, func(f *fault) bool {
			if f.affectsSession() && f.overlaps(searched.startTime, searched.endTime) {
				faultCount++
				found.period = period{min(found.startTime, f.startTime), max(found.endTime, f.endTime)}
				found.isSilent = faultCount == 1 && f.role == simv1.Role_ROLE_HOST &&
					(f.kind == simv1.FaultKind_FAULT_KIND_KILL || f.kind == simv1.FaultKind_FAULT_KIND_PAUSE ||
						f.kind == simv1.FaultKind_FAULT_KIND_PARTITION && !f.isOneWay)
				found.isFenced = found.isFenced || f.kind == simv1.FaultKind_FAULT_KIND_FENCE
			}
			return false
		})
		if faultCount == 0 || found.startTime-reconnectTime >= searched.startTime {
			return found, faultCount > 0
		}
	}
}

// canBeUntracked reports whether the newest session of an absent host may not have acknowledged the baseline at endTime:
// the host was changing its session, or a frontend restarted or a server was removed while it was absent.
func (s *faultSchedule) canBeUntracked(absent absence, endTime int64) bool {
	return !absent.isSilent || absent.endTime <= endTime || hasFault(s.servers, func(f *fault) bool {
		isRestart := f.role == simv1.Role_ROLE_FRONTEND &&
			(f.kind == simv1.FaultKind_FAULT_KIND_KILL || f.kind == simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP)
		if isRestart || f.isRemoved || min(f.endTime, endTime)-f.startTime >= serverRemovalTime {
			return f.overlaps(absent.startTime-reconnectTime, endTime)
		}
		return f.overlaps(absent.startTime-reconnectTime, absent.startTime)
	})
}
