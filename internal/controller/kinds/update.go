package kinds

import (
	"slices"
	"strings"

	"fathom.example/fathom/internal/model/input"
)

// Field is a field that an update operation can replace.
type Field struct {
	name     string
	hasValue bool
	// replace is called if the operation selects the field.
	replace func() error
}

// NewField returns the field with this name in the API. hasValue says whether the operation's value is not empty.
func NewField(name string, hasValue bool, replace func() error) Field {
	return Field{name, hasValue, replace}
}

// AssignValue returns a function for NewField that assigns value to field.
func AssignValue[T any](field *T, value T) func() error {
	return func() error {
		*field = value
		return nil
	}
}

// ReplaceFields replaces the fields in updateFields or, if it is empty, those
// that have a value. A value that would be ignored is an error.
func ReplaceFields(updateFields []string, fields []Field) error {
	names := input.FormatList(fields, func(field Field) string { return field.name })
	selected, err := input.ParseList("update_fields", updateFields, len(fields),
		func(field, value string) (string, error) {
			name := input.NormalizeKeyword(value)
			if !slices.Contains(names, name) {
				return "", input.NewInvalidError(field, value, "must be one of %s", strings.Join(names, ", "))
			}
			return name, nil
		})
	if err != nil {
		return err
	}
	replacedCount := 0
	for _, field := range fields {
		if slices.Contains(selected, field.name) || len(selected) == 0 && field.hasValue {
			if err := field.replace(); err != nil {
				return err
			}
			replacedCount++
		} else if field.hasValue {
			return input.NewInvalidError("update_fields", strings.Join(selected, ","),
				"does not list %s, which has a value", field.name)
		}
	}
	if replacedCount == 0 {
		return input.NewInvalidError(
			"update_fields", "", "the update changes nothing; set one of %s", strings.Join(names, ", "),
		)
	}
	return nil
}
