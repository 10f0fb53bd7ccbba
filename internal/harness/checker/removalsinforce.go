package checker

// A wait stops depending on a host's removal of a port once the host has left any update unacknowledged for
// acknowledgementTimeout. The history has no acknowledgements, and a machine can be that slow without an injected fault.
// So a late removal is excused by a measured delay: that of some change of a port on the same simulator, around that time.
// A late removal is not such evidence, neither for itself nor for another one, because one bug could cause both.

import (
	"fmt"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	acknowledgementTimeout = int64(500 * time.Millisecond)
	// minPortDelay is the delay of one direction at which a round trip can exceed acknowledgementTimeout.
	minPortDelay = acknowledgementTimeout / 2
)

// lateRemoval is a port that a host without an injected fault still ran when its removal was in force.
type lateRemoval struct {
	origin *source
	// period lasts from the write to the answer.
	period
	description string
}

// portDelay lasts from the acknowledgement of a write until a host without an injected fault applied its change of a port.
type portDelay struct {
	origin *source
	period
}

// recordPortDelay notes a delay of at least minPortDelay. appliedTime is on the clock of the host's simulator.
func (c *checker) recordPortDelay(host uint32, saved commit, appliedTime int64, findings *tally) {
	origin := c.sources.findSource(host)
	delay := period{saved.returnTime, origin.convertTime(appliedTime)}
	if delay.endTime-delay.startTime >= minPortDelay && saved.earliestTime >= origin.startTime &&
		c.faults.hasControlPlane(host, delay.startTime-reconnectTime, delay.endTime) {
		findings.portDelays = append(findings.portDelays, portDelay{origin, delay})
	}
}

// inspectRemoval records a removal as late, or else its delay.
func (c *checker) inspectRemoval(t *tenant, removal *simv1.PortRemoval, findings *tally) {
	version := findBindingEnd(t.ports[removal.PortId], removal.BoundVersion)
	if version > uint64(len(t.commits)) {
		return
	}
	if late, isLate := c.findLateRemoval(t, removal, version, findings); isLate {
		findings.lateRemovals = append(findings.lateRemovals, late)
	} else {
		c.recordPortDelay(removal.Host, t.commits[version-1], removal.EndTime, findings)
	}
}

// findLateRemoval reports whether version, which took the port from its host, was in force first without another exemption.
func (c *checker) findLateRemoval(t *tenant, removal *simv1.PortRemoval, version uint64, findings *tally) (lateRemoval, bool) {
	answer := t.versionsInForce.findFirstOf(version)
	origin := c.sources.findSource(removal.Host)
	clockError := origin.getClockError(answer.time)
	writeTime := t.commits[version-1].earliestTime
	endTime := origin.convertTime(removal.EndTime)
	// A host that returns on an old disk starts the port after the write.
	if answer.version == 0 || endTime-clockError <= answer.time || origin.convertTime(removal.StartTime)+clockError >= writeTime {
		return lateRemoval{}, false
	}
	if origin.convertTime(removal.SessionStartTime)+clockError >= writeTime || answer.time-writeTime >= acknowledgementTimeout ||
		!c.faults.hasControlPlane(removal.Host, writeTime-reconnectTime, answer.time) {
		findings.addExemptions(exemptHostUnreachable, 1)
		return lateRemoval{}, false
	}
	return lateRemoval{origin, period{writeTime, answer.time}, fmt.Sprintf(
		"tenant %d: WaitForVersion returned in_force for %s, but host-%d, whose session had no fault, "+
			"ran port %d until %s, which version %d took from it",
		t.id, answer, removal.Host, removal.PortId, formatTime(endTime), version)}, true
}

// verifyLateRemovals runs after the last partition, because the delays of all tenants count.
func (c *checker) verifyLateRemovals() {
	delays := map[*source][]period{}
	for _, delay := range c.total.portDelays {
		delays[delay.origin] = append(delays[delay.origin], delay.period)
	}
	for _, late := range c.total.lateRemovals {
		// A host is awaited again only after its acknowledgement has arrived, which can take as long as the update did.
		if slices.ContainsFunc(delays[late.origin], func(delay period) bool {
			return delay.overlaps(late.startTime-2*acknowledgementTimeout, late.endTime)
		}) {
			c.total.addExemptions(exemptSlowMachine, 1)
		} else {
			c.total.addViolation(PromiseReports, late.endTime, func() string { return late.description })
		}
	}
}
