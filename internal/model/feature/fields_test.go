package feature

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestUnlistedFieldNeedsTheUnreleasedVersion(t *testing.T) {
	const systemCommand = "fathom.command.v1.SystemCommand"
	assert.Equal(t, Version1, getFieldVersion(systemCommand, 9))
	assert.Equal(t, Version2, getFieldVersion(systemCommand, 50))
	assert.Equal(t, Version3, getFieldVersion(systemCommand, 70))
	assert.Equal(t, Version4, getFieldVersion("fathom.command.v1.TenantCommand", 20))
	assert.Equal(t, Latest, getFieldVersion(systemCommand, 999))
	assert.Equal(t, Latest, getFieldVersion("fathom.v1.Unreleased", 1))
}

func TestNestedNewFieldIsRefusedBeforeFinalization(t *testing.T) {
	command := &commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_UpdateHost{UpdateHost: &fathomv1.UpdateHostRequest{Fence: true, Stopped: true}},
	}
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, GetSchema(command).CheckFields(encoded, Version5))
	expected := &DisabledFieldError{Field: "fathom.v1.UpdateHostRequest.stopped", RequiredVersion: Version5, CurrentVersion: Version4}
	require.Equal(t, expected, GetSchema(command).CheckFields(encoded, Version4))
}

// Raising Latest would otherwise move the fields of the previous version to the new one.
func TestTableEndsWithThePreviousVersion(t *testing.T) {
	require.Equal(t, Latest-1, slices.Max(slices.Collect(maps.Values(getReleasedFields()))))
}

// Stored logs contain these fields, so none may be removed, renumbered, given another type or moved to another version.
// The digest changes only when a release appends the fields of its version.
func TestReleasedFieldsAreFrozen(t *testing.T) {
	var descriptions []string
	for key, version := range getReleasedFields() {
		message, err := protoregistry.GlobalFiles.FindDescriptorByName(key.message)
		require.NoError(t, err, key.message)
		field := message.(protoreflect.MessageDescriptor).Fields().ByNumber(key.number)
		require.NotNil(t, field, "field %d of %s", key.number, key.message)
		descriptions = append(descriptions, fmt.Sprintln(key.message, key.number, field.Cardinality(), field.Kind(), version))
	}
	slices.Sort(descriptions)
	const expectedDigest = "4cfc6876475a7348571035566456c04f59c30a039df169cfea1fc3063cb4bbcd"
	require.Equal(t, expectedDigest, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, descriptions))))
}
