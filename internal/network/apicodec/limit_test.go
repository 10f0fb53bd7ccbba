package apicodec_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/network/apicodec"
)

var codecs = []connect.Codec{apicodec.Limited{Codec: apicodec.Binary{}}, apicodec.Limited{Codec: apicodec.JSON("json")}}

func newStreamRequest(operation *fathomv1.Operation, operationCount int) *fathomv1.StreamWritesRequest {
	request := &fathomv1.WriteRequest{Operations: slices.Repeat([]*fathomv1.Operation{operation}, operationCount)}
	return &fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{{Request: request}}}
}

func TestManyEmptyMessagesAreRefusedBeforeDecoding(t *testing.T) {
	// The JSON codec would write the default value of every field.
	for index, marshal := range []func(proto.Message) ([]byte, error){proto.Marshal, protojson.Marshal} {
		codec := codecs[index]
		data, err := marshal(newStreamRequest(&fathomv1.Operation{}, 150_000))
		require.NoError(t, err)
		require.Less(t, len(data), apicodec.MaxMessageSize)
		var decoded fathomv1.StreamWritesRequest
		require.ErrorContains(t, codec.Unmarshal(data, &decoded), "when decoded: the limit is", codec.Name())
		require.Empty(t, decoded.Writes)
	}
}

func TestWriteWithTheMostValuesIsDecoded(t *testing.T) {
	tags := slices.Repeat([]string{"a"}, 16)
	rule := &fathomv1.FirewallRule{
		Name:           "rule",
		Ports:          slices.Repeat([]string{"1"}, 64),
		RemotePrefixes: slices.Repeat([]string{"::/0"}, 64),
		RemoteTags:     tags,
		TargetTags:     tags,
	}
	expected := newStreamRequest(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}, 1000)
	for _, codec := range codecs {
		data, err := codec.Marshal(expected)
		require.NoError(t, err)
		require.Greater(t, len(data), apicodec.MaxUncheckedSize)
		var decoded fathomv1.StreamWritesRequest
		require.NoError(t, codec.Unmarshal(data, &decoded), codec.Name())
		require.True(t, expected.EqualVT(&decoded), codec.Name())
		require.Error(t, codec.Unmarshal(data[:len(data)-1], new(fathomv1.StreamWritesRequest)),
			"truncated %s", codec.Name())
	}
}
