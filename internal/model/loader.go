package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// maxReservedPortCount bounds the memory that a header alone makes a Loader allocate.
const maxReservedPortCount = 1 << 22

// Field numbers of statev1.ShardChunk and statev1.Tenant.
const (
	chunkHeaderField  = 1
	chunkTenantsField = 2
	chunkPortsField   = 3

	tenantIDField      = 1
	tenantVersionField = 2
	tenantRulesField   = 3
	tenantRoutesField  = 4
)

// Loader builds a Shard from the chunks of a snapshot. It decodes one port, rule
// or route at a time into a reused message, because the garbage of decoding whole
// chunks would stay resident; see journal/replica-layout.md.
type Loader struct {
	shard       *Shard
	header      *statev1.SnapshotHeader
	rule        statev1.Rule
	route       statev1.Route
	decodedRule Rule
	// tenant collects the tables that are then copied at their exact size.
	tenant Tenant
	// The first portCount of ports wait to be inserted together, so that their cache misses overlap.
	ports      [32]statev1.Port
	portCount  int
	prefetcher Prefetcher
}

// NewLoader returns a Loader for the tenant shard with this index.
func NewLoader(index int, options Options) *Loader { return &Loader{shard: NewShard(index, options)} }

// visitFields calls visit with each field of an encoded message: number is the
// value of a varint field, and content that of a length-delimited one.
func visitFields(encoded []byte, visit func(field protowire.Number, number uint64, content []byte) error) error {
	for len(encoded) > 0 {
		field, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		_, _, tagLength := protowire.ConsumeTag(encoded)
		var number uint64
		var content []byte
		switch wireType {
		case protowire.VarintType:
			number, _ = protowire.ConsumeVarint(encoded[tagLength:])
		case protowire.BytesType:
			content, _ = protowire.ConsumeBytes(encoded[tagLength:])
		}
		if err := visit(field, number, content); err != nil {
			return err
		}
		encoded = encoded[length:]
	}
	return nil
}

// Load adds the next chunk, and does not retain it.
func (l *Loader) Load(encoded []byte) error {
	if err := checkContent(shardChunkSchema, encoded); err != nil {
		return fmt.Errorf("snapshot of shard %d: %w", l.shard.index, err)
	}
	err := visitFields(encoded, func(field protowire.Number, _ uint64, content []byte) error {
		switch {
		case field == chunkHeaderField:
			return l.loadHeader(content)
		case l.header == nil:
			return errMissingHeader
		case field == chunkTenantsField:
			return l.loadTenant(content)
		case field == chunkPortsField:
			return l.loadPort(content)
		}
		return nil
	})
	if err := cmp.Or(err, l.insertPorts()); err != nil {
		return fmt.Errorf("load chunk of shard %d: %w", l.shard.index, err)
	}
	return nil
}

func (l *Loader) loadHeader(encoded []byte) error {
	header := &statev1.SnapshotHeader{}
	if err := cmp.Or(header.UnmarshalVT(encoded), checkHeader(header, l.shard.index)); err != nil {
		return err
	}
	l.header = header
	l.shard.nextCounter = header.NextCounter
	portCount := int(min(header.PortCount, maxReservedPortCount))
	l.shard.ports.byID.reserve(portCount)
	l.shard.ports.byAddress.reserve(portCount)
	return nil
}

func (l *Loader) loadTenant(encoded []byte) error {
	buffer := &l.tenant
	*buffer = Tenant{shard: l.shard, routes: buffer.routes[:0], rules: buffer.rules}
	err := visitFields(encoded, func(field protowire.Number, number uint64, content []byte) error {
		switch field {
		case tenantIDField:
			buffer.id = number
		case tenantVersionField:
			buffer.version = number
		case tenantRulesField:
			return l.loadRule(content)
		case tenantRoutesField:
			l.route = statev1.Route{Prefix: l.route.Prefix[:0]}
			if err := l.route.UnmarshalVT(content); err != nil {
				return err
			}
			return buffer.putRoute(&l.route, nil)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("tenant %d: %w", buffer.id, err)
	}
	if l.shard.Tenant(buffer.id) != nil {
		return fmt.Errorf("tenant %d appears twice", buffer.id)
	}
	tenant := l.shard.addTenant(buffer.id, buffer.version)
	tenant.rules = buffer.rules.Extract()
	if l.shard.options.IndexRules {
		tenant.rules.UpdateIndex(math.MaxInt)
	}
	tenant.routes = slices.Clone(buffer.routes)
	return nil
}

func (l *Loader) loadRule(encoded []byte) error {
	rule := &l.rule
	*rule = statev1.Rule{
		PortRanges: rule.PortRanges[:0], RemotePrefixes: rule.RemotePrefixes[:0],
		RemoteTagIds: rule.RemoteTagIds[:0], TargetTagIds: rule.TargetTagIds[:0],
	}
	if err := rule.UnmarshalVT(encoded); err != nil {
		return err
	}
	if err := l.decodedRule.Decode(rule); err != nil {
		return err
	}
	return l.tenant.rules.InsertCopy(l.decodedRule)
}

func (l *Loader) loadPort(encoded []byte) error {
	port := &l.ports[l.portCount]
	*port = statev1.Port{
		Ipv4Addresses: port.Ipv4Addresses[:0],
		Ipv6Addresses: port.Ipv6Addresses[:0],
		Mac:           port.Mac[:0],
		TagIds:        port.TagIds[:0],
	}
	if err := port.UnmarshalVT(encoded); err != nil {
		return err
	}
	l.prefetcher.addPortInsertion(&l.shard.ports, port.TenantId, port)
	l.portCount++
	if l.portCount < len(l.ports) {
		return nil
	}
	return l.insertPorts()
}

func (l *Loader) insertPorts() error {
	ports := l.ports[:l.portCount]
	l.portCount = 0
	l.prefetcher.loadLines()
	for index := range ports {
		port := &ports[index]
		tenant := l.shard.Tenant(port.TenantId)
		if tenant == nil {
			return fmt.Errorf("port %d names unknown tenant %d", port.Id, port.TenantId)
		}
		if err := tenant.putPort(port, nil); err != nil {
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

var errMissingHeader = errors.New("snapshot does not start with a header")

func checkHeader(header *statev1.SnapshotHeader, shardIndex int) error {
	switch {
	case header == nil:
		return errMissingHeader
	case header.FormatVersion != SnapshotFormatVersion:
		return fmt.Errorf("snapshot has format version %d, expected %d: %w",
			header.FormatVersion, SnapshotFormatVersion, ErrUnknownContent)
	case int(header.ShardIndex) != shardIndex:
		return fmt.Errorf("snapshot is of shard %d, expected %d", header.ShardIndex, shardIndex)
	}
	return nil
}
