package checker

import (
	"fmt"
	"math"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	// faultLeadTime is how long before a fault a packet may have been sent and
	// still be lost to it. It covers history.FlushInterval.
	faultLeadTime = int64(500 * time.Millisecond)
	// recoveryTime is how long forwarding may take to resume after a fault has
	// ended, or to leave a direct path that was cut.
	recoveryTime = int64(time.Second)
	// reconnectTime is how long hosts may take to be current after a fault of the control plane has ended.
	reconnectTime = int64(30 * time.Second)
	// endless is the end of a fault that never ends. Adding a duration to it does not overflow.
	endless = math.MaxInt64 / 2
)

// recordedFault is a fault with the source whose clock its times are on.
type recordedFault struct {
	*simv1.Fault
	origin *source
}

// fault is an interval of the schedule, widened by its clock error.
type fault struct {
	kind               simv1.FaultKind
	plane              simv1.Plane
	startTime, endTime int64
	snapshotTime       int64
	delay              int64
}

// faultSchedule decides which components are healthy, from the injected faults alone.
type faultSchedule struct {
	sources      *sourceSet
	byHost       map[uint32][]fault
	bySource     map[*source][]fault
	gateways     []fault
	controlPlane []fault
}

func newFaultSchedule(records []recordedFault, sources *sourceSet) faultSchedule {
	latest := map[string]recordedFault{}
	for _, record := range records {
		key := fmt.Sprint(record.origin.name, record.Role, record.Targets, record.Hosts, record.Kind, record.Plane, record.StartTime)
		if record.EndTime >= latest[key].GetEndTime() {
			latest[key] = record
		}
	}
	schedule := faultSchedule{sources: sources, byHost: map[uint32][]fault{}, bySource: map[*source][]fault{}}
	for _, record := range latest {
		converted := record.convert()
		switch record.Role {
		case simv1.Role_ROLE_HOST:
			for _, host := range record.Hosts {
				schedule.byHost[host] = append(schedule.byHost[host], converted)
			}
		case simv1.Role_ROLE_SIMHOST:
			for _, name := range record.Targets {
				schedule.bySource[sources.byName[name]] = append(schedule.bySource[sources.byName[name]], converted)
			}
		case simv1.Role_ROLE_GATEWAY:
			schedule.gateways = append(schedule.gateways, converted)
		default:
			schedule.controlPlane = append(schedule.controlPlane, converted)
		}
	}
	return schedule
}

func (r recordedFault) convert() fault {
	startTime := r.origin.convertTime(r.StartTime)
	clockError := r.origin.getClockError(startTime)
	converted := fault{
		kind: r.Kind, plane: r.Plane, delay: r.Delay, startTime: startTime - clockError, endTime: endless,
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

func (f *fault) overlaps(startTime, endTime int64) bool {
	return f.startTime <= endTime && startTime <= f.endTime
}

// isLossy reports whether the fault can lose messages, as opposed to duplicating or delaying them.
func (f *fault) isLossy() bool {
	return f.kind != simv1.FaultKind_FAULT_KIND_DUPLICATION && f.kind != simv1.FaultKind_FAULT_KIND_DELAY
}

func (f *fault) affects(plane simv1.Plane) bool {
	return f.plane == simv1.Plane_PLANE_UNSPECIFIED || f.plane == plane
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
		return f.isLossy() && f.affects(simv1.Plane_PLANE_DATA) && f.overlaps(sendTime-recoveryTime, arrivalTime+faultLeadTime)
	})
}

// canDirectPathDrop reports whether the direct paths of host were cut so recently that flows may still use them.
func (s *faultSchedule) canDirectPathDrop(host uint32, sendTime, arrivalTime int64) bool {
	return s.hasHostFault(host, func(f *fault) bool {
		return f.plane == simv1.Plane_PLANE_DIRECT && f.startTime <= arrivalTime+faultLeadTime && sendTime <= f.startTime+recoveryTime
	})
}

// canGatewayDrop reports whether a fault of a gateway explains the loss of a
// packet. A graceful stop does so only for hosts that cannot learn of it.
func (s *faultSchedule) canGatewayDrop(sendTime, arrivalTime int64, hostsAreCurrent bool) bool {
	return hasFault(s.gateways, func(f *fault) bool {
		announced := f.kind == simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP && hostsAreCurrent
		return f.isLossy() && !announced && f.overlaps(sendTime-recoveryTime, arrivalTime+faultLeadTime)
	})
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
	return s.findLastSessionFaultEnd(host, startTime, endTime) == 0
}

// findLastSessionFaultEnd returns the latest end of the faults that make isReachable false, or 0.
func (s *faultSchedule) findLastSessionFaultEnd(host uint32, startTime, endTime int64) (lastEndTime int64) {
	s.hasHostFault(host, func(f *fault) bool {
		if f.kind != simv1.FaultKind_FAULT_KIND_DUPLICATION && f.affects(simv1.Plane_PLANE_CONTROL) && f.overlaps(startTime, endTime) {
			lastEndTime = max(lastEndTime, f.endTime)
		}
		return false
	})
	return lastEndTime
}

// hasControlPlane reports whether host is reachable, and no controller or frontend has a fault, between the two times.
func (s *faultSchedule) hasControlPlane(host uint32, startTime, endTime int64) bool {
	return s.isReachable(host, startTime, endTime) && !hasFault(s.controlPlane, func(f *fault) bool { return f.overlaps(startTime, endTime) })
}
