package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/test/knownissues"
)

// See journal/gateway-drops-packets-of-restored-tenant.md.
func TestKnownIssueGatewayOfThePreviousEpochDropsPacketsOfARestoredTenant(t *testing.T) {
	const laterEpoch = 1_800_000_000_000_000
	state := model.NewState(2, model.Options{})
	state.Shards[1].AdvanceCounter(func(uint64) uint64 { return 10 })
	tenantID := model.MakeID(5, 1)
	require.True(t, state.IsTenantDeleted(tenantID))
	decided := decide(state, &request{tenantID: tenantID, version: laterEpoch})
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, decided.isStateTooOld) })
}
