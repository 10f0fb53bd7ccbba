package shards

import (
	"context"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// Propose saves one command. Its error has an outcome.
func (s *Set) Propose(ctx context.Context, shardIndex int, command []byte) (raftnode.Result, error) {
	if err := s.CheckQuorumContact(shardIndex); err != nil {
		return raftnode.Result{}, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	result, err := s.Node.Propose(ctx, shardIndex, command)
	if err != nil {
		return result, apierror.ConvertWriteError(apierror.NewProposalError(err))
	}
	return result, nil
}

// GetFeatureVersion returns the version that new log entries get.
func (s *Set) GetFeatureVersion() (feature.Version, error) {
	if s.System.GetFeatureVersion() == feature.Latest {
		return feature.Latest, nil
	}
	if !s.System.HasPacketKey() {
		return 0, apierror.New(connect.CodeUnavailable, "the system shard is not initialized yet")
	}
	// A replica that is still replaying its log may not have reached the entry that raised the version.
	if err := s.CheckServing(model.SystemShard); err != nil {
		return 0, err
	}
	// The version must be read after those checks, because entries are applied concurrently.
	return s.System.GetFeatureVersion(), nil
}
