package core

import (
	"net/netip"
	"time"
)

const (
	// A host has the fault UnderlayNoGateway if no gateway answers within noGatewayDelay of minUnansweredProbeCount probes.
	minUnansweredProbeCount = 4
	noGatewayDelay          = 3 * time.Second
	// A probe with a longer body than maxShortProbeLength may be lost because of the MTU.
	maxShortProbeLength = 1000
)

// unansweredProbes describes the short probes since the last answer of any gateway. The host's traffic causes them
// anyway, so it finds this fault without adding load to gateways that have failed.
type unansweredProbes struct {
	firstGateway netip.AddrPort
	count        int
	// faultAt is the time at which the probes amount to a fault, or 0.
	faultAt Time
}

// recordProbe requires probes of two gateways, unless gatewayCount is 1.
func (u *unansweredProbes) recordProbe(now Time, gateway netip.AddrPort, bodyLength, gatewayCount int) {
	if bodyLength > maxShortProbeLength {
		return
	}
	if u.count == 0 {
		u.firstGateway = gateway
	}
	u.count++
	if u.faultAt == 0 && u.count >= minUnansweredProbeCount && (gateway != u.firstGateway || gatewayCount == 1) {
		u.faultAt = now + noGatewayDelay
	}
}
