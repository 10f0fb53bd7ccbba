package raftnode

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

// deletingStateMachine takes each command of the system shard for a deletion.
type deletingStateMachine struct {
	*listStateMachine
	hasDanglingReference func() bool
}

func (m deletingStateMachine) CountDeletions() uint64 { return uint64(len(m.getValues())) }

func (m deletingStateMachine) HasDanglingReference(func(int, StateMachine) error) (bool, error) {
	return m.hasDanglingReference(), nil
}

// Each capture overlaps a deletion, but only the first has a dangling reference.
func TestBackupCapturesShardsAgainOnlyAfterADanglingReference(t *testing.T) {
	for name, memberCount := range map[string]int{"local shard": 3, "remote shard": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var checkCount atomic.Int64
			var isStarted atomic.Bool // Nodes capture their empty states.
			c := startPlacedCluster(t, clusterOptions{memberCount: memberCount, configure: func(n *testNode, config *Config) {
				system := config.StateMachines[systemShard].(*listStateMachine)
				config.StateMachines[systemShard] = deletingStateMachine{system, func() bool { return checkCount.Add(1) == 1 }}
				config.StateMachines[tenantShard] = hookedStateMachine{config.StateMachines[tenantShard], func() {
					for isDue := isStarted.Load(); isDue && t.Context().Err() == nil; {
						isDue = n.cluster.ledger.propose(t.Context(), n.getProcess(), systemShard) != nil
					}
				}}
			}})
			isStarted.Store(true)
			c.waitUntil(func() error { return c.nodes[0].getProcess().Backup(t.Context(), new(bytes.Buffer)) })
			isStarted.Store(false)
			require.EqualValues(t, 2, checkCount.Load())
		})
	}
}

func TestInterruptedRestoreIsCompleteOrCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1, electionTimeout: fastElectionTimeout})
	n := c.nodes[0]
	c.write(n, 3)
	backup := c.takeBackup(n).Bytes()
	c.stop(n)

	n.wipeDisk()
	var mutex sync.Mutex
	var interruptedDisks []*vfs.MemFS
	config := n.newRestoreConfig()
	config.FS = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpRename {
			mutex.Lock()
			defer mutex.Unlock()
			interruptedDisks = append(interruptedDisks, n.copyDisk())
		}
		return nil
	}))
	_, err := Restore(config, bytes.NewReader(backup))
	require.NoError(t, err)
	require.NotEmpty(t, interruptedDisks)
	for _, n.disk = range interruptedDisks {
		if _, err := Restore(n.newRestoreConfig(), bytes.NewReader(backup)); err != nil {
			require.ErrorContains(t, err, "is not empty")
		}
		c.start(n)
		c.verify(n)
		c.stop(n)
	}
}

// unwritableStateMachine fails to encode its snapshots while isFailing returns true.
type unwritableStateMachine struct {
	StateMachine
	isFailing func() bool
}

func (m unwritableStateMachine) Snapshot() SnapshotFunc {
	if m.isFailing() {
		return func(io.Writer) error { return syscall.ENOSPC }
	}
	return m.StateMachine.Snapshot()
}

func TestBackupUsesAnotherReplicaIfOneCannotStageItsShard(t *testing.T) {
	t.Parallel()
	var isDiskFull atomic.Bool
	c := startPlacedCluster(t, clusterOptions{memberCount: 6, configure: func(n *testNode, config *Config) {
		config.StateMachines[tenantShard] = unwritableStateMachine{config.StateMachines[tenantShard], func() bool {
			return isDiskFull.Load() && n.getProcess().ShardStatus(tenantShard).IsLeader
		}}
	}})
	isDiskFull.Store(true)
	defer isDiskFull.Store(false)
	c.takeBackup(c.nodes[0])
}
