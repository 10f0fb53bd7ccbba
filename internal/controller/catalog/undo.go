package catalog

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
)

// undoKind names the step that an undoRecord reverts.
type undoKind uint8

const (
	undoAddedName undoKind = iota
	undoRemovedName
	undoTagUse
	undoAddressUse
)

// undoRecord describes a step that nearly every write makes. A closure for each would be three allocations for each write.
type undoRecord struct {
	kind undoKind
	// entry is that of a name. For undoTagUse, only its ID is set.
	entry      nameEntry
	subnet     model.Route
	address    netip.Addr
	isReserved bool
	delta      int32
}

// undoStack has the memory that consecutive writes reuse.
type undoStack struct {
	records []undoRecord
	// revertLast is the method value of write.revertLastStep.
	revertLast func()
}

// reuse returns an empty stack. It frees the memory of a large write.
func (s undoStack) reuse() undoStack {
	const maxRetainedCount = 64
	if cap(s.records) > maxRetainedCount {
		s.records = nil
	}
	return undoStack{s.records[:0], s.revertLast}
}

// addUndoRecord is OnRollback for record.
func (w *write) addUndoRecord(record undoRecord) {
	if w.undo.revertLast == nil {
		w.undo.revertLast = w.revertLastStep // All writes of a shard have one address.
	}
	w.undo.records = append(w.undo.records, record)
	w.OnRollback(w.undo.revertLast)
}

func (w *write) revertLastStep() {
	lastIndex := len(w.undo.records) - 1
	record := w.undo.records[lastIndex]
	w.undo.records = w.undo.records[:lastIndex]
	switch record.kind {
	case undoAddedName:
		w.names.remove(record.entry)
	case undoRemovedName:
		w.names.insert(record.entry)
	case undoTagUse:
		w.usage.countTagUse(w.tenant.ID(), record.entry.id, -record.delta)
	case undoAddressUse:
		w.usage.countAddressUse(record.subnet, record.address, record.isReserved, -record.delta)
	}
}
