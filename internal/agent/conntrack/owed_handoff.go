package conntrack

// The openers of the entries that are made after a move are assumptions until the former host's handoff arrives. A table keeps
// the time of that move through a restart and passes it to the port's next host, so that neither confirms them.
// See journal/decisions/late-handoffs.md.

import "time"

const (
	// HandoffRetention is how long a host keeps the connections of a port that has left it.
	HandoffRetention = 10 * time.Minute
	// owedHandoffDigest is that of the extension without a base whose Saved.SavedAt is owedHandoff.since.
	owedHandoffDigest = 0
)

type owedHandoff struct {
	// since is the time of the move whose handoff is missing, or 0.
	since time.Duration
	slot  Slot
}

// IsOwedHandoff reports whether a former host may still correct the openers of entries.
func (t *Table) IsOwedHandoff(now time.Duration) bool {
	return t.owed.since != 0 && now < t.owed.since+HandoffRetention
}

// ExpectHandoff records that the handoff of a move at movedAt is missing, unless that of an earlier move is.
func (t *Table) ExpectHandoff(now, movedAt time.Duration) {
	if !t.IsOwedHandoff(now) || movedAt < t.owed.since {
		t.owed.since = movedAt
		t.owed.slot = t.storage.Write(Saved{t.owed.slot, t.owner, movedAt, makeEmptyExtension(owedHandoffDigest)})
	}
}

// GetOwedMilliseconds returns the age of the move whose handoff is missing, rounded up, or 0 if none is.
func (t *Table) GetOwedMilliseconds(now time.Duration) uint64 {
	if !t.IsOwedHandoff(now) {
		return 0
	}
	return uint64((now - t.owed.since).Milliseconds()) + 1
}

// RecordChunk is for a chunk of a handoff, whose sender's result of GetOwedMilliseconds is owedMilliseconds.
func (t *Table) RecordChunk(now time.Duration, owedMilliseconds uint64) {
	t.LastChunkAt = now
	if owedMilliseconds == 0 {
		t.discardOwedHandoff()
	} else if t.IsOwedHandoff(now) {
		t.ExpectHandoff(now, max(now-time.Duration(owedMilliseconds)*time.Millisecond, 1))
	}
}

func (t *Table) discardOwedHandoff() {
	if t.owed.since != 0 {
		t.storage.Delete(t.owed.slot)
		t.owed.since, t.owed.slot = 0, 0
	}
}
