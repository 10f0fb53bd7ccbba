package core

import (
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
)

// checkFencing returns the refusal of a host that is fenced, deleted or discarded, or nil. sliceEpoch is as for
// model.State.IsHostRetired.
func (t *sessionTable) checkFencing(hostID, sliceEpoch uint64) *sessionv1.Refusal {
	state := t.frontend.state
	if !state.IsHostRetired(hostID, sliceEpoch) {
		return nil
	}
	host, _ := state.Registry.Host(hostID)
	refusal := newRefusal(sessionv1.Refusal_REASON_FENCED, "host %d is fenced or deleted", hostID)
	refusal.Epoch, refusal.Indexes = state.Positions.Epoch, slices.Clone(state.Positions.Indexes)
	refusal.AwaitsConfirmation = host.IsFenceUnconfirmed
	return refusal
}

// getSliceEpoch takes the positions of a Hello.
func getSliceEpoch(positions model.Positions) uint64 {
	if len(positions.Indexes) == 0 {
		return model.UnknownEpoch
	}
	return positions.Epoch
}

// getEnrollmentEpoch returns the sliceEpoch for checkFencing. This replica has had the host of a session that has caught
// up, so only a later epoch can lack it, and 0 precedes all of those.
func (s *Session) getEnrollmentEpoch() uint64 {
	if s.phase == phaseCatchingUp {
		return getSliceEpoch(s.helloPositions)
	}
	return 0
}

// HandleFenceConfirmation passes a host's answer to a Refusal with awaits_confirmation to the next PublishSettlement.
// The frontend keeps no record of it, because the host repeats it until this replica shows the fence as confirmed.
func (l *Loop) HandleFenceConfirmation(hostID uint64, confirmation *sessionv1.FenceConfirmation) {
	state := l.frontend.state
	if host, _ := state.Registry.Host(hostID); host.IsFenceUnconfirmed && confirmation.Epoch == state.Positions.Epoch {
		l.fenceConfirmations = append(l.fenceConfirmations, &queryv1.FenceConfirmation{HostId: hostID, Epoch: confirmation.Epoch})
	}
}
