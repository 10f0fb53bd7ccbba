package host

import (
	"cmp"
	"errors"
	"fmt"
)

// SessionStatus says whether a frontend keeps the host's state current.
type SessionStatus struct {
	// Frontend is the address of the frontend that has sent the host's slice and still answers, or "".
	Frontend string
	// Err says why Frontend is "", and is otherwise nil.
	Err error
	// IsUnresponsive is true if the frontend has been silent, or behind the controllers, for longer than its settings permit.
	IsUnresponsive bool
}

// GetSessionStatus sends no message. A host keeps its connection to a silent frontend until it finds another one, because
// a frontend that resumes then needs no handshake. Such a connection does not count as a session.
func (h *Host) GetSessionStatus() SessionStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	running := h.running.Load()
	if running == nil {
		return SessionStatus{Err: errors.New("the host is stopped")}
	}
	s := running.session
	if s.current == nil {
		return SessionStatus{Err: cmp.Or(s.lastError, fmt.Errorf("connecting to one of the frontends %v", s.orderFrontends()))}
	}
	lacksUpdates := h.runtime.getTime()-s.health.lastUpdateAt >= s.getHeartbeatTimeout()
	isSilent := (s.isProbeOverdue() || s.health.awaitsLink && lacksUpdates) && s.getLastResortDelay() <= 0
	status := SessionStatus{IsUnresponsive: isSilent || s.health.staleness > s.getMaxStaleness()}
	switch {
	case isSilent:
		status.Err = fmt.Errorf("frontend %s does not answer", s.current.address)
	case !s.current.hasSlice:
		status.Err = fmt.Errorf("frontend %s has not sent the host's ports yet", s.current.address)
	default:
		status.Frontend = s.current.address
	}
	if status.Err != nil && s.lastError != nil {
		status.Err = fmt.Errorf("%w; last failure: %w", status.Err, s.lastError)
	}
	return status
}
