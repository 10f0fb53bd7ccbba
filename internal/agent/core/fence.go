package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
)

// ApplyFence takes a refusal with REASON_FENCED. No wait counts such a host any more, so it removes every port and saves
// the empty slice. The caller must end the current session. It returns false, with no effect, if the refusal is from an
// epoch that the host has left.
func (s *synchronizer) ApplyFence(now Time, refusal *sessionv1.Refusal, output Output) bool {
	if len(refusal.Indexes) > 0 && refusal.Epoch < s.epoch {
		return false
	}
	// A frontend that has not reached the fence must not send the slice again.
	own := model.Positions{Epoch: s.epoch, Indexes: s.indexes}
	advanced := own.Advance(model.Positions{Epoch: refusal.Epoch, Indexes: refusal.Indexes})
	s.epoch, s.indexes = advanced.Epoch, advanced.Indexes
	s.removeObsoleteState(now, &sessionv1.Update{Replace: true}, &decodedUpdate{}, output)
	s.ticks = tickState{}
	s.isSessionFenced = true
	s.hasUnsavedSlice = true
	return true
}
