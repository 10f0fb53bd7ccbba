package machine

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// hashHistoryLength is the number of log entries by which a report can be late and still be compared.
const hashHistoryLength = 1024

// stateHash is a running hash of a replica's changes since feature version 2 or the start of the epoch.
// Replicas compare it through the log, so a defect that makes them differ does not go unnoticed.
type stateHash struct {
	value uint64
	// history is indexed by log index modulo its length.
	history [hashHistoryLength]struct{ index, value uint64 }
	// differingControllers has the controllers whose latest report did not match.
	differingControllers map[string]struct{}
}

func (h *stateHash) reset(value uint64) {
	*h = stateHash{value: value, differingControllers: map[string]struct{}{}}
}

func (h *stateHash) addChange(change []byte) {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], h.value)
	binary.LittleEndian.PutUint64(pair[8:], xxhash.Sum64(change))
	h.value = xxhash.Sum64(pair[:])
}

func (h *stateHash) finishEntry(index uint64) {
	slot := &h.history[index%hashHistoryLength]
	slot.index = index
	slot.value = h.value
}

// compareReport ignores a report that is nil or too old.
func (h *stateHash) compareReport(report *commandv1.StateReport) {
	switch own := h.history[report.GetIndex()%hashHistoryLength]; {
	case report.GetIndex() == 0, own.index != report.GetIndex():
	case own.value == report.GetHash():
		delete(h.differingControllers, report.GetController())
	default:
		h.differingControllers[report.GetController()] = struct{}{}
	}
}

// NewStateReport describes this replica, which belongs to the named controller.
func (b *base) NewStateReport(controller string) *commandv1.StateReport {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return &commandv1.StateReport{Controller: controller, Index: b.position.Index, Hash: b.hash.value}
}

// ListDifferingControllers returns, sorted, the controllers whose latest state report differs from this replica.
func (b *base) ListDifferingControllers() []string {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return slices.Sorted(maps.Keys(b.hash.differingControllers))
}
