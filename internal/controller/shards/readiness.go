package shards

import (
	"cmp"
	"errors"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/model"
)

// CheckController is the readiness check of /readyz.
func (s *Set) CheckController() error {
	return cmp.Or(s.CheckReadiness(), s.Audit.checkLocalRecords(), s.Node.CheckVoterCounts(), s.Node.CheckCredentialsDirectory())
}

// CheckReadiness returns nil if this controller can save writes to every shard that is placed on it.
func (s *Set) CheckReadiness() error {
	for shardIndex := range s.listPlacedShards() {
		if err := s.CheckQuorumContact(shardIndex); err != nil {
			return err
		}
	}
	if !s.System.HasPacketKey() {
		return errors.New("the cluster has no packet key yet")
	}
	_, err := s.GetFeatureVersion()
	return cmp.Or(err, s.checkPolicyMerged(model.SystemShard))
}

// CheckAllServing returns an error unless every local replica is serving.
func (s *Set) CheckAllServing() error {
	for shardIndex := range s.listPlacedShards() {
		if err := s.CheckServing(shardIndex); err != nil {
			return err
		}
	}
	return nil
}

// checkPolicyMerged returns an error while the certificate policy may lack a revocation that the epoch has imported.
// No subscriber gets the packet keys until then, because it could pass them on to a revoked process.
func (s *Set) checkPolicyMerged(shardIndex int) error {
	if shardIndex != model.SystemShard || s.mergedPolicyEpoch.Load() == s.Node.ShardStatus(shardIndex).Applied.Epoch {
		return nil
	}
	return apierror.New(connect.CodeUnavailable,
		"%s is adding the revocations of a discarded history to the certificate policy", s.ControllerName)
}

// MarkPolicyMerged records that the certificate policy has every revocation that epoch has imported.
func (s *Set) MarkPolicyMerged(epoch uint64) { s.mergedPolicyEpoch.Store(epoch) }
