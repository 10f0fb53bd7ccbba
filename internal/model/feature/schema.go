package feature

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknownField is wrapped by the error for a field that this build does not know.
var ErrUnknownField = errors.New("unknown field number")

// DisabledFieldError reports a field that this build knows, but that needs a higher feature version.
type DisabledFieldError struct {
	Field           protoreflect.FullName
	RequiredVersion Version
	CurrentVersion  Version
}

func (e *DisabledFieldError) Error() string {
	return fmt.Sprintf("%s: requires feature version %d; the cluster has version %d "+
		"until 'fathom cluster finalize' ends the upgrade", e.Field, e.RequiredVersion, e.CurrentVersion)
}

// Schema lists the fields of a message type, indexed by field number. It checks
// an encoding several times faster than reflection checks a decoded message.
type Schema struct {
	name   protoreflect.FullName
	fields []fieldSchema
}

// fieldSchema is the zero value for an unknown field number.
type fieldSchema struct {
	name    protoreflect.FullName
	version Version
	nested  *Schema
}

var schemaByName sync.Map

// GetSchema returns the schema of the type of message, which must not be recursive.
func GetSchema(message proto.Message) *Schema {
	descriptor := message.ProtoReflect().Descriptor()
	schema, found := schemaByName.Load(descriptor.FullName())
	if !found {
		schema, _ = schemaByName.LoadOrStore(descriptor.FullName(), compileSchema(descriptor))
	}
	return schema.(*Schema)
}

func compileSchema(descriptor protoreflect.MessageDescriptor) *Schema {
	schema := &Schema{name: descriptor.FullName()}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		compiled := fieldSchema{name: field.FullName(), version: getFieldVersion(schema.name, field.Number())}
		if field.Message() != nil {
			compiled.nested = compileSchema(field.Message())
		}
		for len(schema.fields) <= int(field.Number()) {
			schema.fields = append(schema.fields, fieldSchema{})
		}
		schema.fields[field.Number()] = compiled
	}
	return schema
}

// CheckFields returns an error if encoded is malformed or has a field that this
// build does not know, and a *DisabledFieldError if it has one that version lacks.
func (s *Schema) CheckFields(encoded []byte, version Version) error {
	for {
		encoded = s.skipShortFields(encoded, version)
		if len(encoded) == 0 {
			return nil
		}
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return fmt.Errorf("%s: %w", s.name, protowire.ParseError(tagSize))
		}
		if int(number) >= len(s.fields) || s.fields[number].version == 0 {
			return fmt.Errorf("%s: %w %d", s.name, ErrUnknownField, number)
		}
		field := &s.fields[number]
		if field.version > version {
			return &DisabledFieldError{Field: field.name, RequiredVersion: field.version, CurrentVersion: version}
		}
		value := encoded[tagSize:]
		valueSize := protowire.ConsumeFieldValue(number, wireType, value)
		if valueSize < 0 {
			return fmt.Errorf("%s: %w", field.name, protowire.ParseError(valueSize))
		}
		if field.nested != nil {
			content, _ := protowire.ConsumeBytes(value)
			if err := field.nested.CheckFields(content, version); err != nil {
				return err
			}
		}
		encoded = value[valueSize:]
	}
}

// skipShortFields skips the leading enabled fields that are numbers or short strings. They are nearly
// all of a snapshot, and this loop takes a third of the time of package protowire.
func (s *Schema) skipShortFields(encoded []byte, version Version) []byte {
	const continuationBit = 0x80
	for len(encoded) >= 2 && encoded[0] < continuationBit {
		number, wireType := protowire.DecodeTag(uint64(encoded[0]))
		if int(number) >= len(s.fields) {
			break
		}
		size := 2
		for encoded[size-1] >= continuationBit && size < min(len(encoded), binary.MaxVarintLen64) {
			size++
		}
		isShort := encoded[size-1] < continuationBit && wireType == protowire.VarintType
		if encoded[1] < continuationBit && wireType == protowire.BytesType {
			size += int(encoded[1])
			isShort = size <= len(encoded)
		}
		if field := &s.fields[number]; !isShort || field.nested != nil || field.version == 0 || field.version > version {
			break
		}
		encoded = encoded[size:]
	}
	return encoded
}
