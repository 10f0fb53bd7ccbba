package machine

import (
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// lineage records where the shard's state has left each earlier epoch, so that the audit log can tell which writes a
// restore or recovery has discarded. No command depends on it, and it differs between replicas if one has loaded the
// snapshot of an earlier release.
type lineage struct {
	// ends is commandv1.ShardLineage.Ends. It is immutable, so snapshots and the audit store share it.
	ends []*commandv1.AuditPosition
	// lastCommandIndex is the last entry that can have an audit entry, or the index of a later snapshot. An epoch's first
	// leader appends other entries before the one that starts it, at the indexes of discarded commands.
	lastCommandIndex uint64
	// lastCommandTerm is the term of that entry, or 0 if it is in a snapshot.
	lastCommandTerm uint64
}

func (l *lineage) endEpoch(epoch uint64, lastCommandTime time.Time) {
	end := &commandv1.AuditPosition{Epoch: epoch, Index: l.lastCommandIndex, Term: l.lastCommandTerm, UnixMs: lastCommandTime.UnixMilli()}
	l.ends = append(slices.Clone(l.ends), end)
}

func (l *lineage) encodeChunks() []*commandv1.SnapshotChunk {
	if len(l.ends) == 0 {
		return nil
	}
	return []*commandv1.SnapshotChunk{{AuditLogs: []*commandv1.AuditLog{{LineageEnds: l.ends}}}}
}

func decodeLineageEnds(snapshot *commandv1.SnapshotChunk) (ends []*commandv1.AuditPosition) {
	for _, log := range snapshot.GetAuditLogs() {
		ends = append(ends, log.GetLineageEnds()...)
	}
	return ends
}
