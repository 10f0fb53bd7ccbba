package host

// IsFrontendUnresponsive reports whether the host's frontend has been silent, or behind the controllers, for longer than
// its settings permit. The host keeps such a session until it finds another frontend.
func (h *Host) IsFrontendUnresponsive() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	running := h.running.Load()
	if running == nil || running.session.current == nil {
		return false
	}
	s := running.session
	return s.getLastResortDelay() <= 0 || s.health.staleness > s.getMaxStaleness()
}
