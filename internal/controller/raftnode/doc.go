// Package raftnode runs a fixed number of Raft groups, called shards, on one
// node. Commands, results and snapshots are opaque to it.
//
// Each shard has replicas on a subset of the members. Shard 0 holds that placement,
// and every member follows it. Its leader runs the balancer. A node's shards share
// one connection to each peer and one group commit to Pebble. Any replica accepts
// any call: a follower forwards a proposal to the leader and takes the result from
// its own state machine.
//
// After every start a replica neither votes nor serves until its peers have
// shown that its disk holds everything it may have acknowledged. See rejoin.go
// and the model in spec/.
package raftnode
