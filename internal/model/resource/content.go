package resource

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/model/feature"
)

// ErrUnknownContent is wrapped by the error for a change or snapshot that this build cannot apply exactly. Every
// source would send the same content, and ignoring it could permit packets that it denies, so the process must stop.
var ErrUnknownContent = errors.New("content is unknown to this build; upgrade it to the controllers' release")

// CheckContent returns an error if encoded is malformed, and one that wraps ErrUnknownContent if schema lacks a field of it.
func CheckContent(schema *feature.Schema, encoded []byte) error {
	err := schema.CheckFields(encoded, feature.Latest)
	if errors.Is(err, feature.ErrUnknownField) {
		return fmt.Errorf("%w: %w", err, ErrUnknownContent)
	}
	return err
}
