package sessioncodec

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
)

func TestFlowKeyIsValidated(t *testing.T) {
	for prefixes, isValid := range map[[2]string]bool{
		{"10.0.0.1/32", "10.1.0.0/16"}: true,
		{"::/0", "fd00::1/128"}:        true,
		{"10.0.0.1/32", "10.1.0.1/16"}: false,
		{"10.0.0.1/32", "fd00::1/128"}: false,
		{"10.0.0.0/24", "10.1.0.0/16"}: false,
	} {
		key := FlowKey{PortID: 7, Local: netip.MustParsePrefix(prefixes[0]), Remote: netip.MustParsePrefix(prefixes[1])}
		decoded, err := DecodeFlowKey(key.Encode())
		require.Equal(t, isValid, err == nil, "%v: %v", prefixes, err)
		require.Equal(t, isValid, decoded == key)
	}
	_, err := DecodeFlowKey(nil)
	require.Error(t, err)
}

func TestVersionsRoundTrip(t *testing.T) {
	versions := TenantVersions{TenantID: 257, Slice: 9, Applied: 7}
	triples := AppendVersions(nil, versions)
	require.Equal(t, []uint64{257, 9, 2}, triples)
	require.NoError(t, ValidateVersions(triples))
	require.Equal(t, []TenantVersions{versions}, slices.Collect(IterateVersions(triples)))
	require.ErrorContains(t, ValidateVersions(triples[:2]), "2 elements")
	require.ErrorContains(t, ValidateVersions([]uint64{257, 9, 10}), "lag 10")
}

func TestPermissionsRoundTrip(t *testing.T) {
	expected := &policy.Permissions{Forward: []uint32{0, 5, 6, 1 << 24}, Reply: []uint32{3, 4}, Denied: []uint32{5, 6}}
	decoded, err := DecodePermissions(EncodePermissions(1, expected))
	require.NoError(t, err)
	require.True(t, expected.Equal(decoded))
	_, err = DecodePermissions(&sessionv1.Permissions{Id: 4, Denied: []uint32{math.MaxUint32, 2}})
	require.ErrorContains(t, err, "permission set 4")
}
