package checker

import (
	"fmt"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// addFenceConfirmation keeps the first confirmation of each host.
func (c *checker) addFenceConfirmation(confirmation *simv1.FenceConfirmation, origin *source) {
	returnTime := origin.convertTime(confirmation.ReturnTime)
	returnTime += origin.getClockError(returnTime)
	if earlier, found := c.fenceConfirmations[confirmation.Host]; !found || returnTime < earlier {
		c.fenceConfirmations[confirmation.Host] = returnTime
	}
}

// isAfterFence reports whether the fence of host was confirmed before the converted time at.
func (c *checker) isAfterFence(host uint32, at int64) bool {
	confirmationTime, isConfirmed := c.fenceConfirmations[host]
	return isConfirmed && confirmationTime < at-c.sources.findSource(host).getClockError(at)
}

// verifyFencedRemoval checks that a host had removed a port when its fence was confirmed.
func (c *checker) verifyFencedRemoval(removal *simv1.PortRemoval, findings *tally) {
	endTime := c.sources.findSource(removal.Host).convertTime(removal.EndTime)
	if c.isAfterFence(removal.Host, endTime) {
		confirmationTime := c.fenceConfirmations[removal.Host]
		findings.addViolation(PromiseEnforcement, confirmationTime, func() string {
			return fmt.Sprintf("tenant %d: host-%d ran port %d until %s, although its fence was confirmed at %s",
				removal.TenantId, removal.Host, removal.PortId, formatTime(endTime), formatTime(confirmationTime))
		})
	}
}

// verifyFencedPorts checks that a running host with a confirmed fence has removed, at some time, each port that it had
// when it was fenced. verifyFencedRemoval judges that time.
func (c *checker) verifyFencedPorts(t *tenant, findings *tally) {
	if len(c.fenceConfirmations) == 0 {
		return
	}
	removed := map[[2]uint64]bool{}
	for _, removal := range t.portRemovals {
		removed[[2]uint64{removal.PortId, uint64(removal.Host)}] = true
	}
	for _, states := range t.ports {
		for _, port := range states {
			confirmationTime, isConfirmed := c.fenceConfirmations[port.host]
			if !isConfirmed || port.from != port.boundVersion || removed[[2]uint64{port.id, uint64(port.host)}] {
				continue
			}
			origin := c.sources.findSource(port.host)
			last := origin.getReports(port.host, t.id).findLastBefore(confirmationTime)
			// A killed host runs no port, and records no removal.
			wasKilled := c.faults.hasHostFault(port.host, func(f *fault) bool { return f.kind == simv1.FaultKind_FAULT_KIND_KILL })
			if port.from <= last.version && last.version < findBindingEnd(states, port.from) && !wasKilled &&
				origin.hasAllRecords(last.time, confirmationTime) {
				findings.addViolation(PromiseEnforcement, confirmationTime, func() string {
					return fmt.Sprintf("tenant %d: host-%d never removed port %d, although its fence was confirmed at %s",
						t.id, port.host, port.id, formatTime(confirmationTime))
				})
			}
		}
	}
}

// verifyFences checks that no host with a confirmed fence sent or received the packet. It reports whether that holds.
func (f *flowVerifier) verifyFences(delivery *history.Delivery) bool {
	host := delivery.Send.Sender.Host
	if !f.isAfterFence(host, delivery.Send.Time) {
		if host = delivery.Receiver.Host; !f.isAfterFence(host, delivery.Time) {
			return true
		}
	}
	f.addViolation(PromiseEnforcement, &delivery.Send, func() string {
		return fmt.Sprintf("%s, although the fence of host-%d was confirmed at %s", describeDelivery(delivery), host,
			formatTime(f.fenceConfirmations[host]))
	})
	return false
}
