package checker

import (
	"fmt"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// verifyRemoval checks that a host removed a port before it reported the version that took the port from it.
// Packets seldom show such a report, because gateways and the other host also enforce that version.
func (c *checker) verifyRemoval(t *tenant, removal *simv1.PortRemoval, findings *tally) {
	origin := c.sources.findSource(removal.Host)
	endTime := origin.convertTime(removal.EndTime)
	last := origin.getReports(removal.Host, t.id).findLastBefore(endTime)
	// A host that returns on an old disk starts the port after its report.
	if removal.PortId == 0 || last.time <= origin.convertTime(removal.StartTime) ||
		last.version < removal.BoundVersion || last.version > uint64(len(t.commits)) {
		return
	}
	if port := findPort(t.ports[removal.PortId], last.version, new(uint64)); port == nil || port.host != removal.Host {
		findings.addViolation(PromiseEnforcement, last.time, func() string {
			return fmt.Sprintf("tenant %d: host-%d reported %s, but ran port %d until %s, which that version does not bind to it",
				t.id, removal.Host, last, removal.PortId, formatTime(endTime))
		})
	}
}
