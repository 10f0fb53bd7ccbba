// Package densemap provides a hash map whose entries are stored in a slice. Iteration order depends only on the
// sequence of operations, which deterministic state machines require, and entries can be sampled by index.
package densemap

import (
	"iter"
	"slices"
	"unsafe"
)

// maxLinearBytes is the size of the largest map that is searched linearly. Most tables of a host are this small and
// not in the CPU cache, where a sequential scan is faster than the dependent loads of a hash index.
const maxLinearBytes = 1024

func (m *Map[K, V]) getMaxLinearLength() int {
	return maxLinearBytes / int(unsafe.Sizeof(Entry[K, V]{}))
}

// Entry is a key with its value.
type Entry[K comparable, V any] struct {
	Key   K
	Value V
}

// Map is a hash map with deterministic iteration. The zero value is empty. Pointers into a Map are valid until the
// next insertion or deletion. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	entries []Entry[K, V]
	indexes map[K]int32 // nil while the map is searched linearly
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return len(m.entries) }

// Entries returns the map's own storage. Callers may modify values, but not keys.
func (m *Map[K, V]) Entries() []Entry[K, V] { return m.entries }

// All iterates over the keys with pointers to their values. The loop must not insert or delete.
func (m *Map[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for index := range m.entries {
			if !yield(m.entries[index].Key, &m.entries[index].Value) {
				return
			}
		}
	}
}

func (m *Map[K, V]) findIndex(key K) int {
	if m.indexes != nil {
		if index, found := m.indexes[key]; found {
			return int(index)
		}
		return -1
	}
	for index := range m.entries {
		if m.entries[index].Key == key {
			return index
		}
	}
	return -1
}

// Find returns a pointer to the value of key, or nil.
func (m *Map[K, V]) Find(key K) *V {
	if index := m.findIndex(key); index >= 0 {
		return &m.entries[index].Value
	}
	return nil
}

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if index := m.findIndex(key); index >= 0 {
		return m.entries[index].Value
	}
	return value
}

// Set inserts or replaces the value of key, and returns a pointer to it.
func (m *Map[K, V]) Set(key K, value V) *V {
	if existing := m.Find(key); existing != nil {
		*existing = value
		return existing
	}
	m.entries = append(m.entries, Entry[K, V]{key, value})
	last := len(m.entries) - 1
	if m.indexes != nil {
		m.indexes[key] = int32(last)
	} else if len(m.entries) > m.getMaxLinearLength() {
		m.rebuildIndexes()
	}
	return &m.entries[last].Value
}

// Delete removes key, if it is present.
func (m *Map[K, V]) Delete(key K) {
	if index := m.findIndex(key); index >= 0 {
		m.DeleteAt(index)
	}
}

// DeleteAt removes Entries()[index] and moves the last entry to index.
func (m *Map[K, V]) DeleteAt(index int) {
	last := len(m.entries) - 1
	if m.indexes != nil {
		m.indexes[m.entries[last].Key] = int32(index)
		delete(m.indexes, m.entries[index].Key)
	}
	m.entries[index] = m.entries[last]
	m.entries[last] = Entry[K, V]{}
	m.entries = m.entries[:last]
}

// DeleteFunc visits every entry once and removes those for which shouldDelete returns true. It releases the
// storage of a map that has shrunk to a quarter of its capacity. shouldDelete must not insert or delete.
func (m *Map[K, V]) DeleteFunc(shouldDelete func(key K, value *V) bool) {
	for index := len(m.entries) - 1; index >= 0; index-- {
		if entry := &m.entries[index]; shouldDelete(entry.Key, &entry.Value) {
			m.DeleteAt(index)
		}
	}
	if cap(m.entries) > m.getMaxLinearLength() && len(m.entries) < cap(m.entries)/4 {
		m.entries = slices.Clone(m.entries)
		m.rebuildIndexes()
	}
}

func (m *Map[K, V]) rebuildIndexes() {
	m.indexes = nil
	if len(m.entries) <= m.getMaxLinearLength() {
		return
	}
	m.indexes = make(map[K]int32, len(m.entries))
	for index := range m.entries {
		m.indexes[m.entries[index].Key] = int32(index)
	}
}
