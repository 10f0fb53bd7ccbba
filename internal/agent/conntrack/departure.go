package conntrack

// A host keeps the table of a port that has left, for a move that is abandoned. Once another host has the entries, they
// are only a fallback: that host sees their connections end. See journal/bugs/packets/move-back-restores-closed-connections.md.

// IsUnused reports whether the table has nothing to hand to another host. After an import even an empty one has: it tells
// a former host that its copies are obsolete.
func (t *Table) IsUnused() bool { return t.Len() == 0 && !t.hasImported }

// MarkTransferred records that another host has acknowledged all entries. They leave the storage, so that no later
// run of the agent sends them again.
func (t *Table) MarkTransferred() {
	t.hasTransferred = true
	t.discardOwedHandoff()
	for _, tracked := range t.entries.All() {
		t.deleteSaved(tracked.slots)
		tracked.slots, tracked.savedAt, tracked.isTransferred = entrySlots{}, 0, true
	}
}

// SaveEntries writes to the storage the entries that MarkTransferred has deleted from it.
func (t *Table) SaveEntries() {
	for connection, tracked := range t.entries.All() {
		if tracked.isTransferred {
			tracked.sequences = sequences{} // The connection has continued on another host.
		}
		t.commitChange(tracked.activeAt, connection, tracked, tracked.state)
	}
}

// HasTransferred reports whether the table has fallback entries, which the next handoff replaces. It accepts nil.
func (t *Table) HasTransferred() bool { return t != nil && t.hasTransferred }

// RemoveTransferred removes the entries that have had no packet since MarkTransferred.
func (t *Table) RemoveTransferred() {
	if t.hasTransferred {
		t.hasTransferred = false
		t.removeMatching(func(_ key, tracked *entry) bool { return tracked.isTransferred })
	}
}
