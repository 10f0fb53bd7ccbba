package core

import "time"

const (
	// Hosts open one standby connection per standbyHandshakePeriod to each frontend.
	standbyHandshakePeriod = time.Millisecond
	minStandbyDelay        = 200 * time.Millisecond
)

// updateStandbyDelay turns standby connections off while the frontends lack the files for all of them. Frontends that
// full also lack the processor time for their handshakes and probes; see journal/decisions/frontend-failover.md.
func (f *Frontend) updateStandbyDelay() {
	hostsPerFrontend := f.state.Registry.HostCount() / max(1, len(f.membership.frontendList.GetAddresses()))
	delay := max(time.Duration(hostsPerFrontend)*standbyHandshakePeriod, minStandbyDelay)
	if 2*hostsPerFrontend > f.config.MaxSessionCount {
		delay = 0
	}
	if (delay == 0) != (f.standbyDelay == 0) {
		f.broadcast(partSettings)
	}
	f.standbyDelay = delay
}
