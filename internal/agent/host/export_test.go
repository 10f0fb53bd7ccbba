package host

import "time"

// IsOverloadSuspected reports whether the host's past sessions and attempts would delay its next handshake.
func (h *Host) IsOverloadSuspected() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.search.overloadPenalty > 0
}

// HasHints reports whether the host has subscribed to the hints of a standby frontend.
func (h *Host) HasHints() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.hasHints()
}

// GetProbeTimeout returns how long the host would wait for the answer to a probe of its frontend.
func (h *Host) GetProbeTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.getProbeTimeout()
}

// CheckStandby starts the periodic check of the standby connection now.
func (h *Host) CheckStandby() { h.running.Load().session.startStandbyMaintenance() }

// HasStandby reports whether the host has an idle standby connection.
func (h *Host) HasStandby() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.standby.conn != nil
}
