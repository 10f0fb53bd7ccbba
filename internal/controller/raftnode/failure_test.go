package raftnode

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// panickingStateMachine panics before it changes anything, and so needs no rollback.
type panickingStateMachine struct {
	*listStateMachine
	failsEntry    func(index uint64) bool
	failsSnapshot func() bool
}

func (m panickingStateMachine) SetSupervisor(*Supervisor) {}

func (m panickingStateMachine) DescribePanic() (Position, string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.position, "acme"
}

func (m panickingStateMachine) Apply(entries []Entry) {
	for entry := range slices.Chunk(entries, 1) {
		if m.failsEntry(entry[0].Index) {
			panic("injected")
		}
		m.listStateMachine.Apply(entry)
	}
}

func (m panickingStateMachine) Snapshot() SnapshotFunc {
	encode := m.listStateMachine.Snapshot()
	return func(output io.Writer) error {
		if m.failsSnapshot() {
			panic("injected")
		}
		return encode(output)
	}
}

// startPanickingCluster gives the tenant shard of the first node a panickingStateMachine.
func startPanickingCluster(t *testing.T, failingIndex *atomic.Uint64, failsSnapshot *atomic.Bool) *testCluster {
	t.Parallel()
	return startTestCluster(t, clusterOptions{snapshotThreshold: 4096, configure: func(n *testNode, config *Config) {
		if n == n.cluster.nodes[0] {
			config.StateMachines[tenantShard] = panickingStateMachine{
				config.StateMachines[tenantShard].(*listStateMachine), func(index uint64) bool { return index == failingIndex.Load() }, failsSnapshot.Load,
			}
		}
	}})
}

// writeUntilFailures writes through writer until it knows expected as the failures of the first node. Their indexes are
// compared only if they are stops.
func (c *testCluster) writeUntilFailures(writer *testNode, expected ...Failure) {
	c.t.Helper()
	c.waitUntil(func() error {
		c.write(writer, 1)
		failures := writer.getProcess().Status().Members[0].Failures
		for index := range failures {
			if !failures[index].IsStopped {
				failures[index].Index = 0
			}
		}
		if !slices.Equal(failures, expected) {
			return fmt.Errorf("failures %+v: expected %+v", failures, expected)
		}
		return nil
	})
}

func TestStoppedReplicaContinuesFromALaterSnapshotOfTheLeader(t *testing.T) {
	var failingIndex atomic.Uint64
	c := startPanickingCluster(t, &failingIndex, new(atomic.Bool))
	c.waitUntilServing(c.nodes...)
	failing, writer := c.nodes[0], c.nodes[1]
	failingIndex.Store(writer.getProcess().ShardStatus(tenantShard).CommitIndex + 20)
	c.writeUntilFailures(writer, Failure{ShardIndex: tenantShard, Stage: StageApply, Index: failingIndex.Load(), Tenant: "acme", IsStopped: true})
	_, err := failing.getProcess().ReadBarrier(t.Context(), tenantShard)
	require.ErrorIs(t, err, ErrUnavailable)

	c.write(writer, 100)
	c.writeUntilFailures(writer)
	c.verify(c.nodes...)
}

// A leader that gets no rejection sends a snapshot only after maxInflightCount further appends.
func TestStoppedReplicaWithAFullLogLetsRaftRejectAnAppendAfterAGap(t *testing.T) {
	const threshold, lastIndex = 4096, 43
	g := &group{
		engine: &engine{node: &Node{config: Config{SnapshotThreshold: threshold}}},
		stop:   stopState{failure: new(Failure), storedSize: threshold}, lastEntry: entryID{index: lastIndex},
	}
	require.True(t, g.refusesAppend(&raftpb.Message{Type: new(raftpb.MsgApp), Index: new(uint64(lastIndex))}))
	require.False(t, g.refusesAppend(&raftpb.Message{Type: new(raftpb.MsgApp), Index: new(uint64(lastIndex + 1))}))
}

func TestReplicaKeepsServingAfterItsSnapshotPanics(t *testing.T) {
	var failsSnapshot atomic.Bool
	c := startPanickingCluster(t, new(atomic.Uint64), &failsSnapshot)
	c.waitUntilServing(c.nodes...)
	failsSnapshot.Store(true)
	c.write(c.nodes[0], 30)
	c.writeUntilFailures(c.nodes[0], Failure{ShardIndex: tenantShard, Stage: StageSnapshotWrite})
	c.verify(c.nodes...)

	failsSnapshot.Store(false)
	c.crash(c.nodes[0])
	c.start(c.nodes[0])
	c.verify(c.nodes...)
}
