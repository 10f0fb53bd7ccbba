package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

const stateReportInterval = 10 * time.Second

// comparedReplica is a state machine that compares its state hash with those of other controllers.
type comparedReplica interface {
	NewStateReport(controller string) *commandv1.StateReport
	ListDifferingControllers() []string
}

func (s *Shards) getComparedReplica(shardIndex int) comparedReplica {
	if shardIndex == model.SystemShard {
		return s.system
	}
	return s.tenantShards[shardIndex]
}

// listDifferingControllers returns the current members whose replica of a shard differs from this controller's.
func (s *Shards) listDifferingControllers(shardIndex int) []string {
	return slices.DeleteFunc(s.getComparedReplica(shardIndex).ListDifferingControllers(), func(name string) bool {
		return !slices.ContainsFunc(s.node.Members(), func(member raftnode.Member) bool { return member.Name == name })
	})
}

// isMajorityOfReplicas reports whether names hold most replicas of a shard. Every member has one of the system shard.
func isMajorityOfReplicas(names []string, status raftnode.Status, shardIndex int) bool {
	if shardIndex == model.SystemShard {
		return 2*len(names) > len(status.Members)
	}
	voters := status.Placements[shardIndex].Voters
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(voters, name) })
	return 2*len(names) > len(voters)
}

// compareStates publishes the state hash of each replica until ctx ends. It returns an
// error if a majority of a shard's replicas differ from this one, which must then not serve.
func (s *Shards) compareStates(ctx context.Context, reportInterval time.Duration) error {
	s.reportStart(ctx)
	for {
		if err := notify.Sleep(ctx, reportInterval); err != nil {
			return err
		}
		for shardIndex := range s.tenantShards {
			differing := s.listDifferingControllers(shardIndex)
			if len(differing) > 0 && isMajorityOfReplicas(differing, s.node.Status(), shardIndex) {
				return fmt.Errorf("the state of shard %d differs from that of %v; "+
					"move the data directory aside and restart, so that the state is copied from them", shardIndex,
					differing)
			}
			if len(differing) > 0 {
				slog.Error("replicas have different states", "shard", shardIndex, "controllers", differing)
			}
			s.proposeStateReport(shardIndex)
		}
	}
}

// reportStart puts a command into shard 0 as soon as it serves. Members that lack a written shard have no other evidence
// that the cluster has served since a restore was prepared.
func (s *Shards) reportStart(ctx context.Context) {
	for s.checkQuorumContact(model.SystemShard) != nil {
		if notify.Sleep(ctx, quorumCheckInterval) != nil {
			return
		}
	}
	if len(s.node.Members()) > raftnode.DefaultReplicaCount {
		s.proposeStateReport(model.SystemShard)
	}
}

func (s *Shards) proposeStateReport(shardIndex int) {
	version, err := s.getFeatureVersion()
	if err != nil || s.checkQuorumContact(shardIndex) != nil {
		return
	}
	report := s.getComparedReplica(shardIndex).NewStateReport(s.controllerName)
	var command generatedMessage = &commandv1.TenantCommand{FeatureVersion: uint32(version), StateReport: report}
	if shardIndex == model.SystemShard {
		command = &commandv1.SystemCommand{FeatureVersion: uint32(version), StateReport: report}
	}
	// The next report replaces one that is lost.
	s.node.ProposeAsync(shardIndex, mustMarshal(command), func(raftnode.Result, error) {})
}
