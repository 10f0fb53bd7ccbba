package core

import (
	"container/heap"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// heapPosition is an element's index in a keyedHeap plus 1, or 0 if it is in none.
type heapPosition int

// heapElement is a pointer to a value that stores its own position in one keyedHeap.
type heapElement interface {
	getHeapPosition() *heapPosition
}

// keyedHeap is a priority queue whose keys can change.
type keyedHeap[E heapElement] struct{ entries heapEntries[E] }

// getMinKey returns the lowest key, or never.
func (h *keyedHeap[E]) getMinKey() time.Duration {
	if len(h.entries) == 0 {
		return never
	}
	return h.entries[0].key
}

// getMin returns the element with the lowest key. The heap must not be empty.
func (h *keyedHeap[E]) getMin() E { return h.entries[0].element }

// setKey inserts element, or changes its key.
func (h *keyedHeap[E]) setKey(element E, key time.Duration) {
	position := element.getHeapPosition()
	if *position == 0 {
		h.entries = append(h.entries, heapEntry[E]{position: position, element: element})
		*position = heapPosition(len(h.entries))
	}
	h.entries[*position-1].key = key
	heap.Fix(&h.entries, int(*position-1))
}

// remove has no effect on an element that is in no heap.
func (h *keyedHeap[E]) remove(element E) {
	if position := *element.getHeapPosition(); position != 0 {
		heap.Remove(&h.entries, int(position-1))
	}
}

// heapEntry holds the key itself, so that comparisons read no element.
type heapEntry[E any] struct {
	key      time.Duration
	position *heapPosition
	element  E
}

// heapEntries implements heap.Interface.
type heapEntries[E any] []heapEntry[E]

func (h heapEntries[E]) Len() int           { return len(h) }
func (h heapEntries[E]) Less(i, j int) bool { return h[i].key < h[j].key }

func (h heapEntries[E]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	*h[i].position = heapPosition(i + 1)
	*h[j].position = heapPosition(j + 1)
}

func (h *heapEntries[E]) Push(entry any) { *h = append(*h, entry.(heapEntry[E])) }

// Pop returns nil, because returning the entry would allocate.
func (h *heapEntries[E]) Pop() any {
	lastIndex := len(*h) - 1
	*(*h)[lastIndex].position = 0
	(*h)[lastIndex] = heapEntry[E]{}
	*h = (*h)[:lastIndex]
	return nil
}
