package sessioncodec

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func setNonzeroValue(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	if field.Message() != nil && !field.IsList() {
		nested := message.Mutable(field).Message()
		setNonzeroValue(nested, nested.Descriptor().Fields().Get(0))
		return
	}
	values := map[protoreflect.Kind]any{
		protoreflect.Uint64Kind: uint64(1), protoreflect.Uint32Kind: uint32(1), protoreflect.BoolKind: true,
		protoreflect.BytesKind: []byte{1, 1}, protoreflect.StringKind: "a",
	}
	if field.IsList() {
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	} else {
		message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
	}
}

// A change to a field that HashPort omits would not reach a crowded host.
func TestPortDigestCoversEveryField(t *testing.T) {
	newPort := func() *sessionv1.Port { return &sessionv1.Port{Addresses: []*sessionv1.PortAddress{{}}} }
	original := HashPort(newPort())
	fields := newPort().ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		port := newPort()
		setNonzeroValue(port.ProtoReflect(), fields.Get(index))
		require.NotEqual(t, original.Own, HashPort(port).Own, fields.Get(index).Name())
	}
	fields = newPort().Addresses[0].ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		port, name := newPort(), fields.Get(index).Name()
		setNonzeroValue(port.Addresses[0].ProtoReflect(), fields.Get(index))
		require.Equal(t, name == "prefix", original.Own != HashPort(port).Own, name)
		require.Equal(t, name != "repeats_dns", original.Complete != HashPort(port).Complete, name)
	}
}
