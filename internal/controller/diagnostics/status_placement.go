package diagnostics

import (
	"cmp"
	"context"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
)

// countTimeout bounds the wait for the counts of remote shards, so that the status is prompt during a failure.
const countTimeout = 300 * time.Millisecond

func describeControllers(status raftnode.Status, addProblem func(string, ...any)) (controllers []*fathomv1.Controller) {
	for _, member := range status.Members {
		metadata := shards.DecodeMetadata(member.Member)
		described := &fathomv1.Controller{
			Name:        member.Name,
			Release:     metadata.GetBuild().Release,
			Zone:        member.Zone,
			ApiAddress:  metadata.APIAddress,
			PeerAddress: member.PeerAddress,
			FeedAddress: metadata.FeedAddress,
			Reachable:   member.IsReachable,
			Learner:     member.IsLearner,
			Leaving:     member.IsLeaving,
			Impaired:    member.IsImpaired,
		}
		for shardIndex, placement := range status.Placements {
			if slices.Contains(placement.Voters, member.Name) {
				described.ReplicaCount++
			}
			if status.Shards[shardIndex].LeaderName == member.Name {
				described.LeaderCount++
			}
		}
		if !member.IsReachable {
			addProblem("controller %s is unreachable", member.Name)
		} else if member.IsDiskStalled {
			addProblem("the disk of controller %s has stalled", member.Name)
		} else if member.HasUnwritableCredentials {
			addProblem("controller %s cannot record acknowledged writes in its credentials directory", member.Name)
		} else if member.IsLoading && status.WaitReason == "" && len(member.Failures) == 0 {
			addProblem("controller %s is copying data from the others", member.Name)
		}
		controllers = append(controllers, described)
	}
	addShardFailureProblems(status, addProblem)
	return controllers
}

func (s *Service) describeShards(
	ctx context.Context, status raftnode.Status, addProblem func(string, ...any),
) (shards []*fathomv1.ShardStatus) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	// A shard that does not answer is listed without counts.
	answers, _ := s.shards.Queries.QueryAllShards(ctx, new(commandv1.ShardQuery))
	var staleShards []int
	for shardIndex, shard := range status.Shards {
		placement := status.Placements[shardIndex]
		described := &fathomv1.ShardStatus{
			Index:       uint32(shardIndex),
			Leader:      shard.LeaderName,
			Term:        shard.Term,
			CommitIndex: shard.CommitIndex,
			Replicas:    placement.Voters,
			MoveSource:  placement.Source,
			MoveTarget:  placement.Target,
			MoveStep:    placement.MoveStep,
			TenantCount: answers[shardIndex].GetTenantCount(),
			PortCount:   answers[shardIndex].GetPortCount(),
			Serving:     shard.LeaderName != "",
		}
		if shard.Placement == raftnode.Placed {
			described.AppliedIndex = shard.Applied.Index
			described.WaitReason = shard.WaitReason
			described.StalenessMs = uint64(s.shards.GetStaleness(shardIndex).Milliseconds())
			described.Serving = s.shards.CheckQuorumContact(shardIndex) == nil
		}
		if !described.Serving && !shard.IsStopped {
			described.WaitReason = cmp.Or(described.WaitReason,
				"no contact with a quorum; only diagnostics are answered")
			staleShards = append(staleShards, shardIndex)
		}
		if differing := s.shards.ListDifferingControllers(shardIndex); len(differing) > 0 {
			addProblem("the state of shard %d differs between %s and %v", shardIndex, s.shards.ControllerName, differing)
		}
		shards = append(shards, described)
	}
	if len(staleShards) > 0 {
		addProblem("controller %s has no contact with a quorum of shards %v", s.shards.ControllerName, staleShards)
	}
	return shards
}
