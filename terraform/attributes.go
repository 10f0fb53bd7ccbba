package main

import (
	"context"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-go/tftypes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// attributes holds the values of one resource. An attribute has the name of its field in the API.
type attributes map[string]attr.Value

func (a attributes) getString(name string) string {
	value, _ := a[name].(types.String)
	return value.ValueString()
}

func (a attributes) getBool(name string) bool {
	value, _ := a[name].(types.Bool)
	return value.ValueBool()
}

// collection is a list or a set.
type collection interface{ Elements() []attr.Value }

// getStrings returns the known elements of a list or set.
func (a attributes) getStrings(name string) (elements []string) {
	for _, element := range a[name].(collection).Elements() {
		if !element.IsUnknown() {
			elements = append(elements, element.(types.String).ValueString())
		}
	}
	return elements
}

// isKnown is also false for a collection with an unknown element.
func (a attributes) isKnown(name string) bool {
	elements, isCollection := a[name].(collection)
	return !a[name].IsUnknown() && (!isCollection || !slices.ContainsFunc(elements.Elements(), attr.Value.IsUnknown))
}

// replaceUnknown replaces each unknown attribute with its value in source, or else with null.
func (a attributes) replaceUnknown(source attributes) {
	ctx := context.Background()
	for name, value := range a {
		switch valueType := value.Type(ctx); {
		case !value.IsUnknown():
		case source[name] != nil:
			a[name] = source[name]
		default:
			// Every type has a null value.
			a[name], _ = valueType.ValueFromTerraform(ctx, tftypes.NewValue(valueType.TerraformType(ctx), nil))
		}
	}
}

// selectSettings omits the attributes that identify a resource or describe its last write.
func (a attributes) selectSettings() attributes {
	settings := maps.Clone(a)
	for _, name := range []string{idAttribute, inForceAttribute, "tenant", "name"} {
		delete(settings, name)
	}
	return settings
}

// selectChanged returns those of the named attributes, or of all, whose planned value is known and differs from prior.
func (a attributes) selectChanged(prior attributes, names ...string) attributes {
	changed := attributes{}
	for name, value := range a {
		if (names == nil || slices.Contains(names, name)) && !value.IsUnknown() && !value.Equal(prior[name]) {
			changed[name] = value
		}
	}
	return changed
}

// addNewName adds the field new_name of an update if planned and prior have different names.
func (a attributes) addNewName(planned, prior attributes) {
	if !planned.hasSameName(prior) {
		a["new_name"] = planned["name"]
	}
}

func newStringList(texts []string) types.List {
	elements := make([]attr.Value, len(texts))
	for index, text := range texts {
		elements[index] = types.StringValue(text)
	}
	return types.ListValueMust(types.StringType, elements)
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
		case collection:
			for _, element := range values.getStrings(name) {
				reflected.Mutable(field).List().Append(protoreflect.ValueOfString(element))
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
