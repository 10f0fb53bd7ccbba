// Package output prints the results of client commands as tables or JSON.
package output

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Object is a command's result. Nested objects are Object values and lists are []any.
type Object map[string]any

// FromMessage converts every field of message, under its snake_case name. An
// absent optional field is nil. Unlike in the protobuf JSON mapping, 64-bit integers
// are numbers; only IDs, which may exceed 2^53, are strings.
func FromMessage(message proto.Message) Object {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(Object, fields.Len())
	for i := range fields.Len() {
		object[string(fields.Get(i).Name())] = convertField(reflected, fields.Get(i))
	}
	return object
}

func convertField(message protoreflect.Message, field protoreflect.FieldDescriptor) any {
	switch value := message.Get(field); {
	case field.IsList():
		list := value.List()
		elements := make([]any, list.Len())
		for index := range elements {
			elements[index] = convertValue(field, list.Get(index))
		}
		return elements
	case field.HasPresence() && !message.Has(field):
		return nil
	default:
		return convertValue(field, value)
	}
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch name := string(field.Name()); {
	case field.Message() != nil:
		return FromMessage(value.Message().Interface())
	case field.Kind() == protoreflect.Uint64Kind && (name == "id" || strings.HasSuffix(name, "_id")):
		return strconv.FormatUint(value.Uint(), 10)
	default:
		return value.Interface()
	}
}

// get returns the value at a dot-separated path, or nil.
func (o Object) get(path string) any {
	name, rest, isNested := strings.Cut(path, ".")
	if child, _ := o[name].(Object); isNested {
		return child.get(rest)
	}
	return o[name]
}

// Table selects part of an Object for text output.
type Table struct {
	// List is the field with a row per element. If it is "", the object is the only row.
	List string
	// Columns are paths in a row, separated by spaces. The last part of a path is its heading.
	Columns string
	// Computed has the columns that are no field of a row.
	Computed map[string]func(row Object) any
	// Title, if set, precedes the table.
	Title string
}

// WriteTables writes the tables with empty lines between them. It omits a table
// without rows unless it is the first.
func (o Object) WriteTables(writer io.Writer, tables ...Table) error {
	// A tabwriter writes each cell and its padding separately.
	buffered := bufio.NewWriter(writer)
	aligner := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for i, table := range tables {
		rowCount, newRowReader := o.selectRows(table)
		if i > 0 && rowCount == 0 {
			continue
		}
		if i > 0 {
			fmt.Fprintln(aligner)
		}
		if table.Title != "" {
			fmt.Fprintln(aligner, table.Title+":")
		}
		table.writeHeading(aligner)
		writeBlocks(aligner, rowCount, func(buffer *bytes.Buffer, first, end int) { table.writeRows(buffer, newRowReader(), first, end) })
	}
	return cmp.Or(aligner.Flush(), buffered.Flush())
}

// rowReader returns the row at index, which is valid until the next call.
type rowReader func(index int) any

func (o Object) selectRows(table Table) (rowCount int, newRowReader func() rowReader) {
	if messages, isMessageList := o[table.List].(messageList); isMessageList {
		return messages.Len(), func() rowReader { return messages.newRowReader(table) }
	}
	rows := []any{o}
	if table.List != "" {
		rows, _ = o[table.List].([]any)
	}
	return len(rows), func() rowReader { return func(index int) any { return rows[index] } }
}

func (t Table) writeHeading(writer io.Writer) {
	columns := strings.Fields(t.Columns)
	for i, column := range columns {
		columns[i] = strings.ToUpper(column[strings.LastIndexByte(column, '.')+1:])
	}
	if len(columns) > 0 {
		fmt.Fprintln(writer, strings.Join(columns, "\t"))
	}
}

// writeRows writes the rows from first to before end. A scalar row is a line by itself.
func (t Table) writeRows(writer io.Writer, readRow rowReader, first, end int) {
	columns := strings.Fields(t.Columns)
	cells := make([]string, len(columns))
	for index := first; index < end; index++ {
		row := readRow(index)
		object, isObject := row.(Object)
		if !isObject {
			fmt.Fprintln(writer, formatCell(row))
			continue
		}
		for i, column := range columns {
			if compute := t.Computed[column]; compute != nil {
				cells[i] = formatCell(compute(object))
			} else {
				cells[i] = formatCell(object.get(column))
			}
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
}

// formatCell quotes text that would otherwise control the terminal or break the table.
func formatCell(value any) string {
	var text string
	switch value := value.(type) {
	case nil:
	case string:
		text = value
	case []any:
		parts := make([]string, len(value))
		for i, element := range value {
			parts[i] = formatCell(element)
		}
		text = strings.Join(parts, ",")
	case map[string]uint32:
		var parts []string
		for _, key := range slices.Sorted(maps.Keys(value)) {
			parts = append(parts, fmt.Sprintf("%s=%d", key, value[key]))
		}
		text = strings.Join(parts, ",")
	case float64:
		text = strconv.FormatFloat(value, 'f', 2, 64)
	default:
		text = fmt.Sprint(value)
	}
	switch {
	case text == "":
		return "-"
	case strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return strconv.Quote(text)
	default:
		return text
	}
}
