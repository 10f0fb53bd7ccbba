package simulation

import (
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/model"
)

// applyFence also answers refusal, which stands for the one that takes the place of a Greeting.
func (h *host) applyFence(refusal *sessionv1.Refusal) {
	h.machine.ApplyFence(h.now, refusal, h)
	confirmation := h.machine.GetFenceConfirmation(refusal)
	if confirmation == nil {
		return
	}
	h.tracef("%s confirms its fence", h.name)
	h.hasConfirmedFence = true
	h.verifyStopped()
	c := h.connection
	c.sendToFrontend(func() { c.core.GetLoop(h.id).HandleFenceConfirmation(h.id, confirmation) })
}

// verifyStopped requires that a host that has confirmed its fence has no port, and would have none after a crash.
func (h *host) verifyStopped() {
	restarted := core.NewMachine(core.Config{})
	mustSucceed(restarted.Restore(h.now, h.getDisk().SavedState))
	if portCount, savedCount := len(h.machine.ListPorts()), len(restarted.ListPorts()); portCount+savedCount > 0 {
		h.recordViolation("reports", "%s has confirmed its fence, but has %d ports and %d saved ones", h.name, portCount, savedCount)
	}
}

// confirmFences deletes the hosts that confirm. It loses half of the confirmations, as a change of leader would.
func (c *controller) confirmFences(confirmations []*queryv1.FenceConfirmation) {
	for _, confirmation := range confirmations {
		if c.drawChance(0.5) {
			continue
		}
		if change := c.registry.ConfirmFences([]uint64{confirmation.HostId}); change != nil {
			c.statistics["confirmed_fences"]++
			c.commitChange(model.SystemShard, change)
			c.deleteHost(change.PutHosts[0].Name)
		}
	}
}

func (c *controller) deleteHost(name string) {
	c.tracef("%s is deleted", name)
	c.statistics["deleted_hosts"]++
	change, err := c.registry.DeleteHost(name)
	mustSucceed(err)
	c.commitChange(model.SystemShard, change)
}

// verifyFencesConfirmed is called once all faults have ended.
func (c *controller) verifyFencesConfirmed() {
	for host := range c.registry.Replica().Hosts() {
		if host.IsFenceUnconfirmed {
			c.recordViolation("reports", "%s runs, but has not confirmed its fence", host.Name)
		}
	}
}
