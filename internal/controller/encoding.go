package controller

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

type generatedMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
}

// mustMarshal encodes a message with its generated method, which cannot fail.
func mustMarshal(message generatedMessage) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// encodeRequest encodes request, and refuses it if it has a field that this build would ignore.
func encodeRequest(request generatedMessage) ([]byte, error) {
	encoded := mustMarshal(request)
	return encoded, checkUnknownFields(request.ProtoReflect().Descriptor(), encoded)
}

// checkUnknownFields reads the encoding, which is several times faster than reflection on the message.
func checkUnknownFields(descriptor protoreflect.MessageDescriptor, encoded []byte) error {
	for fields := descriptor.Fields(); len(encoded) > 0; {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		field := fields.ByNumber(number)
		if field == nil {
			return newError(connect.CodeInvalidArgument, "%s: unknown field number %d", descriptor.FullName(), number)
		}
		value := encoded[tagSize:]
		if nested := field.Message(); nested != nil {
			content, _ := protowire.ConsumeBytes(value)
			if err := checkUnknownFields(nested, content); err != nil {
				return err
			}
		}
		encoded = value[protowire.ConsumeFieldValue(number, wireType, value):]
	}
	return nil
}
