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
	// ListRunning, if not nil, returns those of them that it hears now.
	ListRunning func() []*shardv1.Server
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
	merged := addServers(recorded, slices.DeleteFunc(config.ListObserved(), config.IsRetired))
	var running []*shardv1.Server
	if config.ListRunning != nil {
		running = config.ListRunning()
	}
	for _, current := range running {
		// A process that runs now is the latest, whatever its clock says.
		if index, found := findServer(merged, current); found && merged[index].ProcessId != current.ProcessId {
			merged[index] = merged[index].CloneVT()
			supersedeProcess(merged[index], current.ProcessId)
		}
	}
	return slices.DeleteFunc(merged, config.IsRetired)
}

// supersedeProcess makes the running process with processID later than the one that server records.
func supersedeProcess(server *shardv1.Server, processID int64) {
	server.ProcessId = processID
	server.IsStopped = false
	server.StartTimeUs++
}

func findServer(sorted []*shardv1.Server, target *shardv1.Server) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, target, func(a, b *shardv1.Server) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role))
	})
}

// addServers returns a sorted union, and modifies neither recorded, which is sorted, nor added.
func addServers(recorded, added []*shardv1.Server) []*shardv1.Server {
	merged := slices.Clone(recorded)
	for _, observed := range added {
		index, found := findServer(merged, observed)
		if !found {
			merged = slices.Insert(merged, index, observed.CloneVT())
			continue
		}
		known := merged[index].CloneVT()
		policyVersion := max(observed.PolicyVersion, known.PolicyVersion)
		switch {
		case observed.StartTimeUs > known.StartTimeUs:
			known = observed.CloneVT()
		case observed.StartTimeUs == 0 && known.IsStopped:
			// A process without a start time may be later than the one that has stopped.
			supersedeProcess(known, 0)
		case observed.StartTimeUs == known.StartTimeUs || observed.ProcessId != 0 && observed.ProcessId == known.ProcessId:
			known.IsStopped = known.IsStopped || observed.IsStopped
		}
		known.PolicyVersion = policyVersion
		merged[index] = known
	}
	return merged
}
