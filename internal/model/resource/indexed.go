package resource

// RecordIndex finds the records of an IndexedTable by something other than their ID.
type RecordIndex[T, Index any] interface {
	AddRecord(id uint64, record T)
	RemoveRecord(id uint64, record T)
	Clone() Index
}

// IndexedTable is a Table that keeps an index current.
type IndexedTable[T Record, Index RecordIndex[T, Index]] struct {
	*Records[T]
	Index Index
}

// Put implements Table.
func (t *IndexedTable[T, Index]) Put(id uint64, body []byte, effect *Effect) (undo func(), err error) {
	t.removeFromIndex(id)
	defer t.addToIndex(id)
	undo, err = t.Records.Put(id, body, effect)
	return t.extendUndo(id, undo), err
}

// Delete implements Table.
func (t *IndexedTable[T, Index]) Delete(id uint64, effect *Effect) (undo func(), err error) {
	t.removeFromIndex(id)
	undo, err = t.Records.Delete(id, effect)
	return t.extendUndo(id, undo), err
}

func (t *IndexedTable[T, Index]) extendUndo(id uint64, undo func()) func() {
	return func() {
		t.removeFromIndex(id)
		undo()
		t.addToIndex(id)
	}
}

func (t *IndexedTable[T, Index]) addToIndex(id uint64) {
	if record, found := t.Get(id); found {
		t.Index.AddRecord(id, record)
	}
}

func (t *IndexedTable[T, Index]) removeFromIndex(id uint64) {
	if record, found := t.Get(id); found {
		t.Index.RemoveRecord(id, record)
	}
}

// Clone implements Table.
func (t *IndexedTable[T, Index]) Clone() Table {
	return &IndexedTable[T, Index]{t.Records.Clone().(*Records[T]), t.Index.Clone()}
}
