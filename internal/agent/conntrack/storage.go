package conntrack

import (
	"time"

	"fathom.example/fathom/internal/base/densemap"
)

// saveInterval is how far an entry's saved time of activity may lag. Every other change is saved at once.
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

// Restore adds a connection that the table's Storage holds from before a restart.
func (t *Table) Restore(now time.Duration, saved Saved) {
	// The clock may have been set back while the agent was stopped.
	connection, restored := saved.Record.decode(min(saved.SavedAt+saveInterval, now))
	existing := t.findLive(now, connection)
	if restored.hasExpired(now, connection) || existing != nil && existing.activeAt >= restored.activeAt {
		t.storage.Delete(saved.Slot)
		return
	}
	restored.slot = saved.Slot
	restored.savedAt = min(saved.SavedAt, now)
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
