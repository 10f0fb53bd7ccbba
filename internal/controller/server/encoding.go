package server

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/model/feature"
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
	return encoded, checkFields(request, encoded, feature.Latest)
}

// checkFields refuses encoded, the encoding of message, if it has a field that is unknown or that version lacks.
func checkFields(message proto.Message, encoded []byte, version feature.Version) error {
	err := feature.GetSchema(message).CheckFields(encoded, version)
	if err == nil {
		return nil
	}
	if _, isDisabled := errors.AsType[*feature.DisabledFieldError](err); isDisabled {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}
