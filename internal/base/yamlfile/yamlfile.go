// Package yamlfile decodes versioned YAML and JSON files strictly: whatever a file says is either used or refused.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// versionField is the top-level key of the format version. A file without it has version 1.
const versionField = "format_version"

// The parser builds the whole tree, at about 200 bytes for each node. So a file may have baseEntryCount keys and list
// elements, or one for each minBytesPerEntry bytes if that is more.
const (
	baseEntryCount   = 3_000_000
	minBytesPerEntry = 12
)

// Format describes one kind of file.
type Format struct {
	// Version is the highest format version that is accepted.
	Version int
	// MaxSize is the limit on the file in bytes.
	MaxSize int
	// RefusesNull makes a key or list element without a value an error.
	RefusesNull bool
}

// DecodeFile is Decode for the file at path. Its errors name path.
func (f Format) DecodeFile(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := f.Decode(file, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode stores the only document of input in target, which points to a struct. Omitted fields keep their values.
func (f Format) Decode(input io.Reader, target any) error {
	content, err := io.ReadAll(io.LimitReader(input, int64(f.MaxSize)+1))
	if err != nil {
		return err
	}
	if len(content) > f.MaxSize {
		return fmt.Errorf("the file is larger than the limit of %d bytes", f.MaxSize)
	}
	if count, limit := countEntries(content), max(baseEntryCount, len(content)/minBytesPerEntry); count > limit {
		return fmt.Errorf("the file has up to %d keys and list elements; the limit is %d", count, limit)
	}
	root, err := parseDocument(content)
	if err != nil {
		return err
	}
	// The version is checked first, because a later version may have unknown fields.
	if err := f.checkVersion(root); err != nil {
		return err
	}
	checker := nodeChecker{format: f, isChecked: map[aliasUse]bool{}, fieldTypes: map[reflect.Type]map[string]reflect.Type{}}
	if err := checker.checkNode(root, reflect.TypeOf(target), ""); err != nil {
		return addLikelyCause(err, content)
	}
	return root.Load(target, yaml.WithV3Defaults(), yaml.WithKnownFields())
}

// countEntries returns an upper bound on the keys and list elements in content: one of these indicators belongs to each.
func countEntries(content []byte) (count int) {
	for index, character := range content {
		switch character {
		case ',', '[', '{':
			count++
		case '-', '?', ':':
			// The next byte is not printable ASCII for any white space or line break, also in UTF-16.
			if index+1 == len(content) || content[index+1] <= ' ' || content[index+1] > '~' {
				count++
			}
		}
	}
	return count
}

func parseDocument(content []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, addLikelyCause(err, content)
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: a second document; expected one YAML document", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

func (f Format) checkVersion(root *yaml.Node) error {
	for key, value := range iterateEntries(root) {
		if key.Value != versionField {
			continue
		}
		version, err := ParseWholeNumber(strings.TrimSpace(value.Value))
		if err != nil || version < 1 || version > uint64(f.Version) {
			return fmt.Errorf("%s %.100s: expected %d, or an earlier version", versionField, value.Value, f.Version)
		}
	}
	return nil
}

// likelyCauses are common in pasted text. The parser's messages do not name them, and two are invisible.
var likelyCauses = []struct {
	// Only a line that contains marker is matched with pattern, which takes 40 ms per megabyte.
	marker      string
	pattern     *regexp.Regexp
	description string
}{
	{"```", regexp.MustCompile("^```"), "a Markdown code fence; remove it"},
	{"\t", regexp.MustCompile(`^ *\t+[-\w]`), "a tab in its indentation; use spaces"},
	{"\u00a0", regexp.MustCompile(`\x{a0}`), "a no-break space (U+00A0); use an ordinary space"},
	// The comment follows white space or punctuation, outside double quotes and YAML's own comments.
	{
		"/", regexp.MustCompile(`^(([^"#\n]|"[^"\n]*")*[ \t,{}\[\]])?/[/*]`),
		"a // or /* comment, which neither JSON nor YAML has; remove it, or start it with #",
	},
}

func addLikelyCause(err error, content []byte) error {
	for _, cause := range likelyCauses {
		lineNumber := 0
		for line := range bytes.Lines(content) {
			lineNumber++
			if bytes.Contains(line, []byte(cause.marker)) && cause.pattern.Match(line) {
				return fmt.Errorf("%w (line %d has %s)", err, lineNumber, cause.description)
			}
		}
	}
	return err
}

// Encode returns value as a YAML document that Decode reads.
func Encode(value any) ([]byte, error) {
	return yaml.Dump(value, yaml.WithV3Defaults(), yaml.WithIndent(2))
}
