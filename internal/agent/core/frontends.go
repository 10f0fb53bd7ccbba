package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// GetFrontendList returns the frontends that the host has learned, or nil. The caller must not modify them.
func (s *synchronizer) GetFrontendList() *sessionv1.FrontendList { return s.frontends }

// ScheduleGatewayCheck has the gateways in use probed no later than dueAt.
func (s *synchronizer) ScheduleGatewayCheck(dueAt Time) {
	s.selector.gateways.checkAt = getEarlier(s.selector.gateways.checkAt, dueAt)
}
