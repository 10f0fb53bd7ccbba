package core

import "slices"

// listElement is a pointer to a value that stores its own index in one indexedList.
type listElement interface {
	getListIndex() *int
}

// indexedList is a set with constant-time removal and a deterministic order.
type indexedList[E listElement] []E

func (l *indexedList[E]) add(element E) {
	*element.getListIndex() = len(*l)
	*l = append(*l, element)
}

func (l *indexedList[E]) remove(element E) {
	index := *element.getListIndex()
	lastIndex := len(*l) - 1
	last := (*l)[lastIndex]
	(*l)[index] = last
	*last.getListIndex() = index
	*l = slices.Delete(*l, lastIndex, lastIndex+1)
}

// snapshot returns a copy, for a loop that may remove elements.
func (l indexedList[E]) snapshot() []E { return slices.Clone(l) }
