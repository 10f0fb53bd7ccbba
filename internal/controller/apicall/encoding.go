package apicall

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/model/feature"
)

// GeneratedMessage is a message with a generated encoder.
type GeneratedMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
}

// MustMarshal encodes a message with its generated method, which cannot fail.
func MustMarshal(message GeneratedMessage) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// EncodeRequest encodes request, and refuses it if it has a field that this build would ignore.
func EncodeRequest(request GeneratedMessage) ([]byte, error) {
	encoded := MustMarshal(request)
	return encoded, CheckFields(request, encoded, feature.Latest)
}

// CheckFields refuses encoded, the encoding of message, if it has a field that is unknown or that version lacks.
func CheckFields(message proto.Message, encoded []byte, version feature.Version) error {
	err := feature.GetSchema(message).CheckFields(encoded, version)
	if err == nil {
		return nil
	}
	if _, isDisabled := errors.AsType[*feature.DisabledFieldError](err); isDisabled {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}
