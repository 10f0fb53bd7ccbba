package workload

import (
	"errors"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

// addFieldNames prefixes each type mismatch in err with its field in content. The YAML library gives only the line.
func addFieldNames(err error, content []byte) error {
	var typeError *yaml.TypeError
	var document yaml.Node
	if !errors.As(err, &typeError) || yaml.Unmarshal(content, &document) != nil {
		return err
	}
	fields := fieldsByMismatch{}
	fields.addNode(document.Content[0], "")
	for index, message := range typeError.Errors {
		mismatch := message[:max(0, strings.LastIndex(message, " into "))]
		if names := fields[mismatch]; len(names) > 0 {
			typeError.Errors[index] = strings.Join(names, " or ") + ": " + message
		}
	}
	return typeError
}

// maxCandidateFields bounds the names in one message. Equal values on one line have the same message.
const maxCandidateFields = 8

// fieldsByMismatch maps the start of the library's message for a value of the wrong type to the paths of such values.
type fieldsByMismatch map[string][]string

func (f fieldsByMismatch) addNode(node *yaml.Node, path string) {
	mismatch := fmt.Sprintf("line %d: cannot unmarshal %s", node.Line, node.ShortTag())
	if len(node.Value) > 10 {
		mismatch += " `" + node.Value[:7] + "...`"
	} else if node.Kind == yaml.ScalarNode {
		mismatch += " `" + node.Value + "`"
	}
	if path != "" && len(f[mismatch]) < maxCandidateFields {
		f[mismatch] = append(f[mismatch], strings.TrimPrefix(path, "."))
	}
	for index, child := range node.Content {
		if node.Kind == yaml.SequenceNode {
			f.addNode(child, fmt.Sprintf("%.200s[%d]", path, index))
		} else if index%2 == 1 {
			f.addNode(child, fmt.Sprintf("%.200s.%s", path, node.Content[index-1].Value))
		}
	}
}
