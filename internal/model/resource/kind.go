// Package resource lists the kinds of resources, and holds the replica tables of those that have the generic encoding:
// a kind, an ID and a body. Such a kind is a package below internal/model that calls Register, and needs no change to
// package model.
package resource

import (
	"fmt"
	"iter"
	"math"

	"fathom.example/fathom/internal/model/feature"
)

// KindID identifies a kind in snapshots and in the feed, so a value is never changed or reused.
type KindID uint8

// The kinds that packages model and catalog implement themselves.
const (
	Tenant KindID = 0
	Subnet KindID = 1
	Port   KindID = 2
	Rule   KindID = 3
	Tag    KindID = 5
	Host   KindID = 6
)

// FirstGenericKindID is the lowest ID of a kind with the generic encoding. Feature version 1 has all lower ones.
const FirstGenericKindID KindID = 7

// Kind describes a kind of resource to every role.
type Kind struct {
	ID KindID
	// Name is singular and in snake_case, as in the API's operations.
	Name string
	// FeatureVersion is the first version in which a resource of the kind may exist.
	FeatureVersion feature.Version
	// NewTable returns an empty table. It is nil for an ID below FirstGenericKindID.
	NewTable func() Table
}

var kindsByID = [math.MaxUint8 + 1]*Kind{
	Tenant: {ID: Tenant, Name: "tenant", FeatureVersion: feature.Version1},
	Subnet: {ID: Subnet, Name: "subnet", FeatureVersion: feature.Version1},
	Port:   {ID: Port, Name: "port", FeatureVersion: feature.Version1},
	Rule:   {ID: Rule, Name: "rule", FeatureVersion: feature.Version1},
	Tag:    {ID: Tag, Name: "tag", FeatureVersion: feature.Version1},
	Host:   {ID: Host, Name: "host", FeatureVersion: feature.Version1},
}

// Register adds kind and returns its ID. Call it in the initializer of a package variable. It panics if kind is invalid.
func Register(kind Kind) KindID {
	if other := kindsByID[kind.ID]; other != nil {
		panic(fmt.Sprintf("resource: kinds %s and %s both have ID %d", other.Name, kind.Name, kind.ID))
	}
	// An earlier release stops at a generic mutation, so none may be written before the upgrade is finalized.
	if kind.ID >= FirstGenericKindID && (kind.NewTable == nil || kind.FeatureVersion < feature.Version5) {
		panic(fmt.Sprintf("resource: kind %s needs NewTable, and a FeatureVersion of at least 5", kind.Name))
	}
	kindsByID[kind.ID] = &kind
	return kind.ID
}

// FindKind returns the kind with a stored ID, or an error that wraps ErrUnknownContent.
func FindKind(storedID uint32) (*Kind, error) {
	if storedID >= uint32(len(kindsByID)) || kindsByID[storedID] == nil {
		return nil, fmt.Errorf("resource kind %d: %w", storedID, ErrUnknownContent)
	}
	return kindsByID[storedID], nil
}

// Kinds iterates over all kinds in order of ID.
func Kinds() iter.Seq[*Kind] {
	return func(yield func(*Kind) bool) {
		for _, kind := range &kindsByID {
			if kind != nil && !yield(kind) {
				return
			}
		}
	}
}

// String returns the name of a registered kind.
func (id KindID) String() string { return kindsByID[id].Name }

// GetFeatureVersion returns the FeatureVersion of a registered kind.
func (id KindID) GetFeatureVersion() feature.Version { return kindsByID[id].FeatureVersion }
