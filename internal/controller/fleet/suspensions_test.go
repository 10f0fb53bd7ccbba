package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/network/auth"
)

// newGatewayFixture lists gateways whose names are their indexes in reports.
func newGatewayFixture(gatewayCount int) *plannerFixture {
	f := newPlannerFixture()
	f.isComplete = true
	for index := range gatewayCount {
		f.startServer(auth.RoleGateway, fmt.Sprint(index), 1)
	}
	f.runFor(time.Second)
	return f
}

func TestSilentGatewayLeavesTheListUnchanged(t *testing.T) {
	f := newGatewayFixture(6)
	list := f.list
	f.reports[0].IsRunning = false
	f.runFor(time.Minute)
	require.Same(t, list, f.list)
}

func TestStoredSuspensionEndsAfterAReadWithoutABaseline(t *testing.T) {
	f := newGatewayFixture(3)
	baseline := f.list.Baseline
	f.list = f.list.Apply(catalog.PlanServerListChange(f.list, f.list.Index+1, &commandv1.ServerListCommand{SuspendedGateways: []string{"0"}}))
	f.runFor(time.Second)
	f.reports[0].Listing = &feedv1.Listing{ProcessId: 1, ListIndex: f.list.Index}
	f.runFor(time.Second)
	require.True(t, f.list.IsSuspended("0"), "before the gateway has read every shard")
	f.reports[0].Listing.ReadReturnIndex = f.list.Index
	f.runFor(time.Second)
	require.False(t, f.list.IsSuspended("0"))
	require.Equal(t, baseline, f.list.Baseline)
}
