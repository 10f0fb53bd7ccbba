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
