package raftnode

import shardv1 "fathom.example/fathom/api/fathom/shard/v1"

// PendingEpochLoader is a state machine of shard 0 that is loaded from the data directory of a stopped node.
type PendingEpochLoader interface {
	// LoadPendingEpoch follows the last log entry, if the node has adopted an epoch that its log has not started.
	LoadPendingEpoch(epoch uint64, payloads [][]byte)
}

// loadPendingEpoch completes stateMachine, whose log ends in logEpoch. cluster may be nil.
func loadPendingEpoch(stateMachine StateMachine, logEpoch uint64, cluster *shardv1.Cluster) {
	if loader, ok := stateMachine.(PendingEpochLoader); ok && cluster.GetMembership().GetEpoch() > logEpoch {
		loader.LoadPendingEpoch(cluster.Membership.Epoch, cluster.EpochPayloads.GetPayloads())
	}
}

// GetEpochPayloads returns the node's epoch, which may not have started, and the payloads that start it.
func (n *Node) GetEpochPayloads() (epoch uint64, payloads [][]byte) {
	cluster := n.cluster.Load()
	return cluster.GetMembership().GetEpoch(), cluster.GetEpochPayloads().GetPayloads()
}
