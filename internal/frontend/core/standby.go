package core

import "time"

const (
	// Hosts open one standby connection per standbyHandshakePeriod to each frontend.
	standbyHandshakePeriod = time.Millisecond
	minStandbyDelay        = 200 * time.Millisecond
)

// updateStandbyDelay offers standby connections even if not all of them fit. The listener refuses the excess, and hosts
// without one still dial early. See journal/decisions/full-frontends.md.
func (f *Frontend) updateStandbyDelay() {
	if f.standbyDelay == 0 {
		f.broadcast(partSettings)
	}
	hostsPerFrontend := f.state.Registry.HostCount() / max(1, len(f.membership.frontendList.GetAddresses()))
	f.standbyDelay = max(time.Duration(hostsPerFrontend)*standbyHandshakePeriod, minStandbyDelay)
}
