package apicodec

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two encoded bytes can be a nested message, so MaxMessageSize alone does not bound a request's memory.
// Its decoded size counts messageOverhead bytes for each nested message, and fieldOverhead for each other value.
const (
	messageOverhead = 128
	fieldOverhead   = 16
	maxDecodedSize  = 16 << 20
	// MaxUncheckedSize is the length in bytes up to which no encoding can exceed the decoded size limit.
	MaxUncheckedSize = maxDecodedSize / messageOverhead * 2
)

// Limited is a Binary or JSON codec that refuses a message beyond the decoded size limit before it allocates it.
type Limited struct{ connect.Codec }

// Unmarshal implements connect.Codec.
func (c Limited) Unmarshal(data []byte, message any) error {
	if protoMessage, ok := message.(proto.Message); ok && len(data) > MaxUncheckedSize {
		if err := c.CheckDecodedSize(data, protoMessage.ProtoReflect().Descriptor()); err != nil {
			return err
		}
	}
	return c.Codec.Unmarshal(data, message)
}

// CheckDecodedSize returns an error if data, an encoding of descriptor's type, exceeds the limit.
func (c Limited) CheckDecodedSize(data []byte, descriptor protoreflect.MessageDescriptor) (err error) {
	var size int
	if _, isJSON := c.Codec.(JSON); isJSON {
		size = messageOverhead*bytes.Count(data, []byte("{")) + fieldOverhead*bytes.Count(data, []byte(","))
	} else {
		size, err = computeDecodedSize(data, descriptor)
	}
	if size > maxDecodedSize {
		return fmt.Errorf("request of %d bytes when decoded: the limit is %d", size, maxDecodedSize)
	}
	return err
}

func computeDecodedSize(data []byte, descriptor protoreflect.MessageDescriptor) (size int, err error) {
	for fields := descriptor.Fields(); len(data) > 0; {
		number, _, fieldLength := protowire.ConsumeField(data)
		if fieldLength < 0 {
			return 0, protowire.ParseError(fieldLength)
		}
		if field := fields.ByNumber(number); field == nil || field.Message() == nil {
			size += fieldOverhead
		} else {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagLength:fieldLength])
			nestedSize, err := computeDecodedSize(content, field.Message())
			if err != nil {
				return 0, err
			}
			size += messageOverhead + nestedSize
		}
		data = data[fieldLength:]
	}
	return size, nil
}
