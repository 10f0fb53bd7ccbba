package machine

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
)

// ArchiveLog implements raftnode.LogArchiver.
func (s *System) ArchiveLog(last raftnode.Position, replay func(raftnode.StateMachine) error) error {
	offline := NewSystem(s.shardCount, discardingPublisher{})
	offline.Audit = s.Audit
	return s.saveAuditEntries(last, func() error { return replay(offline) })
}

// ArchiveLog implements raftnode.LogArchiver.
func (t *Tenants) ArchiveLog(last raftnode.Position, replay func(raftnode.StateMachine) error) error {
	offline := NewTenants(t.shardIndex, t.shardCount, discardingPublisher{})
	offline.Audit = t.Audit
	return t.saveAuditEntries(last, func() error { return replay(offline) })
}

// TrackUnconfirmed implements raftnode.ArchiveRetractor.
func (b *base) TrackUnconfirmed(committed raftnode.Position, archive func() error) (retract func() error, _ error) {
	return b.Audit.TrackUnconfirmed(audit.Progress{ShardIndex: b.shardIndex, Epoch: committed.Epoch, Index: committed.Index}, archive)
}

// saveAuditEntries calls replay if a crash has lost the audit entries of the log's end.
func (b *base) saveAuditEntries(last raftnode.Position, replay func() error) error {
	if b.Audit.HasReached(b.shardIndex, last.Epoch, last.Index) {
		return b.Audit.Sync()
	}
	return errors.Join(replayWithoutPanic(replay), b.Audit.Sync())
}

// replayWithoutPanic is for a log that a restore discards, perhaps because an entry in it stops every controller.
func replayWithoutPanic(replay func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return replay()
}
