package kinds

import (
	"errors"
	"strconv"

	"go.yaml.in/yaml/v4"

	"fathom.example/fathom/internal/base/yamlfile"
	"fathom.example/fathom/internal/model/input"
)

// The types of this file are for the fields of an Element.

// StringList is a sequence, or one scalar whose elements are separated by commas or line breaks.
type StringList []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (l *StringList) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*l = input.SplitText(node.Value)
		return nil
	}
	return node.Decode((*[]string)(l))
}

// PortList is a StringList whose elements may also be whole numbers such as 443.0.
type PortList StringList

// UnmarshalYAML implements yaml.Unmarshaler.
func (l *PortList) UnmarshalYAML(node *yaml.Node) error {
	if err := (*StringList)(l).UnmarshalYAML(node); err != nil {
		return err
	}
	for index, text := range *l {
		if number, err := yamlfile.ParseWholeNumber(input.Trim(text)); err == nil {
			(*l)[index] = strconv.FormatUint(number, 10)
		}
	}
	return nil
}

// NonEmptyString refuses an empty string, which an unset template variable produces, and which would select the default.
type NonEmptyString string

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *NonEmptyString) UnmarshalYAML(node *yaml.Node) error {
	if input.Trim(node.Value) == "" {
		return errors.New("must be one value that is not empty; omit the key for the default")
	}
	*s = NonEmptyString(node.Value)
	return nil
}

// Decimal refuses the octal, hexadecimal and fractional numbers that YAML accepts.
type Decimal uint32

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Decimal) UnmarshalYAML(node *yaml.Node) error { return DecodeDecimal(node, d) }

// DecodeDecimal is Decimal.UnmarshalYAML for another type.
func DecodeDecimal[T ~uint32 | ~uint64](node *yaml.Node, value *T) error {
	number, err := yamlfile.ParseWholeNumber(input.Trim(node.Value))
	if err != nil {
		return err
	}
	if uint64(T(number)) != number {
		return errors.New("is too large")
	}
	*value = T(number)
	return nil
}
