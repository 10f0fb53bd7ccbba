package model

import (
	"encoding/binary"
	"unsafe"
)

const (
	// maxLabelLength is the limit of RFC 1035.
	maxLabelLength = 63
	// tailSlotOffset is the offset in a labelHead of the slot of its first labelTail.
	tailSlotOffset = 12
)

// labelHead is a length, and a label of up to 15 bytes. Of a longer label it has 11 bytes, and the slot of a labelTail.
type labelHead [16]byte

// labelTail continues a label. One suffices for a UUID, and two for maxLabelLength.
type labelTail struct {
	data     [28]byte
	nextSlot uint32
}

// labelBuffer holds any label.
type labelBuffer [maxLabelLength]byte

// labelPages is the part of a labelTable that a snapshot needs.
type labelPages struct {
	heads slabPages[labelHead]
	tails slabPages[labelTail]
}

// labelTable holds the DNS labels of a shard's ports, without pointers. It is apart from the port records, so that
// neither a packet nor a change that keeps a port's name touches it.
type labelTable struct {
	// heads is indexed by the slots of portTable.records.
	heads   slab[labelHead]
	tails   slab[labelTail]
	byLabel hashIndex
	queue   labelIndexQueue
	// labelCount is the number of labels that are not empty, and tailCount that of allocated tails.
	labelCount, tailCount int
}

// findHead returns nil for a slot beyond the last page.
func (p labelPages) findHead(portSlot uint32) *labelHead {
	if int(portSlot/slabPageSize) >= len(p.heads) {
		return nil
	}
	return p.heads.get(portSlot)
}

// getTailSlot returns 0 if the whole label is in the head.
func (h *labelHead) getTailSlot() uint32 {
	if int(h[0]) < len(h) {
		return 0
	}
	return binary.LittleEndian.Uint32(h[tailSlotOffset:])
}

// appendLabel appends the label of the port in portSlot, which may be empty.
func (p labelPages) appendLabel(buffer []byte, portSlot uint32) []byte {
	head := p.findHead(portSlot)
	if head == nil {
		return buffer
	}
	tailSlot, end := head.getTailSlot(), len(buffer)+int(head[0])
	if tailSlot == 0 {
		return append(buffer, head[1:1+head[0]]...)
	}
	buffer = append(buffer, head[1:tailSlotOffset]...)
	for tailSlot != 0 {
		tail := p.tails.get(tailSlot)
		buffer = append(buffer, tail.data[:min(len(tail.data), end-len(buffer))]...)
		tailSlot = tail.nextSlot
	}
	return buffer
}

func (t *labelTable) getPages() labelPages { return labelPages{t.heads.pages, t.tails.pages} }

// capture returns pages that later changes do not modify. It may run concurrently with readers.
func (t *labelTable) capture() labelPages { return labelPages{t.heads.capture(), t.tails.capture()} }

// insert gives a label of at most maxLabelLength bytes to a port that has none. An empty label is not stored.
func (t *labelTable) insert(tenant *Tenant, portSlot uint32, label []byte) {
	if len(label) == 0 {
		return
	}
	head := labelHead{byte(len(label))}
	if copy(head[1:], label) < len(label) {
		binary.LittleEndian.PutUint32(head[tailSlotOffset:], t.storeTail(label[tailSlotOffset-1:]))
	}
	*t.heads.edit(portSlot) = head
	t.labelCount++
	t.setIndexed(tenant, portSlot, true)
}

// storeTail returns the first slot of the chain that holds data.
func (t *labelTable) storeTail(data []byte) uint32 {
	var tail labelTail
	if count := copy(tail.data[:], data); count < len(data) {
		tail.nextSlot = t.storeTail(data[count:])
	}
	slot := t.tails.allocate()
	*t.tails.edit(slot) = tail
	t.tailCount++
	return slot
}

// remove has no effect if the port has no label.
func (t *labelTable) remove(tenant *Tenant, portSlot uint32) {
	if head := t.getPages().findHead(portSlot); head == nil || head[0] == 0 {
		return
	}
	t.setIndexed(tenant, portSlot, false)
	t.labelCount--
	head := t.heads.edit(portSlot)
	for slot := head.getTailSlot(); slot != 0; t.tailCount-- {
		nextSlot := t.tails.get(slot).nextSlot
		t.tails.release(slot)
		slot = nextSlot
	}
	*head = labelHead{}
}

// estimateBytes returns 0 if t is nil.
func (t *labelTable) estimateBytes() int {
	// meanIndexEntryBytes allows for the unused entries of byLabel.
	const meanIndexEntryBytes = 15
	if t == nil {
		return 0
	}
	return t.labelCount*len(labelHead{}) + t.byLabel.count*meanIndexEntryBytes + t.tailCount*int(unsafe.Sizeof(labelTail{}))
}
