package raftnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/replication/witness"
)

// replayedCommands has the commands of the two parts of an ArchivedLog.
type replayedCommands struct{ committed, unconfirmed []string }

// archiveRecorder sends the commands of each archived log to replays.
type archiveRecorder struct {
	StateMachine
	replays chan<- replayedCommands
}

type commandRecorder struct {
	StateMachine
	commands []string
}

func (r *commandRecorder) Apply(entries []Entry) {
	for _, entry := range entries {
		if entry.Command != nil {
			r.commands = append(r.commands, string(entry.Command))
		}
	}
}

func (r archiveRecorder) ArchiveLog(log ArchivedLog) error {
	var committed, rest commandRecorder
	err := log.ReplayCommitted(&committed)
	log.ReplayRest(&rest)
	r.replays <- replayedCommands{committed.commands, rest.commands}
	return err
}

func TestRestoreDoesNotConfirmTheEntryOfADeposedLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isBackupOfLaterTerm bool
		expectedUnconfirmed []string
	}{
		"the backup shows a later term": {true, nil},
		"nothing shows a later term":    {false, []string{"uncommitted"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			deposed, prepared := c.nodes[0], c.nodes[1]
			c.write(deposed, 1)
			backup := c.takeBackup(deposed)
			c.stop(c.nodes...)
			currentDisk := deposed.copyDisk()
			deposed.appendCommandOffline(dataDirectory, time.Now())
			deposedDisk := deposed.disk
			deposed.disk = currentDisk
			c.start(c.nodes...)
			c.write(prepared, 1)
			if test.isBackupOfLaterTerm {
				backup = c.takeBackup(prepared)
			}
			c.stop(c.nodes...)
			epoch := c.restore(prepared, backup)
			c.start(c.getOtherNodes(deposed)...)

			replays := make(chan replayedCommands, 1)
			c.options.configure = func(_ *testNode, config *Config) {
				config.StateMachines[tenantShard] = archiveRecorder{config.StateMachines[tenantShard], replays}
			}
			deposed.disk = deposedDisk
			c.start(deposed)
			c.waitForEpoch(epoch, c.nodes...)
			require.Len(t, replays, 1)
			replayed := <-replays
			require.NotContains(t, replayed.committed, "uncommitted")
			// The commit index is saved late, so the first write may be unconfirmed too.
			require.Subset(t, replayed.unconfirmed, test.expectedUnconfirmed)
			require.Equal(t, test.isBackupOfLaterTerm, len(replayed.unconfirmed) == 0)
		})
	}
}

func TestKnownCommitsConfirmTheEndOfALog(t *testing.T) {
	log := storage.Log{Snapshot: &shardv1.Snapshot{Term: 1, Index: 2}, HardState: &raftpb.HardState{Commit: new(uint64(3))}}
	for offset, term := range []uint64{1, 1, 3, 3} {
		log.Entries = append(log.Entries, &raftpb.Entry{Term: &term, Index: new(uint64(3 + offset))})
	}
	for name, test := range map[string]struct {
		known    *witnessv1.ShardProgress
		expected [2]uint64
	}{
		"none":                      {nil, [2]uint64{3, 6}},
		"an entry of the log":       {&witnessv1.ShardProgress{Term: 3, Index: 5}, [2]uint64{5, 6}},
		"a later one of its term":   {&witnessv1.ShardProgress{Term: 3, Index: 9}, [2]uint64{6, 6}},
		"an earlier term":           {&witnessv1.ShardProgress{Term: 1, Index: 6}, [2]uint64{4, 6}},
		"a term that the log skips": {&witnessv1.ShardProgress{Term: 2, Index: 6}, [2]uint64{3, 6}},
		"a later term":              {&witnessv1.ShardProgress{Term: 4, Index: 9}, [2]uint64{3, 3}},
		"an index without a term":   {&witnessv1.ShardProgress{MaxIndex: 9}, [2]uint64{3, 6}},
	} {
		commitIndex, lastIndex := findArchivedIndexes(log, []*witnessv1.ShardProgress{test.known})
		require.Equal(t, test.expected, [2]uint64{commitIndex, lastIndex}, name)
	}
}

func TestKnownCommitsOfARolledBackShardProveNothing(t *testing.T) {
	const epoch = 7
	n := &Node{progress: new(witness.ProgressStore)}
	n.cluster.Store(&shardv1.Cluster{Rollbacks: []*shardv1.Rollback{{Epoch: epoch, ShardIndex: tenantShard}}})
	next := &shardv1.Cluster{ReplacedProgress: witness.AcknowledgedEntry{Epoch: epoch, Term: 3, Index: 5}.NewProgress(tenantShard)}
	require.Empty(t, n.listKnownCommits(tenantShard, epoch, next))
	n.cluster.Store(&shardv1.Cluster{})
	require.EqualValues(t, 3, n.listKnownCommits(tenantShard, epoch, next)[0].GetTerm())
}
