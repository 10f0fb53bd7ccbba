package checker

// An answer in_force does not need every host's report, because only gateways and direct rules decide packets.
// verifyDelivery judges the packets. This file judges what the answer says about the ports that it binds.

import (
	"fmt"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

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

// verifyBindingsInForce checks that no version was in force before the hosts of its ports ran them. It also records
// their delays.
func (c *checker) verifyBindingsInForce(t *tenant, findings *tally) {
	attachTimes := make(map[binding]int64, len(t.attachments))
	for _, attached := range t.attachments {
		attached.version = t.renumberVersion(attached.version)
		if earlier, found := attachTimes[attached.binding]; !found || attached.time < earlier {
			attachTimes[attached.binding] = attached.time
		}
	}
	for attached, attachTime := range attachTimes {
		if attached.version > 0 && attached.version <= uint64(len(t.commits)) {
			c.recordPortDelay(attached.host, t.commits[attached.version-1], attachTime, findings)
		}
	}
	if t.versionsInForce.count == 0 {
		return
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
