package raftnode

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// hookedStateMachine calls afterCapture whenever it has captured a state.
type hookedStateMachine struct {
	StateMachine
	afterCapture func()
}

func (m hookedStateMachine) Snapshot() SnapshotFunc {
	defer m.afterCapture()
	return m.StateMachine.Snapshot()
}

// Each command of the system shard stands for a deletion.
func TestBackupCapturesShardsAgainAfterADeletion(t *testing.T) {
	for name, memberCount := range map[string]int{"local shard": 3, "remote shard": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var captureCount atomic.Int64
			captureCount.Store(1) // Nodes capture their empty states.
			c := startPlacedCluster(t, clusterOptions{memberCount: memberCount, configure: func(n *testNode, config *Config) {
				system := config.StateMachines[systemShard].(*listStateMachine)
				config.CountDeletions = func() uint64 { return uint64(len(system.getValues())) }
				config.StateMachines[tenantShard] = hookedStateMachine{config.StateMachines[tenantShard], func() {
					for isDue := captureCount.Add(1) == 1; isDue && t.Context().Err() == nil; {
						isDue = n.cluster.ledger.propose(t.Context(), n.getProcess(), systemShard) != nil
					}
				}}
			}})
			first := c.nodes[0]
			captureCount.Store(0)
			c.waitUntil(func() error { return first.getProcess().Backup(t.Context(), new(bytes.Buffer)) })
			require.GreaterOrEqual(t, captureCount.Load(), int64(2))
		})
	}
}
