package machine

import (
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
)

// epochPreview is the token table that an epoch would have if it started after position.
type epochPreview struct {
	epoch    uint64
	position raftnode.Position
	tokens   *token.Table
	// isRecovery is set if the epoch may start from another survivor's log instead.
	isRecovery bool
}

// PreviewEpoch makes Read show the tokens that payloads revoke and add, until the position changes. It has no
// effect once epoch has started. The operator needs a valid token to see what a restored cluster is waiting for.
func (s *System) PreviewEpoch(epoch uint64, payloads [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch <= s.position.Epoch || s.preview.epoch == epoch && s.preview.position == s.position {
		return
	}
	s.preview = epochPreview{epoch: epoch, position: s.position, tokens: s.tokens}
	for _, payload := range payloads {
		revocations := decodeRevocations(payload)
		s.preview.tokens = revokeTokens(s.preview.tokens, revocations)
		s.preview.isRecovery = s.preview.isRecovery || revocations.RecoveryUnixMs > s.ledger.RecoveryUnixMs
	}
}

// GetTokenEpoch returns the latest epoch of whose initial revocations Read shows all.
func (s *System) GetTokenEpoch() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isPreviewCurrent() && !s.preview.isRecovery {
		return s.preview.epoch
	}
	return s.position.Epoch
}

// isPreviewCurrent requires the mutex.
func (s *System) isPreviewCurrent() bool {
	return s.preview.epoch > s.position.Epoch && s.preview.position == s.position
}

// getVisibleTokens requires the mutex.
func (s *System) getVisibleTokens() *token.Table {
	if s.isPreviewCurrent() {
		return s.preview.tokens
	}
	return s.tokens
}
