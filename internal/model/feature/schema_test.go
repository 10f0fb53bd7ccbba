package feature

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestNewFieldNeedsTheNewVersion(t *testing.T) {
	checkDeletion := func(deletion *fathomv1.DeleteTenant, version Version) error {
		operation := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: deletion}}
		encoded, err := operation.MarshalVT()
		require.NoError(t, err)
		require.Error(t, GetSchema(operation).CheckFields(encoded[:len(encoded)-1], version), "truncated")
		return GetSchema(operation).CheckFields(encoded, version)
	}
	require.NoError(t, checkDeletion(&fathomv1.DeleteTenant{}, Version1))
	require.NoError(t, checkDeletion(&fathomv1.DeleteTenant{Force: true}, Version2))
	expected := &DisabledFieldError{
		Field:           "fathom.v1.DeleteTenant.force",
		RequiredVersion: Version2,
		CurrentVersion:  Version1,
	}
	require.Equal(t, expected, checkDeletion(&fathomv1.DeleteTenant{Force: true}, Version1))
}

func TestUnreleasedFieldNeedsVersion4(t *testing.T) {
	const systemCommand = "fathom.command.v1.SystemCommand"
	require.Equal(t, Version1, getFieldVersion(systemCommand, 9))
	require.Equal(t, Version4, getFieldVersion(systemCommand, 10))
	require.Equal(t, Version2, getFieldVersion(systemCommand, 50))
	require.Equal(t, Version4, getFieldVersion(systemCommand, 51))
	require.Equal(t, Version3, getFieldVersion(systemCommand, 70))
	require.Equal(t, Version4, getFieldVersion("fathom.v1.Unreleased", 1))
}
