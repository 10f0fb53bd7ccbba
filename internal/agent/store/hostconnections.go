package store

import (
	"encoding/binary"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"fathom.example/fathom/internal/agent/conntrack"
)

// Byte offsets in a slot. Numbers are big-endian. The checksum is the low half of the XXH64 of the bytes before it.
// A slot with a wrong checksum is free, so a write that was interrupted loses only its own connection.
const (
	offsetHostID   = 0
	offsetTenantID = 8
	offsetPortID   = 16
	offsetSavedAt  = 24 // Unix time in nanoseconds
	offsetRecord   = 32
	offsetChecksum = offsetRecord + conntrack.RecordLength
	slotLength     = offsetChecksum + 4
)

type slot [slotLength]byte

func (s *slot) computeChecksum() uint32 { return uint32(xxhash.Sum64(s[:offsetChecksum])) }

func (s *slot) isValid() bool {
	return binary.BigEndian.Uint64(s[offsetHostID:]) != 0 &&
		binary.BigEndian.Uint32(s[offsetChecksum:]) == s.computeChecksum()
}

// HostConnections is the conntrack.Storage of one host in a ConnectionFile. It is not safe for concurrent use.
type HostConnections struct {
	file   *ConnectionFile
	hostID uint64
	// blocks holds the slots, which are numbered from 1.
	blocks    []*block
	freeSlots []conntrack.Slot
}

func (h *HostConnections) getSlot(number conntrack.Slot) *slot {
	index := number - 1
	return (*slot)(h.blocks[index/slotsPerBlock][index%slotsPerBlock*slotLength:])
}

// isInUse also checks the host ID, because after a power loss a block can have pages from two of its owners.
func (h *HostConnections) isInUse(content *slot) bool {
	return binary.BigEndian.Uint64(content[offsetHostID:]) == h.hostID && content.isValid()
}

func (h *HostConnections) addBlock(added *block) {
	h.blocks = append(h.blocks, added)
	for index := range slotsPerBlock {
		if number := conntrack.Slot(len(h.blocks)*slotsPerBlock - index); !h.isInUse(h.getSlot(number)) {
			h.freeSlots = append(h.freeSlots, number)
		}
	}
}

// allocateSlot returns 0 if the file cannot grow.
func (h *HostConnections) allocateSlot() conntrack.Slot {
	if len(h.freeSlots) == 0 {
		allocated := h.file.allocateBlock()
		if allocated == nil {
			return 0
		}
		h.addBlock(allocated)
	}
	number := h.freeSlots[len(h.freeSlots)-1]
	h.freeSlots = h.freeSlots[:len(h.freeSlots)-1]
	return number
}

// Write implements conntrack.Storage.
func (h *HostConnections) Write(saved conntrack.Saved) conntrack.Slot {
	if h.file.isUnusable.Load() {
		return 0
	}
	defer h.file.recoverFromFault(debug.SetPanicOnFault(true))
	if saved.Slot == 0 {
		saved.Slot = h.allocateSlot()
	}
	if saved.Slot == 0 {
		return 0
	}
	var content slot
	binary.BigEndian.PutUint64(content[offsetHostID:], h.hostID)
	binary.BigEndian.PutUint64(content[offsetTenantID:], saved.Owner.TenantID)
	binary.BigEndian.PutUint64(content[offsetPortID:], saved.Owner.PortID)
	binary.BigEndian.PutUint64(content[offsetSavedAt:], uint64(saved.SavedAt))
	copy(content[offsetRecord:], saved.Record[:])
	binary.BigEndian.PutUint32(content[offsetChecksum:], content.computeChecksum())
	*h.getSlot(saved.Slot) = content
	return saved.Slot
}

// Delete implements conntrack.Storage.
func (h *HostConnections) Delete(number conntrack.Slot) {
	if number == 0 || h.file.isUnusable.Load() {
		return
	}
	defer h.file.recoverFromFault(debug.SetPanicOnFault(true))
	*h.getSlot(number) = slot{}
	h.freeSlots = append(h.freeSlots, number)
}

// List implements conntrack.Storage.
func (h *HostConnections) List() (connections []conntrack.Saved) {
	if h.file.isUnusable.Load() {
		return nil
	}
	defer h.file.recoverFromFault(debug.SetPanicOnFault(true))
	for index := range len(h.blocks) * slotsPerBlock {
		number := conntrack.Slot(index + 1)
		content := h.getSlot(number)
		if !h.isInUse(content) {
			continue
		}
		connections = append(connections, conntrack.Saved{
			Slot: number,
			Owner: conntrack.Owner{
				TenantID: binary.BigEndian.Uint64(content[offsetTenantID:]),
				PortID:   binary.BigEndian.Uint64(content[offsetPortID:]),
			},
			SavedAt: time.Duration(binary.BigEndian.Uint64(content[offsetSavedAt:])),
			Record:  conntrack.Record(content[offsetRecord:]),
		})
	}
	return connections
}

// DeleteAll removes every connection of the host.
func (h *HostConnections) DeleteAll() {
	for _, saved := range h.List() {
		h.Delete(saved.Slot)
	}
}
