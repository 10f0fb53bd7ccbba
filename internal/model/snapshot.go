package model

import (
	"iter"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/ruleset"
)

// SnapshotFormatVersion is the version of the shard and registry snapshot encodings.
const SnapshotFormatVersion = 1

// A chunk ends with the first tenant or slab page that reaches its limit.
const (
	maxChunkWeight = 4096
	chunkPageCount = 16
)

// Snapshot is an immutable capture of a Shard.
type Snapshot struct {
	header    *statev1.SnapshotHeader
	tenants   []capturedTenant
	ports     slabPages[portRecord]
	overflows slabPages[portOverflow]
	// deletedTenantIDs identifies the ports that the snapshot omits.
	deletedTenantIDs map[uint64]bool
	// labels is nil if the snapshot has no labels.
	labels iter.Seq2[uint64, []byte]
}

type capturedTenant struct {
	id, version uint64
	rules       ruleset.Table
	tables
}

// Capture returns the current state. It copies a header per tenant and a pointer
// per 256 ports; later changes copy what they modify.
func (s *Shard) Capture() *Snapshot {
	s.captureCount.Add(1)
	snapshot := &Snapshot{
		header: &statev1.SnapshotHeader{
			FormatVersion: SnapshotFormatVersion,
			ShardIndex:    uint32(s.index),
			NextCounter:   s.nextCounter,
			TenantCount:   uint64(s.TenantCount() + len(s.quarantine.tenantIDs)),
			PortCount:     uint64(s.PortCount()),
		},
		tenants:          make([]capturedTenant, 0, s.TenantCount()),
		ports:            s.ports.records.capture(),
		overflows:        s.ports.overflows.capture(),
		deletedTenantIDs: map[uint64]bool{},
	}
	// A port with a label shows that the cluster has feature version 5, and so that the reader knows these chunks.
	if s.HasPortLabels() && s.PortCount() > 0 {
		snapshot.labels = snapshot.iterateLabels(s.ports.labels.capture())
	}
	for _, tenant := range s.deletedTenants {
		snapshot.deletedTenantIDs[tenant.id] = true
	}
	for tenant := range s.Tenants() {
		rules := tenant.rules.Capture()
		snapshot.tenants = append(snapshot.tenants, capturedTenant{tenant.id, tenant.version, rules, tenant.tables})
	}
	for tenantID := range s.quarantine.tenantIDs {
		snapshot.tenants = append(snapshot.tenants, capturedTenant{id: tenantID, version: quarantinedVersion})
	}
	return snapshot
}

// Ports iterates over the captured ports in no particular order.
func (s *Snapshot) Ports() iter.Seq[Port] { return s.iteratePorts(s.ports) }

func (s *Snapshot) iteratePorts(pages slabPages[portRecord]) iter.Seq[Port] {
	return func(yield func(Port) bool) {
		for _, page := range pages {
			for i := range page {
				if record := &page[i]; record.id != 0 && !s.deletedTenantIDs[record.tenantID] && !yield(viewPort(record, s.overflows)) {
					return
				}
			}
		}
	}
}

// Chunks iterates over encoded statev1.ShardChunk messages, which the caller may
// retain. It may run concurrently with changes to the shard.
func (s *Snapshot) Chunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		chunk := &statev1.ShardChunk{Header: s.header}
		chunkWeight := 0
		for i := range s.tenants {
			if chunkWeight >= maxChunkWeight {
				if !yield(chunk.MarshalVT()) {
					return
				}
				chunk = &statev1.ShardChunk{}
				chunkWeight = 0
			}
			tenant, weight := s.tenants[i].encode()
			chunk.Tenants = append(chunk.Tenants, tenant)
			chunkWeight += weight
		}
		if !yield(chunk.MarshalVT()) {
			return
		}
		messages := make([]statev1.Port, min(int(s.header.PortCount), chunkPageCount*slabPageSize))
		for pages := range slices.Chunk(s.ports, chunkPageCount) {
			if chunk := s.encodePorts(pages, messages); len(chunk.Ports) > 0 && !yield(chunk.MarshalVT()) {
				return
			}
		}
		if s.labels != nil {
			s.encodeLabels(yield)
		}
	}
}

// computeChunkWeight returns the number of ordinary resources that take as much of a chunk as encoded does.
func computeChunkWeight(encoded *statev1.Resource) int {
	const bytesPerResource = 64
	return 1 + len(encoded.Body)/bytesPerResource
}

// splitResources groups resources into chunks.
func splitResources(resources iter.Seq[*statev1.Resource]) iter.Seq[[]*statev1.Resource] {
	return func(yield func([]*statev1.Resource) bool) {
		var chunk []*statev1.Resource
		chunkWeight := 0
		for encoded := range resources {
			if chunkWeight >= maxChunkWeight {
				if !yield(chunk) {
					return
				}
				chunk, chunkWeight = nil, 0
			}
			chunk, chunkWeight = append(chunk, encoded), chunkWeight+computeChunkWeight(encoded)
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}

// encode also returns the tenant's weight in a chunk, which is 1 for itself and for each ordinary resource.
func (t *capturedTenant) encode() (message *statev1.Tenant, weight int) {
	message = &statev1.Tenant{Id: t.id, Version: t.version}
	for rule := range t.rules.All() {
		message.Rules = append(message.Rules, rule.Encode())
	}
	return message, 1 + len(message.Rules) + t.encodeTables(message)
}

// encodePorts returns a chunk whose ports are stored in messages.
func (s *Snapshot) encodePorts(pages slabPages[portRecord], messages []statev1.Port) *statev1.ShardChunk {
	chunk := &statev1.ShardChunk{Ports: make([]*statev1.Port, 0, len(messages))}
	for port := range s.iteratePorts(pages) {
		message := &messages[len(chunk.Ports)]
		port.encodeInto(message)
		message.TenantId = port.TenantID()
		chunk.Ports = append(chunk.Ports, message)
	}
	return chunk
}
