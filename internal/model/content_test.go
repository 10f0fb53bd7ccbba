package model

import (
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
	for message, load := range map[proto.Message]func([]byte) error{
		&statev1.Change{}:         applyRecord(1),
		&statev1.RegistryChange{}: applyRecord(SystemShard),
		&statev1.ShardChunk{}:     NewLoader(1, Options{}).Load,
		&statev1.RegistryChunk{}:  NewRegistryLoader().Load,
	} {
		for _, encoded := range encodeUnknownFields(message.ProtoReflect().Descriptor()) {
			err := load(encoded)
			require.ErrorIs(t, err, ErrUnknownContent)
			require.ErrorContains(t, err, "unknown field number 99")
		}
	}
}
