package raftnode

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// retractingArchiver stores the index up to which it has archived.
type retractingArchiver struct {
	StateMachine
	index *atomic.Uint64
}

func (a retractingArchiver) ArchiveLog(last Position, _ func(StateMachine) error) error {
	a.index.Store(last.Index)
	return nil
}

func (a retractingArchiver) TrackUnconfirmed(committed Position, archive func() error) (func() error, error) {
	return func() error { return a.ArchiveLog(committed, nil) }, archive()
}

func TestArchivedEntriesAreRetractedOnceAMemberShowsALaterTerm(t *testing.T) {
	t.Parallel()
	require.False(t, keepsEntryOfDeposedLeader(t, func(_, _ *testNode) {}))
}

// See journal/bugs/audit/restore-audits-refused-writes.md.
func TestKnownIssueRestoreWithoutADiskOfTheLaterTermArchivesDiscardedEntries(t *testing.T) {
	t.Parallel()
	isKept := keepsEntryOfDeposedLeader(t, func(_, current *testNode) { current.wipeDisk() })
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.False(t, isKept) })
}

// See journal/bugs/audit/restore-audits-refused-writes.md.
func TestKnownIssueDeposedLeaderThatRestartsDuringARestoreKeepsDiscardedEntries(t *testing.T) {
	t.Parallel()
	isKept := keepsEntryOfDeposedLeader(t, func(deposed, _ *testNode) {
		deposed.cluster.stop(deposed)
		deposed.cluster.start(deposed)
	})
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.False(t, isKept) })
}

// keepsEntryOfDeposedLeader restores a backup from before the later term on a member that does not know that term.
// The deposed leader starts before the third member, current, and injectFault runs between the two.
func keepsEntryOfDeposedLeader(t *testing.T, injectFault func(deposed, current *testNode)) bool {
	c := startTestCluster(t, clusterOptions{})
	deposed, prepared, current := c.nodes[0], c.nodes[1], c.nodes[2]
	c.write(deposed, 1)
	backup := c.takeBackup(deposed)
	c.stop(c.nodes...)
	currentDisk := deposed.copyDisk()
	uncommittedIndex := deposed.appendCommandOffline(dataDirectory, time.Now())
	deposedDisk := deposed.disk
	deposed.disk = currentDisk
	c.start(c.nodes...)
	c.write(current, 2)
	c.stop(c.nodes...)
	epoch := c.restore(prepared, backup)

	var archivedIndex atomic.Uint64
	c.options.configure = func(n *testNode, config *Config) {
		if n == deposed {
			config.StateMachines[tenantShard] = retractingArchiver{config.StateMachines[tenantShard], &archivedIndex}
		}
	}
	deposed.disk = deposedDisk
	c.start(prepared, deposed)
	c.waitUntil(func() error {
		if archivedIndex.Load() != uncommittedIndex {
			return errors.New("the deposed leader has not archived its log")
		}
		return nil
	})
	injectFault(deposed, current)
	c.start(current)
	c.waitForEpoch(epoch, c.nodes...)
	return archivedIndex.Load() == uncommittedIndex
}
