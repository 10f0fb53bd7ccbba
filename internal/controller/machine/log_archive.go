package machine

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
)

// ArchiveLog implements raftnode.LogArchiver.
func (s *System) ArchiveLog(log raftnode.ArchivedLog) error {
	offline := NewSystem(s.shardCount, discardingPublisher{})
	return s.saveAuditEntries(log, offline, &offline.base)
}

// ArchiveLog implements raftnode.LogArchiver.
func (t *Tenants) ArchiveLog(log raftnode.ArchivedLog) error {
	offline := NewTenants(t.shardIndex, t.shardCount, discardingPublisher{})
	return t.saveAuditEntries(log, offline, &offline.base)
}

// saveAuditEntries replays log if a crash has lost the audit entries of its end. offline is an empty state machine,
// which embeds offlineBase.
func (b *base) saveAuditEntries(log raftnode.ArchivedLog, offline raftnode.StateMachine, offlineBase *base) error {
	if b.Audit.HasReached(b.shardIndex, log.Last.Epoch, log.Last.Index) {
		return b.Audit.Sync()
	}
	unconfirmed := audit.NewBuffer()
	err := replayWithoutPanic(func() error {
		offlineBase.Audit = b.Audit
		if err := log.ReplayCommitted(offline); err != nil {
			return err
		}
		offlineBase.Audit = unconfirmed
		log.ReplayRest(offline)
		return nil
	})
	return errors.Join(err, b.Audit.AddUnconfirmed(b.shardIndex, unconfirmed))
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
