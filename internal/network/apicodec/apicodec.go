// Package apicodec provides the Connect codecs of the public API.
package apicodec

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// MaxMessageSize is the largest request that a controller accepts, in bytes.
const MaxMessageSize = 4 << 20

// Binary is the protobuf codec. It uses a message's generated methods, which need no reflection.
type Binary struct{}

type generatedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Name implements connect.Codec.
func (Binary) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (Binary) Marshal(message any) ([]byte, error) {
	switch message := message.(type) {
	case generatedMessage:
		return message.MarshalVT()
	case proto.Message:
		return proto.Marshal(message)
	}
	return nil, newTypeError(message)
}

// Unmarshal implements connect.Codec.
func (Binary) Unmarshal(data []byte, message any) error {
	switch message := message.(type) {
	case generatedMessage:
		return message.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, message)
	}
	return newTypeError(message)
}

// JSON is a codec that writes snake_case field names and refuses unknown fields.
// Its value is the content subtype, such as "json".
type JSON string

// Name implements connect.Codec.
func (c JSON) Name() string { return string(c) }

// Marshal implements connect.Codec.
func (JSON) Marshal(message any) ([]byte, error) {
	protoMessage, ok := message.(proto.Message)
	if !ok {
		return nil, newTypeError(message)
	}
	data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(protoMessage)
	return omitEmptyMatchLists(data, protoMessage), err
}

// Unmarshal implements connect.Codec. It ignores a byte order mark.
func (JSON) Unmarshal(data []byte, message any) error {
	protoMessage, ok := message.(proto.Message)
	if !ok {
		return newTypeError(message)
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if err := protojson.Unmarshal(data, protoMessage); err != nil {
		return err
	}
	return checkMatchLists(data, protoMessage)
}

func newTypeError(message any) error { return fmt.Errorf("%T is not a protobuf message", message) }
