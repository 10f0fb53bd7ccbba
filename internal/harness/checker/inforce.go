package checker

// An answer in_force does not need every host's report, because only gateways and direct rules decide packets.
// verifyDelivery judges the packets. This file judges what the answer says about the hosts' ports.

import (
	"fmt"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// acknowledgementTimeout is how long a wait depends on a host that does not acknowledge the removal of a port.
const acknowledgementTimeout = int64(500 * time.Millisecond)

// binding identifies the ports that one version bound to one host.
type binding struct {
	host    uint32
	version uint64
}

// attachment is the time, on its simulator's clock, at which a host started to run a binding.
type attachment struct {
	binding
	time int64
}

// verifyBindingsInForce checks that no version was in force before the hosts of its ports ran them.
func (c *checker) verifyBindingsInForce(t *tenant, findings *tally) {
	if t.versionsInForce.count == 0 {
		return
	}
	attachTimes := make(map[binding]int64, len(t.attachments))
	for _, attached := range t.attachments {
		attached.version = t.renumberVersion(attached.version)
		if earlier, found := attachTimes[attached.binding]; !found || attached.time < earlier {
			attachTimes[attached.binding] = attached.time
		}
	}
	for _, states := range t.ports {
		for _, port := range states {
			if port.from != port.boundVersion || port.host == noHost || port.from > uint64(len(t.commits)) {
				continue
			}
			origin := c.sources.findSource(port.host)
			writeTime := t.commits[port.from-1].earliestTime
			if writeTime < origin.startTime {
				continue
			}
			// The first answer is the strictest: later ones leave the host more time, and the port may have left by then.
			answer := t.versionsInForce.findFirstOf(port.from)
			deadline := answer.time + origin.getClockError(answer.time)
			attachTime, isAttached := attachTimes[binding{port.host, port.from}]
			if answer.version == 0 || t.unknownTime <= deadline || isAttached && origin.convertTime(attachTime) <= deadline ||
				findBindingEnd(states, port.from) <= t.getNewestVersion(answer.time) ||
				origin.getReports(port.host, t.id).findLastBefore(deadline).version >= port.from ||
				!origin.hasAllRecords(writeTime, deadline) {
				continue
			}
			findings.addViolation(PromiseReports, answer.time, func() string {
				return fmt.Sprintf("tenant %d: WaitForVersion returned in_force for %s, but host-%d did not run port %d, "+
					"which version %d bound to it", t.id, answer, port.host, port.id, port.from)
			})
		}
	}
}

// findBindingEnd returns the version that took a port from the host to which boundVersion bound it, or noEnd.
func findBindingEnd(states []*portState, boundVersion uint64) uint64 {
	for index := len(states) - 1; index >= 0; index-- {
		if states[index].boundVersion == boundVersion {
			return states[index].to
		}
	}
	return noEnd
}

// verifyRemovalInForce checks that a host with a working session removed a port before its removal was in force.
func (c *checker) verifyRemovalInForce(t *tenant, removal *simv1.PortRemoval, findings *tally) {
	version := findBindingEnd(t.ports[removal.PortId], removal.BoundVersion)
	answer := t.versionsInForce.findFirstOf(version)
	if answer.version == 0 || version > uint64(len(t.commits)) {
		return
	}
	origin := c.sources.findSource(removal.Host)
	clockError := origin.getClockError(answer.time)
	writeTime := t.commits[version-1].earliestTime
	endTime := origin.convertTime(removal.EndTime)
	// A host that returns on an old disk starts the port after the write.
	if endTime-clockError <= answer.time || origin.convertTime(removal.StartTime)+clockError >= writeTime {
		return
	}
	if origin.convertTime(removal.SessionStartTime)+clockError >= writeTime ||
		answer.time-writeTime >= acknowledgementTimeout ||
		!c.faults.hasControlPlane(removal.Host, writeTime-reconnectTime, answer.time) {
		findings.addExemptions(exemptHostUnreachable, 1)
		return
	}
	findings.addViolation(PromiseReports, answer.time, func() string {
		return fmt.Sprintf("tenant %d: WaitForVersion returned in_force for %s, but host-%d, whose session had no fault, "+
			"ran port %d until %s, which version %d took from it", t.id, answer, removal.Host, removal.PortId,
			formatTime(endTime), version)
	})
}

// listPreviousEpochHosts returns the hosts of the tenant that may have held discarded writes when wait returned. A host
// that has the new epoch may take promisedReportLatency to report one of its versions.
func (c *checker) listPreviousEpochHosts(t *tenant, residences []residence, wait *simv1.Wait) []uint32 {
	for index := len(t.restores) - 1; index >= 0; index-- {
		if restore := t.restores[index]; restore.Time < wait.InvokeTime {
			return c.listOmittedHosts(t, residences,
				&simv1.Wait{Version: restore.version, ReturnTime: wait.ReturnTime + promisedReportLatency})
		}
	}
	return nil
}
