package server

import (
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model/feature"
)

// revokedWriteRefuser is the state machine of a tenant shard. Before feature.Version4, a revocation's barrier misses the
// writes of an earlier release, and those that have lost their placeholder host. The shard's leader checks them instead.
type revokedWriteRefuser struct {
	*machine.Tenants
	shards *Shards
}

// RewriteCommand implements raftnode.CommandRewriter.
func (r revokedWriteRefuser) RewriteCommand(encoded []byte) []byte {
	command := new(commandv1.TenantCommand)
	if r.shards.system.GetFeatureVersion() >= feature.Version4 || command.UnmarshalVT(encoded) != nil {
		return nil
	}
	// With the lease, the barrier of each revocation that the token table lacks follows this command in the log.
	hasLease := r.shards.hasTokenLease()
	isChanged := false
	r.shards.system.Read(func(state machine.SystemState) {
		for _, write := range command.Writes {
			switch {
			case state.Tokens.Find(write.GetHeader().GetTokenId()).GetRevoked():
				write.Header.Refusal = newRefusal(errInvalidToken)
			case !hasLease && len(write.HostIds) == 0:
				write.HostIds, write.RegistryIndex = placeholderHostIDs, state.Position.Index
			default:
				continue
			}
			isChanged = true
		}
	})
	if !isChanged {
		return nil
	}
	return mustMarshal(command)
}
