package main

import (
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// attributes holds the values of one resource. An attribute has the name of its field in the API.
type attributes map[string]attr.Value

func (a attributes) getString(name string) string {
	value, _ := a[name].(types.String)
	return value.ValueString()
}

// selectChanged returns those of the named attributes whose planned value is known and differs from prior.
func (a attributes) selectChanged(prior attributes, names ...string) attributes {
	changed := attributes{}
	for _, name := range names {
		if !a[name].IsUnknown() && !a[name].Equal(prior[name]) {
			changed[name] = a[name]
		}
	}
	return changed
}

func (a attributes) listNames() []string { return slices.Sorted(maps.Keys(a)) }

// fillMessage sets each field of message for which values has a known attribute, and returns message.
func fillMessage[Message proto.Message](message Message, values attributes) Message {
	reflected := message.ProtoReflect()
	for name, value := range values {
		field := reflected.Descriptor().Fields().ByName(protoreflect.Name(name))
		if field == nil || name == idAttribute || value.IsNull() || value.IsUnknown() {
			continue
		}
		switch value := value.(type) {
		case types.String:
			reflected.Set(field, protoreflect.ValueOfString(value.ValueString()))
		case types.Bool:
			reflected.Set(field, protoreflect.ValueOfBool(value.ValueBool()))
		case types.Int64:
			number := protoreflect.ValueOfUint64(uint64(value.ValueInt64()))
			if field.Kind() == protoreflect.Uint32Kind {
				number = protoreflect.ValueOfUint32(uint32(value.ValueInt64()))
			}
			reflected.Set(field, number)
		case interface{ Elements() []attr.Value }:
			for _, element := range value.Elements() {
				reflected.Mutable(field).List().Append(protoreflect.ValueOfString(element.(types.String).ValueString()))
			}
		}
	}
	return message
}

// readMessage returns the fields of message, and of the messages in it, that have an attribute in definitions.
func readMessage(message protoreflect.Message, definitions map[string]schema.Attribute) attributes {
	values := attributes{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		switch {
		case field.Message() != nil && !field.IsList():
			maps.Copy(values, readMessage(message.Get(field).Message(), definitions))
		case definitions[name] != nil && name != idAttribute:
			values[name] = convertField(message.Get(field), definitions[name])
		}
	}
	return values
}

// convertField returns value as the attribute that definition describes. An empty list or string is null,
// as in a configuration that omits it, unless the provider computes the attribute.
func convertField(value protoreflect.Value, definition schema.Attribute) attr.Value {
	switch definition.(type) {
	case schema.StringAttribute:
		if value.String() == "" && !definition.IsComputed() {
			return types.StringNull()
		}
		return types.StringValue(value.String())
	case schema.BoolAttribute:
		return types.BoolValue(value.Bool())
	case schema.Int64Attribute:
		return types.Int64Value(int64(value.Uint()))
	}
	var elements []attr.Value
	for index := range value.List().Len() {
		elements = append(elements, types.StringValue(value.List().Get(index).String()))
	}
	_, isSet := definition.(schema.SetAttribute)
	switch {
	case isSet && elements == nil:
		return types.SetNull(types.StringType)
	case isSet:
		return types.SetValueMust(types.StringType, elements)
	case elements == nil:
		return types.ListNull(types.StringType)
	default:
		return types.ListValueMust(types.StringType, elements)
	}
}
