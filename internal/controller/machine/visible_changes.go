package machine

import (
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/token"
)

// ListVisibleChanges is audit.Store.ListSystemChanges.
func (s *System) ListVisibleChanges() (changes []audit.SystemChange) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	addChange := func(kind audit.SystemChangeKind, name string, isVisible bool) {
		if isVisible {
			changes = append(changes, audit.SystemChange{Kind: kind, Name: name})
		}
	}
	// The payload of an epoch fences, revokes and replaces keys without a command.
	isFirstEpoch := s.position.Epoch == 0
	for host := range s.registry.Replica().Hosts() {
		addChange(audit.HostEnrollment, host.Name, true)
		addChange(audit.HostFence, host.Name, isFirstEpoch && host.Fenced)
	}
	_, tokens := s.tokens.Capture()
	for _, listed := range tokens {
		addChange(audit.TokenCreation, listed.GetName(), listed.GetId() != token.InitialID)
		addChange(audit.TokenRevocation, listed.GetName(), isFirstEpoch && listed.GetRevoked())
	}
	// Key IDs count the rotations.
	for keyID := s.registry.Replica().PacketKeys().GetSendingKeyId(); keyID > 1; keyID-- {
		addChange(audit.KeyStep, KeyStepAdd, isFirstEpoch)
		addChange(audit.KeyStep, KeyStepActivate, isFirstEpoch)
	}
	return changes
}
