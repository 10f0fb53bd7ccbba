package model

// A shard has the DNS labels of all its ports or of none, because "no such name" needs all of them. It has them if its
// options ask for them, its snapshot had them or had no port, and each later creation of a port has stated a label.
// journal/decisions/port-names.md compares the alternatives.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

const (
	// labelEntryHeaderLength precedes each label in statev1.ShardChunk.PortLabels: a port ID and a length.
	labelEntryHeaderLength = 9
	maxLabelChunkBytes     = 128 << 10
	// labelLoadBatchSize labels of a snapshot are inserted together, so that their cache misses overlap.
	labelLoadBatchSize = 32
)

// HasPortLabels reports whether PortByLabel and AppendPortLabel may be called for the shard's tenants.
func (s *Shard) HasPortLabels() bool { return s.ports.labels != nil }

// AppendPortLabel appends the DNS label of one of the tenant's ports, which may be empty. It requires Shard.HasPortLabels.
func (t *Tenant) AppendPortLabel(buffer []byte, port Port) []byte {
	return t.shard.ports.labels.getPages().appendLabel(buffer, t.shard.ports.findByID(port.ID()))
}

// updateLabel applies statev1.Port.DnsLabel to the port in slot.
func (t *portTable) updateLabel(tenant *Tenant, slot uint32, label []byte) {
	if t.labels != nil && label != nil {
		t.isChanging = true
		t.labels.remove(tenant, slot)
		t.labels.insert(tenant, slot, label)
		t.isChanging = false
	}
}

// AddPortLabels makes the snapshot include labels, which yields each port that has one. Chunks does not retain a label.
func (s *Snapshot) AddPortLabels(labels iter.Seq2[uint64, []byte]) { s.labels = labels }

// iterateLabels yields the labels of the captured ports.
func (s *Snapshot) iterateLabels(labels labelPages) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var buffer labelBuffer
		for slot := range uint32(len(s.ports) * slabPageSize) {
			record, label := s.ports.get(slot), labels.appendLabel(buffer[:0], slot)
			if len(label) > 0 && !s.deletedTenantIDs[record.tenantID] && !yield(record.id, label) {
				return
			}
		}
	}
}

// encodeLabels yields the last chunks of the snapshot.
func (s *Snapshot) encodeLabels(yield func([]byte, error) bool) {
	chunk := &statev1.ShardChunk{}
	for portID, label := range s.labels {
		if len(chunk.PortLabels) >= maxLabelChunkBytes {
			if !yield(chunk.MarshalVT()) {
				return
			}
			chunk.PortLabels = chunk.PortLabels[:0]
		}
		chunk.PortLabels = append(append(binary.LittleEndian.AppendUint64(chunk.PortLabels, portID), byte(len(label))), label...)
	}
	chunk.HasAllPortLabels = true
	yield(chunk.MarshalVT())
}

// loadedLabel is an entry of statev1.ShardChunk.PortLabels.
type loadedLabel struct {
	portID uint64
	label  []byte
}

// loadLabels adds statev1.ShardChunk.PortLabels to a shard that keeps labels.
func (l *Loader) loadLabels(encoded []byte) error {
	ports := &l.shard.ports
	if ports.labels == nil {
		return nil
	}
	var buffer [labelLoadBatchSize]loadedLabel
	for len(encoded) > 0 {
		batch := buffer[:0]
		for len(encoded) > 0 && len(batch) < cap(batch) {
			if len(encoded) < labelEntryHeaderLength {
				return errMalformedLabels
			}
			end := labelEntryHeaderLength + int(encoded[labelEntryHeaderLength-1])
			if end > min(len(encoded), labelEntryHeaderLength+maxLabelLength) {
				return errMalformedLabels
			}
			batch = append(batch, loadedLabel{binary.LittleEndian.Uint64(encoded), encoded[labelEntryHeaderLength:end]})
			encoded = encoded[end:]
		}
		if err := l.insertLabels(batch); err != nil {
			return err
		}
	}
	return nil
}

var errMalformedLabels = errors.New("port_labels is malformed")

var tenantWithoutIndex Tenant

func (l *Loader) insertLabels(batch []loadedLabel) error {
	ports := &l.shard.ports
	for _, entry := range batch {
		l.prefetcher.addHashEntry(&ports.byID, hashID(entry.portID))
	}
	l.prefetcher.loadLines()
	for _, entry := range batch {
		l.prefetcher.addLabelHead(ports, addIndexedRecord(&l.prefetcher, &ports.byID, &ports.records, hashID(entry.portID)))
	}
	l.prefetcher.loadLines()
	for _, entry := range batch {
		if slot := ports.findByID(entry.portID); slot != 0 {
			// No tenant of a loading shard has an index, which spares the lookup of the port's own.
			ports.updateLabel(&tenantWithoutIndex, slot, entry.label)
		} else if !l.shard.HasQuarantinedTenant() {
			return fmt.Errorf("label %q names unknown port %d", entry.label, entry.portID)
		}
	}
	return nil
}

// addLabelPage adds what an edit reads to find the page with the label of the port in slot.
func (p *Prefetcher) addLabelPage(ports *portTable, slot uint32) {
	if page := int(slot / slabPageSize); ports.labels != nil && page < len(ports.labels.heads.pages) {
		addRecords(p, &ports.labels.heads.pages[page], 1)
		addRecords(p, &ports.labels.heads.pageCaptureCounts[page], 1)
	}
}

// addLabelHead adds the start of the label of the port in slot, which may be 0.
func (p *Prefetcher) addLabelHead(ports *portTable, slot uint32) {
	if ports.labels == nil || slot == 0 {
		return
	}
	if head := ports.labels.getPages().findHead(slot); head != nil {
		addRecords(p, head, 1)
	}
}

// addLabelTail adds the first tail of the label of the port in slot, if it has one.
func (p *Prefetcher) addLabelTail(labels *labelTable, slot uint32) {
	if head := labels.getPages().findHead(slot); head != nil && head.getTailSlot() != 0 {
		addRecords(p, labels.tails.get(head.getTailSlot()), 1)
	}
}

// addLabelEntry adds the index entry of label, which may be empty.
func (p *Prefetcher) addLabelEntry(labels *labelTable, tenantID uint64, label []byte) {
	if len(label) > 0 {
		p.addHashEntry(&labels.byLabel, hashLabel(tenantID, label))
	}
}
