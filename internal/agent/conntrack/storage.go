package conntrack

import (
	"time"

	"fathom.example/fathom/internal/base/densemap"
)

// saveInterval is how far an entry's saved time of activity may lag. Every change but that of the guest's numbers is saved at once.
const saveInterval = time.Second

// Slot identifies a connection in a Storage. 0 is no slot.
type Slot uint32

// Saved is a connection in a Storage.
type Saved struct {
	Slot    Slot
	Owner   Owner
	SavedAt time.Duration
	Record  Record
}

// Storage keeps the connections of one host's tables through a crash of the agent. Tables write to it before the
// packet that caused the change is passed on, so its methods must be about as fast as a write to memory.
type Storage interface {
	// Write replaces the content of saved.Slot, or of a new slot if that is 0. It returns the slot, or 0 if it failed.
	Write(saved Saved) Slot
	// Delete frees slot, which may be 0.
	Delete(slot Slot)
	// List returns all connections.
	List() []Saved
}

// entrySlots locate the records of an entry.
type entrySlots struct{ base, extension Slot }

func (t *Table) saveEntry(now time.Duration, connection key, tracked *entry) {
	slots := &tracked.slots
	saved := Saved{Slot: slots.base, Owner: t.owner, SavedAt: now, Record: encodeRecord(now, connection, tracked)}
	if tracked.needsSavedExtension(connection) {
		t.saveExtension(now, &saved.Record, tracked)
	} else if slots.extension != 0 {
		t.storage.Delete(slots.extension)
		slots.extension = 0
	}
	tracked.savedAt, slots.base = now, t.storage.Write(saved)
}

func (t *Table) saveExtension(now time.Duration, base *Record, tracked *entry) {
	tracked.slots.extension = t.storage.Write(Saved{tracked.slots.extension, t.owner, now, encodeExtension(now, base, tracked)})
	tracked.sequences.markSaved()
}

func (t *Table) deleteSaved(slots entrySlots) {
	t.storage.Delete(slots.base)
	t.storage.Delete(slots.extension)
}

// Restore adds the connections in records, which are all that the table's Storage holds of its port from before a restart.
func (t *Table) Restore(now time.Duration, records ...Saved) {
	var extensions densemap.Map[uint64, Saved]
	for _, saved := range records {
		if saved.Record.isExtension() {
			t.storage.Delete(extensions.Get(saved.Record.getDigest()).Slot)
			extensions.Set(saved.Record.getDigest(), saved)
		}
	}
	if marker := extensions.Get(owedHandoffDigest); marker.Slot != 0 {
		extensions.Delete(owedHandoffDigest)
		t.owed.since, t.owed.slot = min(marker.SavedAt, now), marker.Slot
	}
	for _, saved := range records {
		if !saved.Record.isExtension() {
			extension := extensions.Get(saved.Record.getDigest())
			extensions.Delete(saved.Record.getDigest())
			t.restoreEntry(now, &saved, &extension)
		}
	}
	for _, unused := range extensions.All() {
		t.storage.Delete(unused.Slot)
	}
}

// restoreEntry accepts an extension that is zero.
func (t *Table) restoreEntry(now time.Duration, base, extension *Saved) {
	// The clock may have been set back while the agent was stopped.
	connection, restored := base.Record.decode(min(base.SavedAt+saveInterval, now))
	restored.slots = entrySlots{base.Slot, extension.Slot}
	existing := t.findLive(now, connection)
	if restored.hasExpired(now, connection) || existing != nil && existing.activeAt >= restored.activeAt {
		t.deleteSaved(restored.slots)
		return
	}
	restored.savedAt = min(base.SavedAt, now)
	restored.openedAt = min(restored.openedAt, restored.savedAt)
	if extension.Slot != 0 {
		restored.applyExtension(min(extension.SavedAt, now), &extension.Record)
	}
	t.insert(now, connection, restored)
	if restored.natPort != 0 {
		t.nat.hasRestoredPort = true
	}
}

// MemoryStorage is a Storage that outlives tables, but not the process. The zero value is empty.
type MemoryStorage struct {
	slots    densemap.Map[Slot, Saved]
	lastSlot Slot
}

// Write implements Storage.
func (s *MemoryStorage) Write(saved Saved) Slot {
	if saved.Slot == 0 {
		s.lastSlot++
		saved.Slot = s.lastSlot
	}
	s.slots.Set(saved.Slot, saved)
	return saved.Slot
}

// Delete implements Storage.
func (s *MemoryStorage) Delete(slot Slot) { s.slots.Delete(slot) }

// List implements Storage.
func (s *MemoryStorage) List() (connections []Saved) {
	for _, saved := range s.slots.All() {
		connections = append(connections, *saved)
	}
	return connections
}
