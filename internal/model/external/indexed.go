package external

import "fathom.example/fathom/internal/model/resource"

// recordIndex finds the records of an indexedTable by something other than their ID.
type recordIndex[T, Index any] interface {
	addRecord(id uint64, record T)
	removeRecord(id uint64, record T)
	clone() Index
}

// indexedTable is a resource.Table that keeps an index current.
type indexedTable[T resource.Record, Index recordIndex[T, Index]] struct {
	*resource.Records[T]
	index Index
}

// Put implements resource.Table.
func (t *indexedTable[T, Index]) Put(id uint64, body []byte, effect *resource.Effect) (undo func(), err error) {
	t.removeFromIndex(id)
	defer t.addToIndex(id)
	undo, err = t.Records.Put(id, body, effect)
	return t.extendUndo(id, undo), err
}

// Delete implements resource.Table.
func (t *indexedTable[T, Index]) Delete(id uint64, effect *resource.Effect) (undo func(), err error) {
	t.removeFromIndex(id)
	undo, err = t.Records.Delete(id, effect)
	return t.extendUndo(id, undo), err
}

func (t *indexedTable[T, Index]) extendUndo(id uint64, undo func()) func() {
	return func() {
		t.removeFromIndex(id)
		undo()
		t.addToIndex(id)
	}
}

func (t *indexedTable[T, Index]) addToIndex(id uint64) {
	if record, found := t.Get(id); found {
		t.index.addRecord(id, record)
	}
}

func (t *indexedTable[T, Index]) removeFromIndex(id uint64) {
	if record, found := t.Get(id); found {
		t.index.removeRecord(id, record)
	}
}

// Clone implements resource.Table.
func (t *indexedTable[T, Index]) Clone() resource.Table {
	return &indexedTable[T, Index]{t.Records.Clone().(*resource.Records[T]), t.index.clone()}
}
