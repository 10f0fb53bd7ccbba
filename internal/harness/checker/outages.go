package checker

import (
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// shardReplicaCount is the number of controllers that hold one shard in a cluster that has at least as many.
const shardReplicaCount = 5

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
		if !isFaulty || len(processes) < int(processCount) {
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

// countControllersForQuorumLoss returns the least number of failed controllers that can leave a shard without a quorum.
func countControllersForQuorumLoss(controllerCount uint32) uint32 {
	return (min(controllerCount, shardReplicaCount) + 1) / 2
}
