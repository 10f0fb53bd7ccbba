package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// verifyWaits checks that each answer of WaitForVersion without in_force names every host that lacked the version.
// It records in t.versionsInForce the versions that the API declared to be in force.
func (c *checker) verifyWaits(t *tenant, residences []residence, findings *tally) {
	slices.SortFunc(t.waits, func(a, b *simv1.Wait) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	departures := c.listDepartures(t, residences)
	var unsuccessfulWaits []*simv1.Wait
	for _, wait := range t.waits {
		if wait.Failed {
			continue
		}
		if wait.InForce && !t.canVersionExist(wait.Version, wait.ReturnTime) {
			findings.addViolation(PromiseReports, wait.ReturnTime, func() string {
				return fmt.Sprintf(
					"tenant %d: WaitForVersion(%d) returned in_force at %s, before any write could have made that version",
					t.id, wait.Version, formatTime(wait.ReturnTime))
			})
			continue
		}
		if wait.InForce && wait.Version > t.versionsInForce.last.version {
			t.versionsInForce.addReport(report{wait.ReturnTime, wait.Version})
		}
		if t.unknownTime <= wait.ReturnTime || wait.Version > uint64(len(t.commits)) {
			findings.addExemptions(ExemptUnknownState, 1)
			continue
		}
		if wait.InForce {
			t.verifyOmittedHosts(wait, c.listPreviousEpochHosts(t, residences, wait), findings)
		} else {
			unsuccessfulWaits = append(unsuccessfulWaits, wait)
		}
	}
	if len(unsuccessfulWaits) == 0 {
		return
	}
	// Each visits every host, and one tenant can have thousands of both.
	_ = runParallel(c, unsuccessfulWaits, func(wait *simv1.Wait, findings *tally) error {
		t.verifyOmittedHosts(wait, appendDepartingHosts(c.listOmittedHosts(t, residences, wait), departures, wait), findings)
		return nil
	})
}

// verifyOmittedHosts allows for an answer that names at most 1,000 hosts, and counts the others.
func (t *tenant) verifyOmittedHosts(wait *simv1.Wait, omitted []uint32, findings *tally) {
	if len(omitted) <= int(wait.PendingHostCount)-len(wait.PendingHosts) {
		return
	}
	findings.addViolation(PromiseReports, wait.ReturnTime, func() string {
		return fmt.Sprintf("tenant %d: WaitForVersion(%d), invoked at %s, returned at %s with "+
			"in_force %t and %d pending hosts, but omits %d hosts that had not reported the version, such as host-%d",
			t.id, wait.Version, formatTime(wait.InvokeTime), formatTime(wait.ReturnTime), wait.InForce,
			wait.PendingHostCount, len(omitted), omitted[0])
	})
}

func indexHosts(hostLists ...[]uint32) map[uint32]bool {
	isListed := map[uint32]bool{}
	for _, host := range slices.Concat(hostLists...) {
		isListed[host] = true
	}
	return isListed
}

// listOmittedHosts returns the hosts that wait does not name, although they had a port of the tenant
// from its version until it returned, and had not reported that version.
func (c *checker) listOmittedHosts(t *tenant, residences []residence, wait *simv1.Wait) (hosts []uint32) {
	newestVersion, isNamed := t.getNewestVersion(wait.ReturnTime), indexHosts(wait.PendingHosts)
	for _, interval := range residences {
		if !interval.contains(wait.Version) || !interval.contains(newestVersion) {
			continue
		}
		origin := c.sources.findSource(interval.host)
		returnTime := wait.ReturnTime + origin.getClockError(wait.ReturnTime)
		if origin.getReports(interval.host, t.id).findLastBefore(returnTime).version < wait.Version &&
			origin.hasAllRecords(t.commits[wait.Version-1].earliestTime, returnTime) && !isNamed[interval.host] {
			hosts = append(hosts, interval.host)
		}
	}
	return hosts
}

// departure says that a host still ran a port at heldUntil, although version had taken the tenant's last port from it.
type departure struct {
	host      uint32
	version   uint64
	heldUntil int64
}

// listDepartures omits a port that started after the write of its departure, as a host's old disk can cause.
func (c *checker) listDepartures(t *tenant, residences []residence) (departures []departure) {
	if len(t.waits) == 0 {
		return nil
	}
	byHost := map[uint32][]residence{}
	for _, interval := range residences {
		if interval.to <= uint64(len(t.commits)) {
			byHost[interval.host] = append(byHost[interval.host], interval)
		}
	}
	for _, removal := range t.portRemovals {
		if removal.HasOtherPorts {
			continue
		}
		origin := c.sources.findSource(removal.Host)
		startTime, endTime := origin.convertTime(removal.StartTime), origin.convertTime(removal.EndTime)
		for _, interval := range byHost[removal.Host] {
			if interval.contains(removal.BoundVersion) && startTime+origin.getClockError(startTime) < t.commits[interval.to-1].earliestTime {
				departures = append(departures, departure{removal.Host, interval.to, endTime - origin.getClockError(endTime)})
			}
		}
	}
	return departures
}

// appendDepartingHosts adds the hosts that wait does not name, although they ran a port that its version had taken away.
func appendDepartingHosts(hosts []uint32, departures []departure, wait *simv1.Wait) []uint32 {
	getListed := sync.OnceValue(func() map[uint32]bool { return indexHosts(wait.PendingHosts, hosts) })
	for _, left := range departures {
		if left.version <= wait.Version && left.heldUntil > wait.ReturnTime && !getListed()[left.host] {
			getListed()[left.host] = true
			hosts = append(hosts, left.host)
		}
	}
	return hosts
}
