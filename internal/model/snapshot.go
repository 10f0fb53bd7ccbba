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
	tenantChunkResourceCount = 4096
	chunkPageCount           = 16
)

// Snapshot is an immutable capture of a Shard.
type Snapshot struct {
	header    *statev1.SnapshotHeader
	tenants   []capturedTenant
	ports     slabPages[portRecord]
	overflows slabPages[portOverflow]
	// deletedTenantIDs identifies the ports that the snapshot omits.
	deletedTenantIDs map[uint64]bool
}

type capturedTenant struct {
	id, version uint64
	rules       ruleset.Table
	routes      routeTable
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
			TenantCount:   uint64(s.TenantCount()),
			PortCount:     uint64(s.PortCount()),
		},
		tenants:          make([]capturedTenant, 0, s.TenantCount()),
		ports:            s.ports.records.capture(),
		overflows:        s.ports.overflows.capture(),
		deletedTenantIDs: map[uint64]bool{},
	}
	for _, tenant := range s.deletedTenants {
		snapshot.deletedTenantIDs[tenant.id] = true
	}
	for tenant := range s.Tenants() {
		rules := tenant.rules.Capture()
		snapshot.tenants = append(snapshot.tenants, capturedTenant{tenant.id, tenant.version, rules, tenant.routes})
	}
	return snapshot
}

// Chunks iterates over encoded statev1.ShardChunk messages, which the caller may
// retain. It may run concurrently with changes to the shard.
func (s *Snapshot) Chunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		chunk := &statev1.ShardChunk{Header: s.header}
		resourceCount := 0
		for i := range s.tenants {
			if resourceCount >= tenantChunkResourceCount {
				if !yield(chunk.MarshalVT()) {
					return
				}
				chunk = &statev1.ShardChunk{}
				resourceCount = 0
			}
			tenant := s.tenants[i].encode()
			chunk.Tenants = append(chunk.Tenants, tenant)
			resourceCount += 1 + len(tenant.Rules) + len(tenant.Routes)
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
	}
}

func (t *capturedTenant) encode() *statev1.Tenant {
	message := &statev1.Tenant{Id: t.id, Version: t.version}
	for rule := range t.rules.All() {
		message.Rules = append(message.Rules, rule.Encode())
	}
	for i := range t.routes {
		message.Routes = append(message.Routes, t.routes[i].toRoute().Encode())
	}
	return message
}

// encodePorts returns a chunk whose ports are stored in messages.
func (s *Snapshot) encodePorts(pages slabPages[portRecord], messages []statev1.Port) *statev1.ShardChunk {
	chunk := &statev1.ShardChunk{Ports: make([]*statev1.Port, 0, len(messages))}
	for _, page := range pages {
		for i := range page {
			if record := &page[i]; record.id != 0 && !s.deletedTenantIDs[record.tenantID] {
				message := &messages[len(chunk.Ports)]
				viewPort(record, s.overflows).encodeInto(message)
				message.TenantId = record.tenantID
				chunk.Ports = append(chunk.Ports, message)
			}
		}
	}
	return chunk
}
