package shards

import (
	"context"

	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
)

// Propose saves one command. Its error has an outcome.
func (s *Set) Propose(ctx context.Context, shardIndex int, command []byte) (raftnode.Result, error) {
	if err := s.checkProgress(shardIndex); err != nil {
		return raftnode.Result{}, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	var result raftnode.Result
	err := s.RunWithQuorum(ctx, shardIndex, func(ctx context.Context) (err error) {
		result, err = s.Node.Propose(ctx, shardIndex, command)
		return err
	})
	if err != nil {
		return result, apierror.ConvertWriteError(apierror.NewProposalError(err))
	}
	return result, nil
}
