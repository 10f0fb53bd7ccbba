package raftnode

import (
	"io"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// maxCaptureAttempts bounds the attempts of a backup that end with errDanglingReference.
const maxCaptureAttempts = 10

var errDanglingReference = newUnavailableError(
	"in each of %d attempts, a captured shard referred to something that was deleted during the capture", maxCaptureAttempts)

// ReferenceChecker is optional for the system shard's state machine, if other shards refer to what it can delete.
// A backup captures the shards at slightly different times, so one can still have a reference whose target is gone.
type ReferenceChecker interface {
	// CountDeletions increases when the state machine applies something that may be such a deletion.
	CountDeletions() uint64
	// HasDanglingReference examines the states of a backup whose capture has overlapped a deletion.
	// restoreShard loads one of them into an empty state machine.
	HasDanglingReference(restoreShard func(shardIndex int, into StateMachine) error) (bool, error)
}

// countDeletions returns 0 if the system shard has no ReferenceChecker.
func (n *Node) countDeletions() uint64 {
	if checker, isChecker := n.config.StateMachines[systemShard].(ReferenceChecker); isChecker {
		return checker.CountDeletions()
	}
	return 0
}

// checkReferences takes the staged snapshots by shard index. It is called only after countDeletions has changed.
func (e *engine) checkReferences(snapshots []*shardv1.Snapshot) error {
	checker := e.node.config.StateMachines[systemShard].(ReferenceChecker)
	isDangling, err := checker.HasDanglingReference(func(shardIndex int, into StateMachine) error {
		snapshot := snapshots[shardIndex]
		return e.store.ReadSnapshot(snapshot.File, func(input io.Reader) error {
			return into.Restore(Position{Epoch: snapshot.State.Epoch, Index: snapshot.Index}, input)
		})
	})
	if isDangling {
		return errDanglingReference
	}
	return err
}
