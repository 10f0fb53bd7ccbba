package host

import (
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/backendhealth"
)

// FinishHealthProbe takes the result of a probe that the StartHealthProbe in Config.Limits has left unfinished.
func (h *Host) FinishHealthProbe(probe core.HealthProbe, result backendhealth.Status) {
	if step := h.beginStep(); step != nil {
		step.machine.FinishHealthProbe(probe, result)
		step.end()
	}
}

// CountBackends is core.Machine.CountBackends. It returns nil for a stopped host.
func (h *Host) CountBackends() map[string]int {
	step := h.beginStep()
	if step == nil {
		return nil
	}
	defer step.end()
	return step.machine.CountBackends(step.now)
}

// SetCarrier is core.Machine.SetCarrier.
func (h *Host) SetCarrier(portID uint64, hasCarrier bool) {
	if step := h.beginStep(); step != nil {
		step.machine.SetCarrier(portID, hasCarrier)
		step.end()
	}
}
