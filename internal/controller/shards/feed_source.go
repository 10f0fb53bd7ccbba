package shards

import (
	"cmp"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/feed"
)

// feedSource gives a feed the local replicas.
type feedSource struct{ shards *Set }

// NewSourceConfig connects a feed source to set, which need not be open yet.
func NewSourceConfig(set *Set) feed.SourceConfig {
	source := feedSource{set}
	return feed.SourceConfig{
		CaptureShard: func(shardIndex int) (feed.ShardSnapshot, error) {
			return set.captureContained(shardIndex, source.captureShard)
		},
		GetStaleness: set.GetStaleness,
		CheckServing: source.checkServing,
		ReadBarrier:  set.WaitForShard,
		IsMainLeader: source.isMainLeader,
		WaitForRound: func() { set.Node.WaitForRound() },
	}
}

// captureShard returns the state that frontends and gateways load.
func (f feedSource) captureShard(shardIndex int) (feed.ShardSnapshot, error) {
	if shardIndex == model.SystemShard {
		snapshot := f.shards.System.CaptureReplica()
		// See policyPublisher.
		_ = f.shards.trust.UpdatePolicy(f.shards.System.GetCertificatePolicy())
		return snapshot, nil
	}
	return f.shards.Tenants[shardIndex].CaptureReplica(f.shards.System.GetFeatureVersion()), nil
}

// isMainLeader reports whether this controller leads more than three quarters of the shards. Spread leaders have fewer.
func (f feedSource) isMainLeader() bool {
	ledCount := 0
	for shardIndex := range f.shards.Tenants {
		if f.shards.Node.ShardStatus(shardIndex).IsLeader {
			ledCount++
		}
	}
	return 4*ledCount > 3*len(f.shards.Tenants)
}

// checkServing also withdraws a leaving replica, so that its subscribers go elsewhere before its log ends.
func (f feedSource) checkServing(shardIndex int) error {
	if status := f.shards.Node.ShardStatus(shardIndex); status.Placement == raftnode.Leaving && !status.IsLeader {
		return apierror.New(connect.CodeUnavailable, "shard %d is moving from %s", shardIndex, f.shards.ControllerName)
	}
	return cmp.Or(f.shards.CheckServing(shardIndex), f.shards.checkPolicyMerged(shardIndex))
}
