package model

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

func TestPanicInARegistryRecordLeavesThePreviousState(t *testing.T) {
	const failingVersion = maxRegistryHistoryLength + 10
	for _, site := range []containment.Site{containment.SiteDecode, containment.SiteRegistry.AtVersion(failingVersion)} {
		state := NewState(2, Options{})
		state.Failures = containment.NewRecorder()
		enrollHost := func(version uint64) error {
			host := Host{ID: version << 8, UnderlayAddress: netip.MustParseAddrPort("192.0.2.1:6081"), Fenced: version%2 == 0}
			data, err := (&statev1.RegistryChange{Version: version, PutHosts: []*statev1.Host{host.Encode()}}).MarshalVT()
			require.NoError(t, err)
			return state.ApplyBatch(SystemShard, version, []*feedv1.Record{{Index: version, Data: data}}, NopObserver{})
		}
		for version := uint64(1); version < failingVersion; version++ {
			require.NoError(t, enrollHost(version))
		}
		expected := slices.Collect(state.Registry.Hosts())

		containment.SetInjectorForTest(func(called containment.Site, _ uint64) bool { return called == site })
		err := enrollHost(failingVersion)
		containment.SetInjectorForTest(nil)
		require.ErrorIs(t, err, ErrRegistryFailure)
		require.ElementsMatch(t, expected, slices.Collect(state.Registry.Hosts()))
		require.False(t, state.Registry.IsFenced(failingVersion<<8))
		require.EqualValues(t, failingVersion-1, state.Positions.Indexes[SystemShard])
		require.Equal(t, []containment.Failure{{Stage: containment.StageRegistry}}, state.Failures.GetReport().Failures)
		require.NoError(t, enrollHost(failingVersion))
	}
}
