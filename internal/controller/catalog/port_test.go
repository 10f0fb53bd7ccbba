package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestOnlyOperatorsSetOrRemoveRateLimits(t *testing.T) {
	for update, expected := range map[*fathomv1.UpdatePort]bool{
		{UpdateFields: []string{"tags"}}:                    false,
		{MaxBitsPerSecond: 8000}:                            true,
		{UpdateFields: []string{" Max_Packets_Per_Second"}}: true,
	} {
		operation := &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
		require.Equal(t, expected, RequiresOperator(operation), update)
	}
	creation := &fathomv1.CreatePort{MaxPacketsPerSecond: 1}
	require.True(t, RequiresOperator(&fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}))
}
