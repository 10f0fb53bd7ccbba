package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fathom.example/fathom/internal/controller/kinds/kindstest"
)

func findKind(t *testing.T, name string) *resourceKind {
	index := slices.IndexFunc(resourceKinds, func(kind *resourceKind) bool { return kind.name == name })
	require.NotEqual(t, -1, index, "resourceKinds has no descriptor of %s", name)
	return resourceKinds[index]
}

func TestEveryKindHasADescriptor(t *testing.T) {
	t.Parallel()
	for _, name := range kindstest.ListKindNames() {
		kind := findKind(t, name)
		require.True(t, kind.get != nil && kind.buildUpdate != nil, name)
		deletion := kind.buildDeletion("old").ProtoReflect()
		require.True(t, deletion.Has(deletion.Descriptor().Fields().ByName(protoreflect.Name("delete_"+name))), name)

		unknown := attributes{"name": types.StringUnknown()}
		for attribute, definition := range kind.definitions {
			if _, isString := definition.(schema.StringAttribute); isString && (definition.IsRequired() || attribute == "next_hop") {
				unknown[attribute] = types.StringUnknown()
			}
		}
		require.NoError(t, (&managedResource{kind: kind}).validateAttributes(unknown), "%s lacks a placeholder", name)
	}
}

func TestEveryFieldOfACreationPassesThroughItsDescriptor(t *testing.T) {
	t.Parallel()
	for _, sample := range kindstest.ListSamples() {
		name, isCreation := strings.CutPrefix(sample.Name, "create_")
		if !isCreation || name == tenantKind.name {
			continue
		}
		kind := findKind(t, name)
		operation := sample.Operation.ProtoReflect()
		creation := operation.Get(operation.Descriptor().Fields().ByName(protoreflect.Name(sample.Name))).Message()
		planned := readMessage(creation, kind.definitions)
		planned["name"] = types.StringValue("new")
		operations := kind.buildCreation(planned)
		require.Len(t, operations, 1)
		require.True(t, sample.Operation.EqualVT(operations[0]), "expected %v, got %v", sample.Operation, operations[0])
	}
}
