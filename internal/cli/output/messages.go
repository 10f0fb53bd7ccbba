package output

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// messageList stands for a list of objects, each of which is converted only when it is written. As Object values, a
// million ports would take 2 GB.
type messageList struct {
	protoreflect.List
	// sortedFields has the fields of an element in order of name.
	sortedFields []protoreflect.FieldDescriptor
}

// FromPage is FromMessage for a result that is only written, and whose lists of messages may be long.
func FromPage(page proto.Message) Object {
	object := Object{}
	for _, field := range listSortedFields(page.ProtoReflect().Descriptor()) {
		if field.IsList() && field.Message() != nil {
			object[string(field.Name())] = messageList{page.ProtoReflect().Get(field).List(), listSortedFields(field.Message())}
		} else {
			object[string(field.Name())] = convertField(page.ProtoReflect(), field)
		}
	}
	return object
}

func listSortedFields(descriptor protoreflect.MessageDescriptor) (fields []protoreflect.FieldDescriptor) {
	for index := range descriptor.Fields().Len() {
		fields = append(fields, descriptor.Fields().Get(index))
	}
	slices.SortFunc(fields, func(a, b protoreflect.FieldDescriptor) int {
		return strings.Compare(string(a.Name()), string(b.Name()))
	})
	return fields
}

// newRowReader converts only the fields that table needs.
func (l messageList) newRowReader(table Table) rowReader {
	fields := slices.DeleteFunc(slices.Clone(l.sortedFields), func(field protoreflect.FieldDescriptor) bool {
		return table.Computed == nil && !slices.ContainsFunc(strings.Fields(table.Columns), func(column string) bool {
			name, _, _ := strings.Cut(column, ".")
			return name == string(field.Name())
		})
	})
	row := Object{}
	return func(index int) any {
		message := l.Get(index).Message()
		for _, field := range fields {
			row[string(field.Name())] = convertField(message, field)
		}
		return row
	}
}
