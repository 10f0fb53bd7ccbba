package shards

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

const stateReportInterval = 10 * time.Second

// comparedReplica is a state machine that compares its state hash with those of other controllers.
type comparedReplica interface {
	NewStateReport(controller string) *commandv1.StateReport
	ListDifferingControllers() []string
}

// stateComparer finds the replicas whose state differs from the local one.
type stateComparer struct{ shards *Set }

// RunStateComparison publishes the state hash of each replica until ctx ends. It returns an
// error if a majority of a shard's replicas differ from this one, which must then not serve.
func RunStateComparison(ctx context.Context, set *Set) error {
	return stateComparer{set}.compareStates(ctx, stateReportInterval)
}

func (s *Set) getComparedReplica(shardIndex int) comparedReplica {
	if shardIndex == model.SystemShard {
		return s.System
	}
	return s.Tenants[shardIndex]
}

// ListDifferingControllers returns the current members whose replica of a shard differs from this controller's.
func (s *Set) ListDifferingControllers(shardIndex int) []string {
	return slices.DeleteFunc(s.getComparedReplica(shardIndex).ListDifferingControllers(), func(name string) bool {
		return !slices.ContainsFunc(s.Node.Members(), func(member raftnode.Member) bool { return member.Name == name })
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

func (c stateComparer) compareStates(ctx context.Context, reportInterval time.Duration) error {
	c.reportStart(ctx)
	for {
		if err := notify.Sleep(ctx, reportInterval); err != nil {
			return err
		}
		for shardIndex := range c.shards.Tenants {
			differing := c.shards.ListDifferingControllers(shardIndex)
			if len(differing) > 0 && isMajorityOfReplicas(differing, c.shards.Node.Status(), shardIndex) {
				return fmt.Errorf("the state of shard %d differs from that of %v; "+
					"move the data directory aside and restart, so that the state is copied from them", shardIndex,
					differing)
			}
			if len(differing) > 0 {
				slog.Error("replicas have different states", "shard", shardIndex, "controllers", differing)
			}
			c.proposeStateReport(shardIndex)
		}
	}
}

// reportStart puts a command into shard 0 as soon as it serves. Members that lack a written shard have no other evidence
// that the cluster has served since a restore was prepared.
func (c stateComparer) reportStart(ctx context.Context) {
	for c.shards.CheckQuorumContact(model.SystemShard) != nil {
		if notify.Sleep(ctx, QuorumCheckInterval) != nil {
			return
		}
	}
	if len(c.shards.Node.Members()) > raftnode.DefaultReplicaCount {
		c.proposeStateReport(model.SystemShard)
	}
}

func (c stateComparer) proposeStateReport(shardIndex int) {
	version, err := c.shards.GetFeatureVersion()
	if err != nil || c.shards.CheckQuorumContact(shardIndex) != nil {
		return
	}
	report := c.shards.getComparedReplica(shardIndex).NewStateReport(c.shards.ControllerName)
	var command apicall.GeneratedMessage = &commandv1.TenantCommand{FeatureVersion: uint32(version), StateReport: report}
	if shardIndex == model.SystemShard {
		command = &commandv1.SystemCommand{FeatureVersion: uint32(version), StateReport: report}
	}
	// The next report replaces one that is lost.
	c.shards.Node.ProposeAsync(shardIndex, apicall.MustMarshal(command), func(raftnode.Result, error) {})
}
