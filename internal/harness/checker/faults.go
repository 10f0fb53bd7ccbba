package checker

import (
	"fmt"
	"math"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// endless is the end of a fault that never ends. Adding a duration to it does not overflow.
const endless = math.MaxInt64 / 2

// recordedFault is a fault with the source whose clock its times are on.
type recordedFault struct {
	*simv1.Fault
	origin *source
}

// fault is an interval of the schedule, widened by its clock error.
type fault struct {
	period
	kind         simv1.FaultKind
	role         simv1.Role
	plane        simv1.Plane
	targets      []string
	snapshotTime int64
	delay        int64
	isRemoved    bool
	isOneWay     bool
	// peerRoles is empty for a fault that affects the traffic with every role.
	peerRoles []simv1.Role
}

// faultSchedule decides which components are healthy, from the injected faults alone.
type faultSchedule struct {
	sources  *sourceSet
	byHost   map[uint32][]fault
	bySource map[*source][]fault
	// failedChecks has, by host, the periods in which its VMs fail their health checks. They excuse nothing else.
	failedChecks map[uint32][]fault
	gateways     []fault
	controlPlane []fault
	// servers holds all faults of controllers, frontends and gateways.
	servers []fault
	// In controlOutages a shard may have no quorum, or no frontend works. In forwardingOutages no gateway
	// forwards, and in gatewayFeedOutages none receives changes.
	controlOutages, forwardingOutages, gatewayFeedOutages outages
}

func newFaultSchedule(records []recordedFault, sources *sourceSet, topology *simv1.Topology) faultSchedule {
	latest := map[string]recordedFault{}
	for _, record := range records {
		key := fmt.Sprint(record.origin.name, record.Role, record.Targets, record.Hosts, record.Kind, record.Plane,
			record.PeerRoles, record.StartTime)
		if record.EndTime >= latest[key].GetEndTime() {
			latest[key] = record
		}
	}
	schedule := faultSchedule{sources: sources, byHost: map[uint32][]fault{}, bySource: map[*source][]fault{}}
	schedule.failedChecks = map[uint32][]fault{}
	var controllers, frontends []fault
	for _, record := range latest {
		converted := record.convert()
		if record.Role != simv1.Role_ROLE_HOST && record.Role != simv1.Role_ROLE_SIMHOST {
			schedule.servers = append(schedule.servers, converted)
		}
		switch record.Role {
		case simv1.Role_ROLE_HOST:
			byHost := schedule.byHost
			if record.Kind == simv1.FaultKind_FAULT_KIND_FAILED_CHECKS {
				byHost = schedule.failedChecks
			}
			for _, host := range record.Hosts {
				byHost[host] = append(byHost[host], converted)
			}
		case simv1.Role_ROLE_SIMHOST:
			for _, name := range record.Targets {
				schedule.bySource[sources.byName[name]] = append(schedule.bySource[sources.byName[name]], converted)
			}
		case simv1.Role_ROLE_GATEWAY:
			if !record.leavesGatewayIntact() {
				schedule.gateways = append(schedule.gateways, converted)
			}
		case simv1.Role_ROLE_FRONTEND:
			frontends = append(frontends, converted)
		default:
			controllers = append(controllers, converted)
		}
	}
	const control = simv1.Plane_PLANE_CONTROL
	schedule.controlPlane = slices.Concat(controllers, frontends)
	schedule.controlOutages = slices.Concat(
		findQuorumOutages(controllers, topology),
		findOutages(frontends, control, topology.GetFrontendCount()))
	// Without a topology, a gateway that drains is taken to have a peer.
	gateways := slices.DeleteFunc(slices.Clone(schedule.gateways), func(f fault) bool {
		return topology == nil && f.kind == simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP
	})
	schedule.forwardingOutages = slices.DeleteFunc(findOutages(gateways, simv1.Plane_PLANE_DATA, topology.GetGatewayCount()),
		func(outage period) bool {
			return !hasFault(gateways, func(f *fault) bool { return !f.isStall() && f.overlaps(outage.startTime, outage.endTime) })
		})
	schedule.gatewayFeedOutages = findOutages(gateways, control, topology.GetGatewayCount())
	return schedule
}

// leavesGatewayIntact reports whether a fault of gateways affects only their traffic with one of their two sources of
// changes, the controllers and the frontends.
func (r recordedFault) leavesGatewayIntact() bool {
	losesBothSources := slices.Contains(r.PeerRoles, simv1.Role_ROLE_CONTROLLER) &&
		slices.Contains(r.PeerRoles, simv1.Role_ROLE_FRONTEND)
	return len(r.PeerRoles) > 0 && r.getPlane() == simv1.Plane_PLANE_CONTROL && !losesBothSources
}

// getPlane returns the traffic that the fault affects. Only hosts and gateways exchange tenants' packets.
func (r recordedFault) getPlane() simv1.Plane {
	if r.Kind == simv1.FaultKind_FAULT_KIND_SLOW_DISK || r.Kind == simv1.FaultKind_FAULT_KIND_FULL_DISK {
		return simv1.Plane_PLANE_CONTROL
	}
	if r.Plane != simv1.Plane_PLANE_UNSPECIFIED || len(r.PeerRoles) == 0 {
		return r.Plane
	}
	isControlRole := func(role simv1.Role) bool {
		return role == simv1.Role_ROLE_CONTROLLER || role == simv1.Role_ROLE_FRONTEND
	}
	controlPeerCount := 0
	for _, peer := range r.PeerRoles {
		if isControlRole(r.Role) || isControlRole(peer) || r.Role == simv1.Role_ROLE_GATEWAY && peer == r.Role {
			controlPeerCount++
		}
	}
	switch controlPeerCount {
	case len(r.PeerRoles):
		return simv1.Plane_PLANE_CONTROL
	case 0:
		return simv1.Plane_PLANE_DATA
	default:
		return simv1.Plane_PLANE_UNSPECIFIED
	}
}

func (r recordedFault) convert() fault {
	startTime := r.origin.convertTime(r.StartTime)
	clockError := r.origin.getClockError(startTime)
	converted := fault{
		period:       period{startTime - clockError, endless},
		kind:         r.Kind,
		role:         r.Role,
		plane:        r.getPlane(),
		targets:      r.Targets,
		peerRoles:    r.PeerRoles,
		delay:        r.Delay,
		isRemoved:    r.IsRemoved,
		isOneWay:     r.IsOneWay,
		snapshotTime: r.origin.convertTime(r.SnapshotTime) - clockError,
	}
	if r.EndTime != 0 {
		converted.endTime = r.origin.convertTime(r.EndTime) + clockError
		return converted
	}
	// A fault that a simulator injected ends with its process.
	for _, file := range r.origin.files {
		if r.origin.hostCount > 0 && file.Header.StartTime > r.StartTime {
			converted.endTime = min(converted.endTime, r.origin.convertTime(file.Header.StartTime)+clockError)
		}
	}
	return converted
}

// isLossy reports whether the fault can lose messages, as opposed to duplicating or delaying them.
func (f *fault) isLossy() bool {
	return f.kind != simv1.FaultKind_FAULT_KIND_DUPLICATION && f.kind != simv1.FaultKind_FAULT_KIND_DELAY &&
		f.kind != simv1.FaultKind_FAULT_KIND_SLOW_DISK
}

// silencesHost reports whether a host with the fault answers no gateway.
func (f *fault) silencesHost() bool {
	return f.kind == simv1.FaultKind_FAULT_KIND_KILL || f.kind == simv1.FaultKind_FAULT_KIND_PAUSE ||
		f.kind == simv1.FaultKind_FAULT_KIND_PARTITION && f.affects(simv1.Plane_PLANE_DATA) && len(f.peerRoles) == 0
}

// isStall reports whether the fault is a pause so short that a gateway's queue must keep every packet.
func (f *fault) isStall() bool {
	return f.kind == simv1.FaultKind_FAULT_KIND_PAUSE && f.endTime-f.startTime <= maxTransitTime
}

// isMeasuredDelay reports whether the fault only adds at most MaxMeasuredDelay to each packet.
func (f *fault) isMeasuredDelay() bool {
	return f.kind == simv1.FaultKind_FAULT_KIND_DELAY && f.delay > 0 && f.delay <= int64(MaxMeasuredDelay)
}

func (f *fault) affects(plane simv1.Plane) bool {
	return f.plane == simv1.Plane_PLANE_UNSPECIFIED || f.plane == plane
}

func (f *fault) affectsSession() bool {
	return f.kind != simv1.FaultKind_FAULT_KIND_DUPLICATION && f.affects(simv1.Plane_PLANE_CONTROL)
}

// hasAnyFault reports whether host or its process has a fault at any time.
func (s *faultSchedule) hasAnyFault(host uint32) bool {
	return s.hasHostFault(host, func(*fault) bool { return true })
}

// hasHostFault reports whether match is true for a fault of host or of its process.
func (s *faultSchedule) hasHostFault(host uint32, match func(*fault) bool) bool {
	return hasFault(s.byHost[host], match) || hasFault(s.bySource[s.sources.findSource(host)], match)
}

func hasFault(faults []fault, match func(*fault) bool) bool {
	for index := range faults {
		if match(&faults[index]) {
			return true
		}
	}
	return false
}

// canHostDrop reports whether a fault of host explains the loss of a packet that is in transit between the two times.
func (s *faultSchedule) canHostDrop(host uint32, sendTime, arrivalTime int64) bool {
	return s.hasHostFault(host, func(f *fault) bool {
		before, after := faultLeadTime, recoveryTime
		if f.kind == simv1.FaultKind_FAULT_KIND_PAUSE {
			// A paused host keeps its state, so the effects of a short pause are short too.
			before, after = min(before, f.endTime-f.startTime), min(after, f.endTime-f.startTime)
		}
		return f.isLossy() && f.affects(simv1.Plane_PLANE_DATA) && f.overlaps(sendTime-after, arrivalTime+before)
	})
}

// canDirectPathDrop reports whether the direct paths of host were cut so recently that flows may still use them.
func (s *faultSchedule) canDirectPathDrop(host uint32, sendTime, arrivalTime int64) bool {
	return s.hasHostFault(host, func(f *fault) bool {
		return f.plane == simv1.Plane_PLANE_DIRECT && f.startTime <= arrivalTime+faultLeadTime &&
			sendTime <= f.startTime+recoveryTime
	})
}

// canHostBeBehind reports whether a fault may keep host from learning a version between the two times:
// a fault of its own session, or an outage of the controllers or the frontends.
func (s *faultSchedule) canHostBeBehind(host uint32, startTime, endTime int64) bool {
	return !s.isReachable(host, startTime-reconnectTime, endTime) ||
		s.controlOutages.overlap(startTime-outageRecoveryTime, endTime)
}

// hasLostDisk reports whether the disk of host was wiped or rolled back between the two times.
func (s *faultSchedule) hasLostDisk(host uint32, startTime, endTime int64) bool {
	return s.hasHostFault(host, func(f *fault) bool { return f.losesDisk() && f.overlaps(startTime, endTime) })
}

func (f *fault) losesDisk() bool {
	return f.kind == simv1.FaultKind_FAULT_KIND_DISK_WIPE || f.kind == simv1.FaultKind_FAULT_KIND_DISK_ROLLBACK
}

// getAddedDelay returns the sum of the injected delays that a packet between two hosts can meet at sendTime.
func (s *faultSchedule) getAddedDelay(sourceHost, destinationHost uint32, sendTime int64) int64 {
	var delay int64
	addDelay := func(f *fault) bool {
		if f.kind == simv1.FaultKind_FAULT_KIND_DELAY && f.overlaps(sendTime, sendTime+delay+faultLeadTime) {
			// A returned packet passes the same delay twice.
			delay += 2 * f.delay
		}
		return false
	}
	s.hasHostFault(sourceHost, addDelay)
	hasFault(s.gateways, addDelay)
	s.hasHostFault(destinationHost, addDelay)
	return delay
}

// isReachable reports whether host has no fault of its own that affects its session between the two times.
func (s *faultSchedule) isReachable(host uint32, startTime, endTime int64) bool {
	return !s.hasHostFault(host, func(f *fault) bool { return f.affectsSession() && f.overlaps(startTime, endTime) })
}

// findLastSessionFaultEnd returns the latest end of the faults that make isReachable false, or 0. It ignores short
// delays, under which a host is still measured.
func (s *faultSchedule) findLastSessionFaultEnd(host uint32, startTime, endTime int64) (lastEndTime int64) {
	s.hasHostFault(host, func(f *fault) bool {
		if f.affectsSession() && !f.isMeasuredDelay() && f.overlaps(startTime, endTime) {
			lastEndTime = max(lastEndTime, f.endTime)
		}
		return false
	})
	return lastEndTime
}

// hasControlPlane reports whether host is reachable, and no controller or frontend has a fault, between the two times.
func (s *faultSchedule) hasControlPlane(host uint32, startTime, endTime int64) bool {
	return s.isReachable(host, startTime, endTime) &&
		!hasFault(s.controlPlane, func(f *fault) bool { return f.overlaps(startTime, endTime) })
}
