package shards

import (
	"io"
	"slices"
	"sync/atomic"

	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

// hostReferenceChecker is the system shard's state machine, and the raftnode.ReferenceChecker of backups. A port's host
// is the only reference between shards that must resolve.
type hostReferenceChecker struct {
	*machine.System
	shards *Set
	// count is the number of entries and snapshots that may have deleted a host.
	count atomic.Uint64
}

// Apply implements raftnode.StateMachine.
func (c *hostReferenceChecker) Apply(entries []raftnode.Entry) {
	for entry := range slices.Chunk(entries, 1) {
		hostCount := c.shards.System.CountHosts()
		c.System.Apply(entry)
		if c.shards.System.CountHosts() < hostCount {
			c.count.Add(1)
		}
	}
}

// Restore implements raftnode.StateMachine.
func (c *hostReferenceChecker) Restore(position raftnode.Position, snapshot io.Reader) error {
	defer c.count.Add(1)
	return c.System.Restore(position, snapshot)
}

// CountDeletions implements raftnode.ReferenceChecker.
func (c *hostReferenceChecker) CountDeletions() uint64 { return c.count.Load() }

// HasDanglingReference implements raftnode.ReferenceChecker. A host is empty at its deletion, so a captured port can be on
// it only if that port also left during the capture. One tenant shard at a time is in memory.
func (c *hostReferenceChecker) HasDanglingReference(restoreShard func(int, raftnode.StateMachine) error) (bool, error) {
	system := machine.NewOfflineSystem().System
	if err := restoreShard(model.SystemShard, system); err != nil {
		return false, err
	}
	for _, shard := range c.shards.Tenants[1:] {
		tenants := machine.NewOfflineTenants(shard.Index, len(c.shards.Tenants))
		if err := restoreShard(shard.Index, tenants); err != nil {
			return false, err
		}
		if len(listDeletedHosts(system, tenants)) > 0 {
			return true, nil
		}
	}
	return false, nil
}
