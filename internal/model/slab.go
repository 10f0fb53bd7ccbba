package model

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
)

const slabPageSize = 256

// slab stores records in fixed-size pages, addressed by slot. Slot 0 is never
// allocated and means "none". A free slot holds the zero record. Pages are
// copy-on-write, so a capture copies one pointer per page.
type slab[T any] struct {
	pages slabPages[T]
	// A page may be shared with a capture if its entry differs from captureCount.
	pageCaptureCounts []uint64
	captureCount      atomic.Uint64
	freeSlots         []uint32
	lastSlot          uint32
	// freeCounts has the number of each page's slots that are in freeSlots.
	freeCounts []uint16
	// emptyPage replaces every page whose slots are all free, so that a large deletion returns its memory.
	emptyPage *[slabPageSize]T
}

type slabPages[T any] []*[slabPageSize]T

func (p slabPages[T]) get(slot uint32) *T {
	page := p[slot/slabPageSize]
	// The compiler's implicit nil check would load the page's first byte, which is one more cache miss.
	if page == nil {
		panic("model: slab page is nil")
	}
	return &page[slot%slabPageSize]
}

// get returns a record for reading.
func (s *slab[T]) get(slot uint32) *T { return s.pages.get(slot) }

// edit returns a record for writing, and adds pages up to its slot if necessary.
func (s *slab[T]) edit(slot uint32) *T {
	page := int(slot / slabPageSize)
	captureCount := s.captureCount.Load()
	for page >= len(s.pages) {
		s.pages = append(s.pages, new([slabPageSize]T))
		s.pageCaptureCounts = append(s.pageCaptureCounts, captureCount)
		s.freeCounts = append(s.freeCounts, 0)
	}
	if s.pageCaptureCounts[page] != captureCount {
		pageCopy := *s.pages[page]
		s.pages[page] = &pageCopy
		s.pageCaptureCounts[page] = captureCount
	}
	return s.get(slot)
}

func (s *slab[T]) allocate() uint32 {
	if count := len(s.freeSlots); count > 0 {
		slot := s.freeSlots[count-1]
		s.freeSlots = s.freeSlots[:count-1]
		s.freeCounts[slot/slabPageSize]--
		return slot
	}
	s.lastSlot++
	return s.lastSlot
}

func (s *slab[T]) release(slot uint32) {
	var zero T
	*s.edit(slot) = zero
	s.freeSlots = append(s.freeSlots, slot)
	page := slot / slabPageSize
	s.freeCounts[page]++
	if s.freeCounts[page] == slabPageSize {
		s.emptyPage = cmp.Or(s.emptyPage, s.pages[page])
		s.pages[page] = s.emptyPage
		s.pageCaptureCounts[page] = math.MaxUint64 // The next edit copies the page.
	}
}

// capture returns pages that later edits do not modify. It may run concurrently with readers.
func (s *slab[T]) capture() slabPages[T] {
	s.captureCount.Add(1)
	return slices.Clone(s.pages)
}

// link is a node of a doubly linked list of slots.
type link struct{ previous, next uint32 }

// slotLists holds disjoint doubly linked lists. Their owners store the heads.
type slotLists struct{ links slab[link] }

// prepend inserts slot before head, which makes slot the list's head.
func (l *slotLists) prepend(head, slot uint32) {
	*l.links.edit(slot) = link{next: head}
	if head != 0 {
		l.links.edit(head).previous = slot
	}
}

// remove unlinks slot and returns the list's new head.
func (l *slotLists) remove(head, slot uint32) uint32 {
	removed := *l.links.get(slot)
	if removed.next != 0 {
		l.links.edit(removed.next).previous = removed.previous
	}
	if removed.previous == 0 {
		return removed.next
	}
	l.links.edit(removed.previous).next = removed.next
	return head
}

func (l *slotLists) next(slot uint32) uint32 { return l.links.get(slot).next }
