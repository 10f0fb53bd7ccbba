package checker

import (
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// shardReplicaCount is the number of controllers that hold one shard in a cluster that has at least as many.
const shardReplicaCount = 5

const shardMajority = shardReplicaCount/2 + 1

// period is a closed interval of time.
type period struct{ startTime, endTime int64 }

func (p period) overlaps(startTime, endTime int64) bool {
	return p.startTime <= endTime && startTime <= p.endTime
}

// outages lists the periods in which a role had too few working processes to do its job.
type outages []period

func (o outages) overlap(startTime, endTime int64) bool {
	return slices.ContainsFunc(o, func(outage period) bool { return outage.overlaps(startTime, endTime) })
}

// findOutages returns the periods in which at least processCount processes had a lossy fault of plane.
// A processCount of 0 stands for an unknown topology, in which each such fault is an outage.
func findOutages(faults []fault, plane simv1.Plane, processCount uint32) outages {
	return findPeriods(faults, plane, func(failed map[string]bool) bool { return len(failed) >= int(processCount) })
}

// findPeriods returns the periods in which isOutage is true of the processes that had a lossy fault of plane.
func findPeriods(faults []fault, plane simv1.Plane, isOutage func(failed map[string]bool) bool) outages {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !f.isLossy() || !f.affects(plane) })
	var boundaries []int64
	for _, f := range faults {
		boundaries = append(boundaries, f.startTime, f.endTime)
	}
	slices.Sort(boundaries)
	var found outages
	for index := 1; index < len(boundaries); index++ {
		candidate := period{boundaries[index-1], boundaries[index]}
		isFaulty := false
		processes := map[string]bool{}
		for _, f := range faults {
			if f.startTime <= candidate.startTime && candidate.endTime <= f.endTime {
				isFaulty = true
				for _, name := range f.targets {
					processes[name] = true
				}
			}
		}
		if !isFaulty || !isOutage(processes) {
			continue
		}
		if last := len(found) - 1; last >= 0 && found[last].endTime == candidate.startTime {
			found[last].endTime = candidate.endTime
		} else {
			found = append(found, candidate)
		}
	}
	return found
}

// findQuorumOutages returns the periods in which the faults of controllers can have left a shard without a quorum.
func findQuorumOutages(faults []fault, topology *simv1.Topology) outages {
	return findPeriods(faults, simv1.Plane_PLANE_CONTROL, func(failed map[string]bool) bool {
		return canLoseQuorum(topology, failed)
	})
}

// canLoseQuorum reports whether the controllers named in failed can be half of a shard's replicas or more.
func canLoseQuorum(topology *simv1.Topology, failed map[string]bool) bool {
	if 2*len(failed) >= int(topology.GetControllerCount()) {
		return true
	}
	if len(failed) < shardMajority {
		return false
	}
	failedZones := map[string]bool{}
	for name := range failed {
		failedZones[topology.ControllerZones[name]] = true
	}
	if len(failedZones) > 1 || failedZones[""] {
		return true
	}
	// Placement gives no zone a majority if the other zones can hold a majority, each with a minority.
	controllerCounts := map[string]int{}
	remainingReplicaCount := 0
	for _, zone := range topology.ControllerZones {
		controllerCounts[zone]++
		if !failedZones[zone] && controllerCounts[zone] < shardMajority {
			remainingReplicaCount++
		}
	}
	return remainingReplicaCount < shardMajority
}
