package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
)

// ApplyFence takes a refusal with REASON_FENCED. It removes every port and starts to save the empty slice. The caller
// must end the current session. It returns false, with no effect, if the refusal is from an epoch that the host has left.
func (s *synchronizer) ApplyFence(now Time, refusal *sessionv1.Refusal, output Output) bool {
	if len(refusal.Indexes) > 0 && refusal.Epoch < s.epoch {
		return false
	}
	// A frontend that has not reached the fence must not send the slice again.
	own := model.Positions{Epoch: s.epoch, Indexes: s.indexes}
	advanced := own.Advance(model.Positions{Epoch: refusal.Epoch, Indexes: refusal.Indexes})
	s.epoch, s.indexes = advanced.Epoch, advanced.Indexes
	s.removeObsoleteState(now, &sessionv1.Update{Replace: true}, &decodedUpdate{}, output)
	s.reviewProvisionalPorts(now, nil, true, output)
	s.ticks = tickState{}
	s.isSessionFenced = true
	// A repeated refusal starts no save, which would keep a host with a slow disk from ever confirming.
	if s.fenceChange == 0 || s.epoch != own.Epoch {
		s.recordChange()
		s.hasUnsavedSlice = true
		s.fenceChange = s.changes.applied
	}
	return true
}

// GetFenceConfirmation returns the answer to refusal, or nil if it asks for none or the empty slice is not durable yet.
// Waits stop counting a host that has confirmed, so a restart must not bring its ports back.
func (s *synchronizer) GetFenceConfirmation(refusal *sessionv1.Refusal) *sessionv1.FenceConfirmation {
	isSaved := s.fenceChange != 0 && s.changes.durable >= s.fenceChange
	if !refusal.AwaitsConfirmation || !isSaved || s.epoch != refusal.Epoch {
		return nil
	}
	return &sessionv1.FenceConfirmation{Epoch: refusal.Epoch}
}
