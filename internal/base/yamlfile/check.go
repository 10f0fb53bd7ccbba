package yamlfile

import (
	"cmp"
	"encoding"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// nodeChecker compares a document with the type that it will be decoded into. The library's own errors name Go
// types instead of fields, and it ignores tags.
type nodeChecker struct {
	format Format
	// isChecked keeps the work linear in the file's size, however aliases are nested.
	isChecked map[aliasUse]bool
	// fieldTypes caches the results of listFieldTypes.
	fieldTypes map[reflect.Type]map[string]reflect.Type
}

type aliasUse struct {
	anchor *yaml.Node
	target reflect.Type
}

func (c nodeChecker) checkNode(node *yaml.Node, target reflect.Type, path string) error {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	isText := reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	switch {
	case node.Kind == yaml.AliasNode:
		use := aliasUse{anchor: node.Alias, target: target}
		if c.isChecked[use] {
			return nil
		}
		c.isChecked[use] = true
		return c.checkNode(node.Alias, target, path)
	case hasCustomTag(node):
		value := strings.TrimSpace(node.Tag + " " + node.Value)
		return fmt.Errorf("line %d: %s %.100q: YAML tags and negation with ! are not supported", node.Line, path, value)
	case isNull(node) && c.format.RefusesNull:
		return newValueError(node, path, "has no value; give one, or remove it")
	case isNull(node) || target.Kind() == reflect.Interface:
		return nil
	case node.Kind == yaml.SequenceNode && (target.Kind() == reflect.Slice || target.Kind() == reflect.Array):
		for index, element := range node.Content {
			if err := c.checkNode(element, target.Elem(), fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
		return nil
	case node.Kind == yaml.MappingNode && !isText && (target.Kind() == reflect.Struct || target.Kind() == reflect.Map):
		return c.checkMapping(node, target, path)
	default:
		return checkValue(node, target, path)
	}
}

func (c nodeChecker) checkMapping(node *yaml.Node, target reflect.Type, path string) error {
	fieldTypes, isCached := c.fieldTypes[target]
	if !isCached {
		fieldTypes = listFieldTypes(target)
		c.fieldTypes[target] = fieldTypes
	}
	lineByKey := map[string]int{}
	for key, value := range iterateEntries(node) {
		fieldPath := strings.TrimPrefix(fmt.Sprintf("%s.%.100s", path, key.Value), ".")
		fieldType := fieldTypes[key.Value]
		switch {
		case hasCustomTag(key):
			return c.checkNode(key, target, fieldPath)
		case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
			fieldType = reflect.SliceOf(target)
		case key.ShortTag() == "!!merge":
			fieldType = target
		case lineByKey[key.Value] != 0:
			return fmt.Errorf("line %d: %s: is already defined in line %d", key.Line, fieldPath, lineByKey[key.Value])
		case target.Kind() == reflect.Map:
			fieldType = target.Elem()
		case fieldType == nil:
			names := strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", ")
			return fmt.Errorf("line %d: %s: unknown field; expected one of %s", key.Line, fieldPath, names)
		}
		lineByKey[key.Value] = key.Line
		if err := c.checkNode(value, fieldType, fieldPath); err != nil {
			return err
		}
	}
	return nil
}

func checkValue(node *yaml.Node, target reflect.Type, path string) error {
	value := reflect.New(target).Interface()
	if unmarshaler, isCustom := value.(yaml.Unmarshaler); isCustom {
		if err := unmarshaler.UnmarshalYAML(node); err != nil {
			return newValueError(node, path, err.Error())
		}
	} else if node.Decode(value) != nil {
		return newValueError(node, path, "expected "+describeType(target))
	}
	return nil
}

func newValueError(node *yaml.Node, path, reason string) error {
	path = cmp.Or(path, "document")
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: %s: %s", node.Line, path, reason)
	}
	return fmt.Errorf("line %d: %s %.100q: %s", node.Line, path, node.Value, reason)
}

func describeType(target reflect.Type) string {
	zero := reflect.Zero(target)
	switch {
	case target == reflect.TypeFor[time.Duration]():
		return "a duration such as 500ms or 10s"
	case target == reflect.TypeFor[netip.Addr]():
		return "an IP address"
	case target == reflect.TypeFor[netip.AddrPort]():
		return "IP:PORT"
	case zero.CanInt():
		return fmt.Sprintf("an integer of at most %d bits, without quotes", target.Bits())
	case zero.CanUint():
		return fmt.Sprintf("a non-negative integer of at most %d bits, without quotes", target.Bits())
	case zero.CanFloat():
		return "a number, without quotes"
	case target.Kind() == reflect.Bool:
		return "true or false"
	case target.Kind() == reflect.Slice:
		return "a list"
	case target.Kind() == reflect.Struct || target.Kind() == reflect.Map:
		return "a mapping of keys to values"
	default:
		return "a single value"
	}
}

// listFieldTypes returns the types of a struct's fields by key, or nil if target is not a struct.
func listFieldTypes(target reflect.Type) map[string]reflect.Type {
	if target.Kind() != reflect.Struct {
		return nil
	}
	types := map[string]reflect.Type{}
	for field := range target.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if strings.Contains(options, "inline") {
			maps.Copy(types, listFieldTypes(field.Type))
		} else if field.IsExported() && name != "-" {
			types[cmp.Or(name, strings.ToLower(field.Name))] = field.Type
		}
	}
	return types
}

// iterateEntries yields the keys and values of a mapping, and nothing for another kind of node.
func iterateEntries(node *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(key, value *yaml.Node) bool) {
		for index := 1; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
			if !yield(node.Content[index-1], node.Content[index]) {
				return
			}
		}
	}
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

var standardTags = []string{
	"", "!!str", "!!int", "!!float", "!!bool", "!!null", "!!seq", "!!map", "!!merge", "!!timestamp",
}

func hasCustomTag(node *yaml.Node) bool { return !slices.Contains(standardTags, node.Tag) }
