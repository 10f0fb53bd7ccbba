package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
)

func TestGatewayOfThePreviousEpochHoldsPacketsOfARestoredTenant(t *testing.T) {
	const laterEpoch uint64 = 1_800_000_000_000_000
	for _, epoch := range []uint64{0, laterEpoch - 2_000_000} {
		state := model.NewState(2, model.Options{})
		state.Positions.Epoch = epoch
		state.Shards[1].AdvanceCounter(func(uint64) uint64 { return 10 })
		tenantID := model.MakeID(5, 1)
		require.Equal(t, packet.DropTenantDeleted, computeVerdict(state, &request{tenantID: tenantID, version: epoch + 1000}).dropReason)
		require.True(t, computeVerdict(state, &request{tenantID: tenantID, version: laterEpoch}).isStateTooOld)
		require.Less(t, getTenantVersion(state, tenantID), laterEpoch, "a higher version would release the held packet")
	}
}
