package core

import (
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// GetFrontendList returns the frontends that the host has learned, or nil. The caller must not modify them.
func (s *synchronizer) GetFrontendList() *sessionv1.FrontendList { return s.frontends }

// GetPacketKeys returns the keys that also authenticate a frontend's call, or nil. The caller must not modify them.
func (s *synchronizer) GetPacketKeys() *sessionv1.PacketKeys { return s.packetKeys }

// SuspectGateways avoids the gateways with these addresses until they answer a probe, unless they have just answered.
func (s *synchronizer) SuspectGateways(now Time, addresses []string) {
	gateways := &s.selector.gateways
	for index := range gateways.pool {
		listed := &gateways.pool[index]
		if listed.state != gatewayFailed && slices.Contains(addresses, listed.address.String()) {
			listed.suspect(now)
			gateways.restartProbes()
			gateways.selectActiveAndCheck(now)
		}
	}
}
