package model

import (
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
)

// ErrUnknownContent means that the process must stop, because this build cannot apply a change or snapshot exactly.
var ErrUnknownContent = resource.ErrUnknownContent

var (
	changeSchema         = feature.GetSchema(&statev1.Change{})
	shardChunkSchema     = feature.GetSchema(&statev1.ShardChunk{})
	registryChangeSchema = feature.GetSchema(&statev1.RegistryChange{})
	registryChunkSchema  = feature.GetSchema(&statev1.RegistryChunk{})
)
