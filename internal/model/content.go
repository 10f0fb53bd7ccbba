package model

import (
	"errors"
	"fmt"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
)

// ErrUnknownContent is wrapped by the error for a change or snapshot that this build cannot apply exactly. Every
// source would send the same content, and ignoring it could permit packets that it denies, so the process must stop.
var ErrUnknownContent = errors.New("content is unknown to this build; upgrade it to the controllers' release")

var (
	changeSchema         = feature.GetSchema(&statev1.Change{})
	shardChunkSchema     = feature.GetSchema(&statev1.ShardChunk{})
	registryChangeSchema = feature.GetSchema(&statev1.RegistryChange{})
	registryChunkSchema  = feature.GetSchema(&statev1.RegistryChunk{})
)

func checkContent(schema *feature.Schema, encoded []byte) error {
	err := schema.CheckFields(encoded, feature.Latest)
	if errors.Is(err, feature.ErrUnknownField) {
		return fmt.Errorf("%w: %w", err, ErrUnknownContent)
	}
	return err
}
