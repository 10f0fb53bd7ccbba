package model

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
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
}

type capturedTenant struct {
	id, version uint64
	rules       ruleTable
	routes      routeTable
}

// Capture returns the current state. It copies a header per tenant and a pointer
// per 256 ports; later changes copy what they modify.
func (s *Shard) Capture() *Snapshot {
	s.captureCount.Add(1)
	snapshot := &Snapshot{
		header: &statev1.SnapshotHeader{
			FormatVersion: SnapshotFormatVersion, ShardIndex: uint32(s.index), NextCounter: s.nextCounter,
			TenantCount: uint64(len(s.tenants)), PortCount: uint64(s.PortCount()),
		},
		tenants:   make([]capturedTenant, 0, len(s.tenants)),
		ports:     s.ports.records.capture(),
		overflows: s.ports.overflows.capture(),
	}
	for _, tenant := range s.tenants {
		rules := ruleTable{records: tenant.rules.records, terms: tenant.rules.terms}
		snapshot.tenants = append(snapshot.tenants, capturedTenant{tenant.id, tenant.version, rules, tenant.routes})
	}
	return snapshot
}

// Chunks iterates over encoded statev1.ShardChunk messages, which the caller may
// retain. It may run concurrently with changes to the shard.
func (s *Snapshot) Chunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		chunk, resourceCount := &statev1.ShardChunk{Header: s.header}, 0
		for i := range s.tenants {
			if resourceCount >= tenantChunkResourceCount {
				if !yield(chunk.MarshalVT()) {
					return
				}
				chunk, resourceCount = &statev1.ShardChunk{}, 0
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
	for rule := range t.rules.iterate() {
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
			if record := &page[i]; record.id != 0 {
				message := &messages[len(chunk.Ports)]
				viewPort(record, s.overflows).encodeInto(message)
				message.TenantId = record.tenantID
				chunk.Ports = append(chunk.Ports, message)
			}
		}
	}
	return chunk
}

// Loader builds a Shard from the chunks of a snapshot.
type Loader struct {
	shard  *Shard
	header *statev1.SnapshotHeader
}

// NewLoader returns a Loader for the tenant shard with this index.
func NewLoader(index int, options Options) *Loader { return &Loader{shard: NewShard(index, options)} }

// Load adds the next chunk, and does not retain it.
func (l *Loader) Load(encoded []byte) error {
	var chunk statev1.ShardChunk
	if err := chunk.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode snapshot chunk: %w", err)
	}
	if l.header == nil {
		if err := checkHeader(chunk.Header, l.shard.index); err != nil {
			return err
		}
		l.header, l.shard.nextCounter = chunk.Header, chunk.Header.NextCounter
	}
	for _, tenant := range chunk.Tenants {
		if err := l.loadTenant(tenant); err != nil {
			return fmt.Errorf("snapshot tenant %d: %w", tenant.Id, err)
		}
	}
	for _, port := range chunk.Ports {
		tenant := l.shard.tenants[port.TenantId]
		if tenant == nil {
			return fmt.Errorf("snapshot port %d names unknown tenant %d", port.Id, port.TenantId)
		}
		if err := tenant.putPort(port, nil); err != nil {
			return fmt.Errorf("snapshot tenant %d: %w", tenant.id, err)
		}
	}
	return nil
}

func (l *Loader) loadTenant(message *statev1.Tenant) error {
	if l.shard.tenants[message.Id] != nil {
		return errors.New("tenant appears twice")
	}
	tenant := l.shard.addTenant(message.Id, message.Version)
	tenant.rules.records = make([]ruleRecord, 0, len(message.Rules))
	tenant.routes = make(routeTable, 0, len(message.Routes))
	for _, rule := range message.Rules {
		if err := tenant.rules.insert(rule); err != nil {
			return err
		}
	}
	for _, route := range message.Routes {
		if err := tenant.putRoute(route, nil); err != nil {
			return err
		}
	}
	return nil
}

// Finish returns the shard, or an error if chunks are missing.
func (l *Loader) Finish() (*Shard, error) {
	if err := checkHeader(l.header, l.shard.index); err != nil {
		return nil, err
	}
	if uint64(l.shard.TenantCount()) != l.header.TenantCount || uint64(l.shard.PortCount()) != l.header.PortCount {
		return nil, fmt.Errorf("snapshot has %d tenants and %d ports, expected %d and %d",
			l.shard.TenantCount(), l.shard.PortCount(), l.header.TenantCount, l.header.PortCount)
	}
	return l.shard, nil
}

func checkHeader(header *statev1.SnapshotHeader, shardIndex int) error {
	switch {
	case header == nil:
		return errors.New("snapshot does not start with a header")
	case header.FormatVersion != SnapshotFormatVersion:
		return fmt.Errorf("snapshot has format version %d, expected %d", header.FormatVersion, SnapshotFormatVersion)
	case int(header.ShardIndex) != shardIndex:
		return fmt.Errorf("snapshot is of shard %d, expected %d", header.ShardIndex, shardIndex)
	}
	return nil
}
