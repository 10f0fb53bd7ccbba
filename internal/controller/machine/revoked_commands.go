package machine

import (
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

// RewriteCommand implements raftnode.CommandRewriter. Before feature.Version4, Apply must ignore whether a command's
// token is revoked, so the leader adds a refusal, which every release applies.
func (s *System) RewriteCommand(encoded []byte) []byte {
	command := new(commandv1.SystemCommand)
	if s.GetFeatureVersion() >= feature.Version4 || command.UnmarshalVT(encoded) != nil || command.Header == nil {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.tokens.Find(command.Header.TokenId).GetRevoked() {
		return nil
	}
	command.Header.Refusal = NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, errTokenRevoked)
	encoded, err := command.MarshalVT()
	mustSucceed(err)
	return encoded
}
