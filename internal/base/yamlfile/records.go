package yamlfile

// The library takes 35 µs for one small struct, and keeps all events of a document in memory. A list of a million records
// needs this file's encoder. It handles the usual values, and passes each record with any other to the library.

import (
	"bufio"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// recordField is a field of a struct, as its tag describes it.
type recordField struct {
	key                string
	isOptional, isFlow bool
}

// recordCodec converts structs of one type. Each field needs a tag with its key, and no type may have a marshaler.
type recordCodec struct{ fields []recordField }

func newRecordCodec[Record any]() (codec recordCodec) {
	for field := range reflect.TypeFor[Record]().Fields() {
		parts := strings.Split(field.Tag.Get("yaml"), ",")
		codec.fields = append(codec.fields, recordField{parts[0], slices.Contains(parts, "omitempty"), slices.Contains(parts, "flow")})
	}
	return codec
}

// visitFields calls visit for each field that the library would encode, and returns false as soon as visit does.
func (c recordCodec) visitFields(record reflect.Value, visit func(recordField, reflect.Value) bool) bool {
	for index, field := range c.fields {
		value := record.Field(index)
		isEmpty := value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0
		if (!isEmpty || !field.isOptional) && !visit(field, reflect.Indirect(value)) {
			return false
		}
	}
	return true
}

// appendText returns false unless text is of a form that no YAML reader takes for another type.
func appendText(buffer []byte, text string, isInFlow bool) ([]byte, bool) {
	var dotCount, colonCount, letterCount, otherCount int
	for _, character := range []byte(text) {
		switch {
		case character == '.':
			dotCount++
		case character == ':':
			colonCount++
		case 'a' <= character && character <= 'z':
			letterCount++
		case character == '-' || character == '_':
			otherCount++
		case character < '0' || character > '9':
			return buffer, false
		}
	}
	switch {
	case colonCount > 0 && isInFlow:
		return append(append(append(buffer, '\''), text...), '\''), letterCount > 0 && otherCount == 0
	case colonCount > 0:
		// Without a letter, it could be a number in base 60.
		return append(buffer, text...), letterCount > 0 && otherCount == 0 && text[0] != ':' && text[len(text)-1] != ':'
	case text != "" && text[0] >= 'a':
		return append(buffer, text...), !slices.Contains(keywords, text)
	default:
		isIPv4Address := dotCount == 3 && letterCount+otherCount == 0 && text[0] != '.'
		// A UUID has more hyphens than a date.
		isUUID := len(text) == 36 && strings.Count(text, "-") == 4 && text[8] == '-' && text[0] != '-'
		return append(buffer, text...), isIPv4Address || isUUID
	}
}

var keywords = []string{"y", "n", "yes", "no", "on", "off", "true", "false", "null"}

// appendValue returns false for a value that needs the library.
func appendValue(buffer []byte, field recordField, value reflect.Value) (_ []byte, isSimple bool) {
	switch kind := value.Kind(); {
	case kind == reflect.String:
		return appendText(buffer, value.String(), false)
	case kind == reflect.Bool:
		return strconv.AppendBool(buffer, value.Bool()), true
	case value.CanUint():
		return strconv.AppendUint(buffer, value.Uint(), 10), true
	case !isStringList(value) || !field.isFlow:
		return buffer, false
	}
	buffer = append(buffer, '[')
	for index := range value.Len() {
		if index > 0 {
			buffer = append(buffer, ", "...)
		}
		if buffer, isSimple = appendText(buffer, value.Index(index).String(), true); !isSimple {
			return buffer, false
		}
	}
	return append(buffer, ']'), true
}

func isStringList(value reflect.Value) bool {
	return value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.String
}

// WriteRecords writes the lines that Encode produces for a top-level key whose value is records.
func WriteRecords[Record any](writer io.Writer, key string, records []Record) error {
	codec, output := newRecordCodec[Record](), bufio.NewWriterSize(writer, 64<<10)
	// Flush returns the error of any write.
	if _, _ = output.WriteString(key + ":"); len(records) == 0 {
		_, _ = output.WriteString(" []")
	}
	_ = output.WriteByte('\n')
	var lines []byte
	for index := range records {
		lines = lines[:0]
		indentation := "  - "
		isSimple := codec.visitFields(reflect.ValueOf(&records[index]).Elem(), func(field recordField, value reflect.Value) (isSimple bool) {
			lines, isSimple = appendValue(append(append(append(lines, indentation...), field.key...), ": "...), field, value)
			lines, indentation = append(lines, '\n'), "    "
			return isSimple
		})
		if !isSimple || len(lines) == 0 {
			encoded, err := Encode(map[string][]Record{key: records[index : index+1]})
			if err != nil {
				return err
			}
			lines = encoded[len(key+":\n"):]
		}
		_, _ = output.Write(lines)
	}
	return output.Flush()
}

// Convert returns value as the maps, lists and scalars that its YAML encoding has.
func Convert[Result any](value any) (converted Result, _ error) {
	var node yaml.Node
	if err := node.Encode(value); err != nil {
		return converted, err
	}
	return converted, node.Decode(&converted)
}

// ConvertRecords returns values whose JSON encoding is that of the result of Convert.
func ConvertRecords[Record any](records []Record) (converted []any, err error) {
	codec := newRecordCodec[Record]()
	converted = make([]any, len(records))
	for index := range records {
		values := map[string]any{}
		isSimple := codec.visitFields(reflect.ValueOf(&records[index]).Elem(), func(field recordField, value reflect.Value) bool {
			isSimple := value.Kind() == reflect.String || value.Kind() == reflect.Bool || value.CanUint() || isStringList(value) && value.Len() > 0
			if isSimple {
				values[field.key] = value.Interface()
			}
			return isSimple
		})
		if !isSimple {
			if values, err = Convert[map[string]any](records[index]); err != nil {
				return nil, err
			}
		}
		converted[index] = values
	}
	return converted, nil
}
