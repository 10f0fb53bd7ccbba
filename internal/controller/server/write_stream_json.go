package server

import (
	"bytes"
	"encoding/json"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/network/apicodec"
)

// decodingErrorField is the unknown field of a fathomv1.StreamedWrite that has the error of its undecodable request.
const decodingErrorField = protowire.MaxValidNumber

// streamJSONCodec is a JSON codec with which an undecodable request fails only its own write of a stream.
type streamJSONCodec struct{ apicodec.Limited }

// Unmarshal implements connect.Codec.
func (c streamJSONCodec) Unmarshal(data []byte, message any) error {
	err := c.Limited.Unmarshal(data, message)
	batch, isBatch := message.(*fathomv1.StreamWritesRequest)
	if err != nil && isBatch && c.CheckDecodedSize(data, batch.ProtoReflect().Descriptor()) == nil && c.decodeEachWrite(data, batch) {
		return nil
	}
	return err
}

// decodeEachWrite reports whether only requests are undecodable in data. Each write then has a sequence to answer.
func (c streamJSONCodec) decodeEachWrite(data []byte, batch *fathomv1.StreamWritesRequest) (isDecoded bool) {
	var fields map[string][]map[string]json.RawMessage
	if json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &fields) != nil || len(fields) != 1 {
		return false
	}
	batch.Reset()
	for _, writeFields := range fields["writes"] {
		encodedRequest := writeFields["request"]
		delete(writeFields, "request")
		write := &fathomv1.StreamedWrite{}
		if remainder, err := json.Marshal(writeFields); err != nil || c.Codec.Unmarshal(remainder, write) != nil {
			return false
		}
		request := &fathomv1.WriteRequest{}
		if err := c.Codec.Unmarshal(encodedRequest, request); err == nil {
			write.Request = request
		} else if encodedRequest != nil {
			tag := protowire.AppendTag(nil, decodingErrorField, protowire.BytesType)
			write.ProtoReflect().SetUnknown(protowire.AppendString(tag, err.Error()))
			isDecoded = true
		}
		batch.Writes = append(batch.Writes, write)
	}
	return isDecoded
}

// getDecodingError returns why streamJSONCodec has left write without a request, or nil.
func getDecodingError(write *fathomv1.StreamedWrite) error {
	if write.GetRequest() != nil {
		return nil
	}
	unknown := write.ProtoReflect().GetUnknown()
	number, _, tagSize := protowire.ConsumeTag(unknown)
	if number != decodingErrorField {
		return nil
	}
	message, _ := protowire.ConsumeString(unknown[tagSize:])
	return apierror.New(connect.CodeInvalidArgument, "request: %.500s", strings.ToValidUTF8(message, "\uFFFD"))
}
