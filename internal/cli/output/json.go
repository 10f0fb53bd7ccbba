package output

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"sync"
)

// WriteJSON writes the object with sorted keys and indentation, and a newline.
func (o Object) WriteJSON(writer io.Writer) error {
	w := newJSONWriter(writer)
	w.writeValue(o, 0)
	w.writeLineBreak(0)
	return cmp.Or(w.err, w.output.Flush())
}

// jsonWriter leaves only the leaf values to encoding/json, whose encoding of
// maps and separate indentation pass would dominate the time of a long list.
type jsonWriter struct {
	output      *bufio.Writer
	leaf        bytes.Buffer
	leafEncoder *json.Encoder
	err         error
}

func newJSONWriter(writer io.Writer) *jsonWriter {
	w := &jsonWriter{output: bufio.NewWriterSize(writer, 64<<10)}
	w.leafEncoder = json.NewEncoder(&w.leaf)
	w.leafEncoder.SetEscapeHTML(false)
	return w
}

func (w *jsonWriter) writeMessages(messages messageList, depth int) {
	var mutex sync.Mutex
	w.writeText("[")
	writeBlocks(w.output, messages.Len(), func(buffer *bytes.Buffer, first, end int) {
		block := newJSONWriter(buffer)
		block.writeElementRange(first, end, messages.Len(), depth, func(index int) {
			message, fields := messages.Get(index).Message(), messages.sortedFields
			block.writeElements("{", "}", len(fields), depth+1, func(index int) {
				block.writeField(string(fields[index].Name()), convertField(message, fields[index]), depth+2)
			})
		})
		mutex.Lock()
		defer mutex.Unlock()
		w.err = cmp.Or(w.err, block.err, block.output.Flush())
	})
	w.writeText("]")
}

func (w *jsonWriter) writeValue(value any, depth int) {
	switch value := value.(type) {
	case Object:
		names := slices.AppendSeq(make([]string, 0, 16), maps.Keys(value))
		slices.Sort(names)
		w.writeElements("{", "}", len(names), depth, func(index int) { w.writeField(names[index], value[names[index]], depth+1) })
	case messageList:
		w.writeMessages(value, depth)
	case []any:
		w.writeElements("[", "]", len(value), depth, func(index int) { w.writeValue(value[index], depth+1) })
	default:
		w.leaf.Reset()
		w.err = cmp.Or(w.err, w.leafEncoder.Encode(value))
		_, _ = w.output.Write(bytes.TrimSuffix(w.leaf.Bytes(), []byte("\n"))) // Flush returns the error.
	}
}

// writeField takes an identifier as name, which needs no escaping.
func (w *jsonWriter) writeField(name string, value any, depth int) {
	w.writeText(`"`, name, `": `)
	w.writeValue(value, depth)
}

func (w *jsonWriter) writeElements(opening, closing string, count, depth int, writeElement func(index int)) {
	w.writeText(opening)
	w.writeElementRange(0, count, count, depth, writeElement)
	w.writeText(closing)
}

// writeElementRange writes the elements from first to before end of a list or object that has count.
func (w *jsonWriter) writeElementRange(first, end, count, depth int, writeElement func(index int)) {
	for index := first; index < end; index++ {
		w.writeLineBreak(depth + 1)
		writeElement(index)
		if index < count-1 {
			w.writeText(",")
		} else {
			w.writeLineBreak(depth)
		}
	}
}

func (w *jsonWriter) writeLineBreak(depth int) {
	w.writeText("\n")
	for range depth {
		w.writeText("  ")
	}
}

func (w *jsonWriter) writeText(parts ...string) {
	for _, part := range parts {
		_, _ = w.output.WriteString(part) // Flush returns the error.
	}
}
