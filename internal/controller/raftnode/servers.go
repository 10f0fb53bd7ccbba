package raftnode

import (
	"cmp"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// ServerConfig lets the membership record the frontends and gateways, so that they stay known while they are down.
type ServerConfig struct {
	// ListObserved returns the servers that have had a link to this node since its start.
	ListObserved func() []*shardv1.Server
	// IsRetired reports whether a server can never connect again.
	IsRetired func(*shardv1.Server) bool
}

// ListServers returns the frontends and gateways that have connected to the cluster and are not retired, sorted by name.
func (n *Node) ListServers() []*shardv1.Server {
	return n.mergeServers(n.cluster.Load().Membership.Servers)
}

// mergeServers returns recorded with what this node has observed.
func (n *Node) mergeServers(recorded []*shardv1.Server) []*shardv1.Server {
	config := n.config.Servers
	if config == nil {
		return recorded
	}
	if e := n.engine.Load(); e != nil {
		recorded = addServers(recorded, e.manifest.InheritedServers)
	}
	observed := slices.DeleteFunc(config.ListObserved(), config.IsRetired)
	return slices.DeleteFunc(addServers(recorded, observed), config.IsRetired)
}

// addServers returns a sorted union, and modifies neither recorded, which is sorted, nor added.
func addServers(recorded, added []*shardv1.Server) []*shardv1.Server {
	merged := slices.Clone(recorded)
	for _, observed := range added {
		observed = observed.CloneVT()
		index, found := slices.BinarySearchFunc(merged, observed, func(a, b *shardv1.Server) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role))
		})
		if !found {
			merged = slices.Insert(merged, index, observed)
			continue
		}
		observed.PolicyVersion = max(observed.PolicyVersion, merged[index].PolicyVersion)
		observed.ExpireTime = max(observed.ExpireTime, merged[index].ExpireTime)
		if known := merged[index]; known.StartTimeUs > observed.StartTimeUs ||
			known.StartTimeUs == observed.StartTimeUs && known.IsStopped {
			// A process without a start time may be later than the one that has stopped.
			observed.IsStopped = known.IsStopped && observed.StartTimeUs != 0
			observed.StartTimeUs = known.StartTimeUs
			if known.IsStopped && !observed.IsStopped {
				observed.StartTimeUs++
			}
		}
		merged[index] = observed
	}
	return merged
}
