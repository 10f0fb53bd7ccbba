package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model/resource"
)

// maxReservedPortCount bounds the memory that a header alone makes a Loader allocate.
const maxReservedPortCount = 1 << 22

// Field numbers of statev1.ShardChunk and statev1.Tenant.
const (
	chunkHeaderField       = 1
	chunkTenantsField      = 2
	chunkPortsField        = 3
	chunkLabelsField       = 4
	chunkHasAllLabelsField = 5

	tenantIDField        = 1
	tenantVersionField   = 2
	tenantRulesField     = 3
	tenantRoutesField    = 4
	tenantResourcesField = 5
)

// Loader builds a Shard from the chunks of a snapshot. It decodes one port, rule
// or route at a time into a reused message, because the garbage of decoding whole
// chunks would stay resident; see journal/decisions/replica-layout.md.
type Loader struct {
	// Failures, if set, makes a tenant that cannot be loaded a quarantined one, instead of an error or a panic.
	Failures *containment.Recorder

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
	// receivedPortCount includes the ports of quarantined tenants.
	receivedPortCount int
	// hasUnknownFields is set once a decoder has skipped a field.
	hasUnknownFields bool
	hasAllLabels     bool
}

// NewLoader returns a Loader for the tenant shard with this index.
func NewLoader(index int, options Options) *Loader { return &Loader{shard: NewShard(index, options)} }

// visitFields calls visit with each field of an encoded message: number is the
// value of a varint field, and content that of a length-delimited one.
func visitFields(encoded []byte, visit func(field protowire.Number, number uint64, content []byte) error) error {
	for len(encoded) > 0 {
		field, wireType, length := protowire.ConsumeTag(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		encoded = encoded[length:]
		var number uint64
		var content []byte
		switch wireType {
		case protowire.VarintType:
			number, length = protowire.ConsumeVarint(encoded)
		case protowire.BytesType:
			content, length = protowire.ConsumeBytes(encoded)
		default:
			length = protowire.ConsumeFieldValue(field, wireType, encoded)
		}
		if length < 0 {
			return protowire.ParseError(length)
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
	err := visitFields(encoded, func(field protowire.Number, number uint64, content []byte) error {
		switch {
		case field == chunkHeaderField:
			return l.loadHeader(content)
		case l.header == nil:
			return errMissingHeader
		case field == chunkTenantsField:
			return l.loadContained(func() error { return l.loadTenant(content) }, func() uint64 { return l.tenant.id })
		case field == chunkPortsField:
			return l.loadPort(content)
		case field == chunkLabelsField:
			return l.loadLabels(content)
		case field == chunkHasAllLabelsField:
			l.hasAllLabels = number != 0
			return nil
		}
		l.hasUnknownFields = true
		return nil
	})
	err = cmp.Or(err, l.insertPorts())
	if err != nil || l.hasUnknownFields {
		// The schema names an unknown field, but checking every chunk with it would take an eighth of the time.
		err = cmp.Or(resource.CheckContent(shardChunkSchema, encoded), err)
	}
	if err != nil {
		return fmt.Errorf("load chunk of shard %d: %w", l.shard.index, err)
	}
	return nil
}

type generatedMessage interface {
	proto.Message
	UnmarshalVT(encoded []byte) error
}

func (l *Loader) decodeMessage(message generatedMessage, encoded []byte) error {
	err := message.UnmarshalVT(encoded)
	l.recordUnknownFields(message)
	return err
}

// recordUnknownFields does not visit nested messages.
func (l *Loader) recordUnknownFields(message proto.Message) {
	l.hasUnknownFields = l.hasUnknownFields || len(message.ProtoReflect().GetUnknown()) > 0
}

func (l *Loader) loadHeader(encoded []byte) error {
	header := &statev1.SnapshotHeader{}
	if err := cmp.Or(l.decodeMessage(header, encoded), checkHeader(header, l.shard.index)); err != nil {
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
	buffer.id, buffer.version = 0, 0
	err := visitFields(encoded, func(field protowire.Number, number uint64, content []byte) error {
		switch field {
		case tenantIDField:
			buffer.id = number
		case tenantVersionField:
			buffer.version = number
		case tenantRulesField:
			return l.loadRule(content)
		case tenantRoutesField:
			return l.loadRoute(content)
		case tenantResourcesField:
			return l.loadResource(content)
		default:
			l.hasUnknownFields = true
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("tenant %d: %w", buffer.id, err)
	}
	if l.shard.Tenant(buffer.id) != nil {
		return fmt.Errorf("tenant %d appears twice", buffer.id)
	}
	if l.Failures != nil && buffer.version == quarantinedVersion {
		l.shard.quarantine.mayBeRepairable = true
		return errors.New("the source of the snapshot has quarantined the tenant")
	}
	tenant := l.shard.addTenant(buffer.id, buffer.version)
	containment.InjectPanic(containment.SiteSnapshotTenant, tenant.id)
	tenant.rules = buffer.rules.Extract()
	if l.shard.options.IndexRules {
		tenant.rules.UpdateIndex(math.MaxInt)
	}
	tenant.tables = buffer.extractTables()
	return nil
}

func (l *Loader) loadRule(encoded []byte) error {
	rule := &l.rule
	*rule = statev1.Rule{
		PortRanges:     rule.PortRanges[:0],
		RemotePrefixes: rule.RemotePrefixes[:0],
		RemoteTagIds:   rule.RemoteTagIds[:0],
		TargetTagIds:   rule.TargetTagIds[:0],
	}
	if err := l.decodeMessage(rule, encoded); err != nil {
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
	if err := l.decodeMessage(port, encoded); err != nil {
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
	l.receivedPortCount += len(ports)
	// In a loop of their own, the cache misses of these lookups overlap.
	var tenants [len(l.ports)]*Tenant
	for index := range ports {
		tenants[index] = l.shard.Tenant(ports[index].TenantId)
	}
	for _, tenant := range tenants {
		if tenant != nil {
			l.prefetcher.addLink(&l.shard.ports.tenantLists, tenant.firstPortSlot)
		}
	}
	l.prefetcher.loadLines()
	for index := range ports {
		port := &ports[index]
		tenant := tenants[index]
		if l.shard.quarantine.tenantIDs[port.TenantId] {
			continue
		}
		if tenant == nil {
			return fmt.Errorf("port %d names unknown tenant %d", port.Id, port.TenantId)
		}
		err := l.loadContained(func() error {
			containment.InjectPanic(containment.SiteSnapshotPort, tenant.id)
			return tenant.putPort(port, nil)
		}, tenant.ID)
		if err != nil {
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
	tenantCount, portCount := l.shard.TenantCount(), l.shard.PortCount()
	if l.shard.HasQuarantinedTenant() {
		tenantCount, portCount = tenantCount+len(l.shard.quarantine.tenantIDs), l.receivedPortCount
	}
	if uint64(tenantCount) != l.header.TenantCount || uint64(portCount) != l.header.PortCount {
		return nil, fmt.Errorf("snapshot has %d tenants and %d ports, expected %d and %d",
			tenantCount, portCount, l.header.TenantCount, l.header.PortCount)
	}
	if !l.hasAllLabels && l.shard.PortCount() > 0 {
		l.shard.ports.labels = nil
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
