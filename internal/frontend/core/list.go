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
	lastIndex := len(*l) - 1
	l.swap(*element.getListIndex(), lastIndex)
	clear((*l)[lastIndex:])
	*l = (*l)[:lastIndex]
}

func (l indexedList[E]) swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	*l[i].getListIndex(), *l[j].getListIndex() = i, j
}

// snapshot returns a copy, for a loop that may remove elements.
func (l indexedList[E]) snapshot() []E { return slices.Clone(l) }
