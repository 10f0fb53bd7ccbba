package model

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// encodeUnknownFields returns an encoding of descriptor for each nested message that can have an unknown field.
func encodeUnknownFields(descriptor protoreflect.MessageDescriptor) [][]byte {
	encodings := [][]byte{append(protowire.AppendTag(nil, 99, protowire.VarintType), 1)}
	for index := range descriptor.Fields().Len() {
		if field := descriptor.Fields().Get(index); field.Message() != nil {
			for _, nested := range encodeUnknownFields(field.Message()) {
				tag := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
				encodings = append(encodings, protowire.AppendBytes(tag, nested))
			}
		}
	}
	return encodings
}

func TestUnknownFieldIsRefusedAtEveryDepth(t *testing.T) {
	applyRecord := func(shard int) func([]byte) error {
		return func(encoded []byte) error {
			return NewState(2, Options{}).ApplyBatch(shard, 1, []*feedv1.Record{{Index: 1, Data: encoded}}, nil)
		}
	}
	loadAfterHeader := func(encoded []byte) error {
		loader := NewLoader(1, Options{})
		loader.header = &statev1.SnapshotHeader{}
		return loader.Load(encoded)
	}
	for message, load := range map[proto.Message]func([]byte) error{
		&statev1.Change{}:         applyRecord(1),
		&statev1.RegistryChange{}: applyRecord(SystemShard),
		&statev1.ShardChunk{}:     loadAfterHeader,
		&statev1.RegistryChunk{}:  NewRegistryLoader().Load,
	} {
		for _, encoded := range encodeUnknownFields(message.ProtoReflect().Descriptor()) {
			err := load(encoded)
			require.ErrorIs(t, err, ErrUnknownContent)
			require.ErrorContains(t, err, "unknown field number 99")
		}
	}
}

func TestUnknownFieldInAnOtherwiseValidChunkIsRefused(t *testing.T) {
	tenantID := MakeID(1, 1)
	route := &statev1.Route{Prefix: EncodePrefix(netip.MustParsePrefix("10.0.0.0/8")), Subnet: true}
	route.Dns = &statev1.DnsSettings{}
	port := makeTestPort(MakeID(2, 1), 0, makeTestAddress(1))
	port.TenantId = tenantID
	chunk := &statev1.ShardChunk{
		Header:  &statev1.SnapshotHeader{FormatVersion: SnapshotFormatVersion, ShardIndex: 1},
		Tenants: []*statev1.Tenant{{Id: tenantID, Rules: []*statev1.Rule{{Id: 1}}, Routes: []*statev1.Route{route}}},
		Ports:   []*statev1.Port{port},
	}
	widget := putWidget(MakeID(3, 1), "::/0")
	chunk.Tenants[0].Resources = []*statev1.Resource{widget}
	loadChunk := func() error {
		encoded, err := chunk.MarshalVT()
		require.NoError(t, err)
		return NewLoader(1, Options{}).Load(encoded)
	}
	require.NoError(t, loadChunk())
	messages := []proto.Message{chunk, chunk.Header, chunk.Tenants[0], chunk.Tenants[0].Rules[0], route, route.Dns, widget, port}
	require.Len(t, messages, len(encodeUnknownFields(chunk.ProtoReflect().Descriptor())), "a nested message is missing")
	for _, message := range messages {
		message.ProtoReflect().SetUnknown(encodeUnknownFields(message.ProtoReflect().Descriptor())[0])
		require.ErrorIs(t, loadChunk(), ErrUnknownContent, "%T", message)
		message.ProtoReflect().SetUnknown(nil)
	}
}
