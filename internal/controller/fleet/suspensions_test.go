package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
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

func (f *plannerFixture) listSkippedGateways() (names []string) {
	for _, server := range f.list.Servers {
		if model.IsSkipped(server) {
			names = append(names, server.Name)
		}
	}
	return names
}

func TestSuspensionsLeaveHostsEnoughGateways(t *testing.T) {
	for _, test := range []struct {
		gatewayCount               int
		silent, slow               []int
		uplinkNames, expectedNames []string
	}{
		{gatewayCount: 2, silent: []int{0}},
		{gatewayCount: 3, silent: []int{0}, expectedNames: []string{"0"}},
		{gatewayCount: 3, silent: []int{0}, uplinkNames: []string{"0"}},
		{gatewayCount: 3, slow: []int{0}},
		{gatewayCount: 4, slow: []int{0, 1}, expectedNames: []string{"0"}},
		{gatewayCount: 8, silent: []int{5, 6}, slow: []int{0, 1}, expectedNames: []string{"0", "5", "6"}},
		{gatewayCount: 8, silent: []int{4, 5, 6, 7}, slow: []int{0}},
	} {
		f := newGatewayFixture(test.gatewayCount)
		baseline := f.list.Baseline
		f.uplinkNames = test.uplinkNames
		for _, index := range test.slow {
			f.reports[index].IsSlow = true
		}
		f.runFor(time.Second)
		for _, index := range test.silent {
			f.reports[index].IsRunning = false
		}
		f.runFor(time.Minute)
		require.Equal(t, test.expectedNames, f.listSkippedGateways(), "%+v", test)
		require.Equal(t, baseline, f.list.Baseline)
		require.Equal(t, baseline, f.list.GetProcessIndex())
	}
}

func TestGatewaysOfAZoneShareOneSuspensionAndReturnAfterARead(t *testing.T) {
	f := newGatewayFixture(6)
	entryCount := f.entryCount
	for index := range 2 {
		f.reports[index].IsRunning = false
		f.runFor(suspensionDelay / 4)
	}
	require.Empty(t, f.listSkippedGateways())
	f.runFor(suspensionDelay)
	f.planner = serverListPlanner{} // Another controller leads.
	f.runFor(time.Minute)
	require.Equal(t, []string{"0", "1"}, f.listSkippedGateways())
	require.Equal(t, entryCount+1, f.entryCount)

	f.reports[0].IsRunning = true
	f.runFor(returnDelay / 2)
	require.Len(t, f.listSkippedGateways(), 2)
	f.runFor(returnDelay)
	require.Equal(t, []string{"1"}, f.listSkippedGateways())
	f.reports[0].Listing = &feedv1.Listing{ProcessId: 1, ListIndex: f.list.Index}
	f.runFor(time.Second)
	require.True(t, f.list.IsSuspended("0"))
	f.reports[0].Listing.ReadReturnIndex = f.list.Index
	f.runFor(time.Second)
	require.False(t, f.list.IsSuspended("0"))
}
