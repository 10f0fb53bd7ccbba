package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/resource/resourcetest"
)

func TestEffectOfAGenericResourceSelectsTheDirectRulesToResolve(t *testing.T) {
	t.Parallel()
	// The widget of the last prefix affects all flows, although the flow is IPv4.
	for prefix, expectedCount := range map[string]int{"10.9.0.0/16": 0, "10.0.0.11/32": 2, "::/0": 2} {
		f := newOffloadedFlow(t)
		tenant, widget := f.state.GetTenant(f.web.TenantId), &resourcetest.Widget{Prefix: netip.MustParsePrefix(prefix)}
		shard := model.ShardOfID(tenant.ID())
		mutation := resource.WrapMutation(resource.NewPut(resourcetest.WidgetKind, model.MakeID(1000, shard), widget))
		counters := f.measureCounters(func() {
			f.applyRecord(shard, &statev1.Change{
				TenantId: tenant.ID(), Version: tenant.Version() + 1, Mutations: []*statev1.Mutation{mutation},
			})
			f.advanceTime(time.Second)
		})
		require.EqualValues(t, expectedCount, counters.RuleResolutionCount, prefix)
	}
}
