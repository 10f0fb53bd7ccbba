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
		decide := func(version uint64) verdict {
			return new(Gateway).computeVerdict(state, &job{request: request{tenantID: tenantID, version: version}})
		}
		require.Equal(t, packet.DropTenantDeleted, decide(epoch+1000).dropReason)
		require.True(t, decide(laterEpoch).isStateTooOld)
		require.Less(t, getTenantVersion(state, tenantID), laterEpoch, "a higher version would release the held packet")
	}
}
