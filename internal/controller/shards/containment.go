package shards

import (
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/replication/feed"
)

// ReadContained calls read with the state of a tenant shard. If that panics, it lists a failure and returns
// machine.ErrInternal. tenant may be empty.
func (s *Set) ReadContained(shardIndex int, tenant string, read func(machine.TenantState) error) (err error) {
	isComplete := s.Node.GetSupervisor(shardIndex).Run(raftnode.StageRead, tenant, func() {
		s.Tenants[shardIndex].Read(func(state machine.TenantState) { err = read(state) })
	})
	if !isComplete {
		return machine.ErrInternal
	}
	return err
}

// captureContained turns a panic in capture, or in the encoding of its result, into an error for the subscriber.
func (s *Set) captureContained(shardIndex int, capture func(int) (feed.ShardSnapshot, error)) (captured feed.ShardSnapshot, err error) {
	supervisor := s.Node.GetSupervisor(shardIndex)
	if !supervisor.Run(raftnode.StageFeed, "", func() { captured, err = capture(shardIndex) }) {
		return captured, machine.ErrInternal
	}
	encode := captured.Encode
	captured.Encode = func(emit func([]byte) error) (err error) {
		if !supervisor.Run(raftnode.StageFeed, "", func() {
			containment.InjectPanic(containment.SiteFeedSnapshot, uint64(shardIndex))
			err = encode(emit)
		}) {
			return machine.ErrInternal
		}
		return err
	}
	return captured, err
}
