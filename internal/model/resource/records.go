package resource

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
)

// Body is the message of package statev1 that stores one resource.
type Body interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

// Record is the decoded form of one resource. It is immutable, because captures share it.
type Record interface {
	// Encode returns the message that decodes to an equal record.
	Encode() Body
	// EstimateBytes returns about the memory that the record points to.
	EstimateBytes() int
	// AddEffect adds the flows that the creation or deletion of the record may alter.
	AddEffect(effect *Effect)
}

// NewPut returns the mutation that creates or replaces a resource.
func NewPut(kind KindID, id uint64, record Record) *statev1.Resource {
	return &statev1.Resource{Kind: uint32(kind), Id: id, Body: encodeRecord(record)}
}

// NewDeletion returns the mutation that deletes a resource.
func NewDeletion(kind KindID, id uint64) *statev1.Resource {
	return &statev1.Resource{Kind: uint32(kind), Id: id, IsDeleted: true}
}

// WrapMutation returns mutation as an element of a tenant's change. A change of the system shard lists it directly.
func WrapMutation(mutation *statev1.Resource) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_Resource{Resource: mutation}}
}

func encodeRecord(record Record) []byte {
	body, err := record.Encode().MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("resource: encode %T: %v", record, err))
	}
	return body
}

// Records is a Table that is indexed by ID. Len, Get and All treat a nil pointer as an empty table.
type Records[T Record] struct {
	decode func(body []byte) (T, error)
	// entries is ordered by ID. IDs ascend, so a creation appends.
	entries   []recordEntry[T]
	byteCount int
}

type recordEntry[T Record] struct {
	id     uint64
	record T
}

// NewRecords returns an empty table. decode gets only messages that have no unknown field, and may retain them.
func NewRecords[T Record, Message any, Pointer interface {
	*Message
	Body
}](decode func(Pointer) (T, error)) *Records[T] {
	return &Records[T]{decode: func(body []byte) (record T, err error) {
		message := Pointer(new(Message))
		if err := cmp.Or(CheckContent(feature.GetSchema(message), body), message.UnmarshalVT(body)); err != nil {
			return record, err
		}
		return decode(message)
	}}
}

func (r *Records[T]) getEntries() []recordEntry[T] {
	if r == nil {
		return nil
	}
	return r.entries
}

func (r *Records[T]) findIndex(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(r.getEntries(), id, func(entry recordEntry[T], id uint64) int {
		return cmp.Compare(entry.id, id)
	})
}

// Len returns the number of records.
func (r *Records[T]) Len() int { return len(r.getEntries()) }

// Get returns the record with this ID.
func (r *Records[T]) Get(id uint64) (record T, found bool) {
	index, found := r.findIndex(id)
	if !found {
		return record, false
	}
	return r.entries[index].record, true
}

// All iterates over the IDs and records, in order of ID.
func (r *Records[T]) All() iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) {
		for _, entry := range r.getEntries() {
			if !yield(entry.id, entry.record) {
				return
			}
		}
	}
}

// Put implements Table.
func (r *Records[T]) Put(id uint64, body []byte, effect *Effect) (undo func(), err error) {
	record, err := r.decode(body)
	if err != nil {
		return nil, err
	}
	return r.replaceEntry(id, []recordEntry[T]{{id, record}}, effect), nil
}

// Delete implements Table.
func (r *Records[T]) Delete(id uint64, effect *Effect) (undo func(), err error) {
	if _, found := r.findIndex(id); !found {
		return nil, errors.New("does not exist")
	}
	return r.replaceEntry(id, nil, effect), nil
}

// replaceEntry replaces the entry with this ID, if there is one, with replacement, which has at most one element.
func (r *Records[T]) replaceEntry(id uint64, replacement []recordEntry[T], effect *Effect) (undo func()) {
	index, found := r.findIndex(id)
	var previous []recordEntry[T]
	if found {
		previous = []recordEntry[T]{r.entries[index]}
	}
	r.entries = slices.Replace(r.entries, index, index+len(previous), replacement...)
	r.accountForEntries(previous, -1, effect)
	r.accountForEntries(replacement, 1, effect)
	return func() { r.replaceEntry(id, previous, nil) }
}

// accountForEntries updates the size and effect for entries that were added (delta 1) or removed (delta -1).
func (r *Records[T]) accountForEntries(entries []recordEntry[T], delta int, effect *Effect) {
	for _, entry := range entries {
		r.byteCount += delta * (int(unsafe.Sizeof(entry)) + entry.record.EstimateBytes())
		if effect != nil {
			entry.record.AddEffect(effect)
		}
	}
}

// Encode implements Table.
func (r *Records[T]) Encode() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for id, record := range r.All() {
			if !yield(id, encodeRecord(record)) {
				return
			}
		}
	}
}

// Clone implements Table.
func (r *Records[T]) Clone() Table {
	return &Records[T]{decode: r.decode, entries: slices.Clone(r.entries), byteCount: r.byteCount}
}

// EstimateBytes implements Table.
func (r *Records[T]) EstimateBytes() int { return r.byteCount }
