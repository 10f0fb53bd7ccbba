package model

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/resource/resourcetest"
)

type widgetMap = map[uint64]*resourcetest.Widget

func putWidget(id uint64, prefix string) *statev1.Resource {
	return resource.NewPut(resourcetest.WidgetKind, id, &resourcetest.Widget{Prefix: netip.MustParsePrefix(prefix)})
}

func collectWidgets(tables *resource.Tables) widgetMap {
	return maps.Collect(resourcetest.GetWidgets(tables).All())
}

// listInvalidResources returns mutations that no table accepts, by a part of the error.
func listInvalidResources() map[string]*statev1.Resource {
	withUnknownField := putWidget(9, "::/0")
	withUnknownField.Body = append(withUnknownField.Body, encodeUnknownFields((&statev1.Route{}).ProtoReflect().Descriptor())[0]...)
	return map[string]*statev1.Resource{
		"widget 9: does not exist":                    resource.NewDeletion(resourcetest.WidgetKind, 9),
		"is malformed":                                {Kind: uint32(resourcetest.WidgetKind), Id: 9},
		"unknown field number 99: content is unknown": withUnknownField,
		"kind 254: content is unknown":                {Kind: 254, Id: 9},
		"kind 511: content is unknown":                {Kind: 511, Id: 9},
		"port has no generic encoding":                {Kind: uint32(resource.Port), Id: 9},
	}
}

func TestGenericResourcesMatchMap(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shard, replica := NewShard(1, Options{}), NewShard(1, Options{})
		creation := shard.Begin(nil)
		tenant, expected := creation.Tenant(), widgetMap{}
		require.NoError(t, replica.Apply(creation.Commit(), nil))
		for range 20 {
			snapshot, before := shard.Capture(), maps.Clone(expected)
			// Encoding overlaps the changes, so the race detector checks the copy-on-write.
			var encoder sync.WaitGroup
			encoder.Go(func() { snapshot.Chunks()(func([]byte, error) bool { return true }) })
			transaction := shard.Begin(tenant)
			for range rapid.IntRange(1, 4).Draw(t, "mutation count") {
				id := rapid.SampledFrom(append(slices.Sorted(maps.Keys(expected)), transaction.NextID())).Draw(t, "id")
				if expected[id] != nil && rapid.Bool().Draw(t, "is deletion") {
					delete(expected, id)
					transaction.Mutate(resource.WrapMutation(resource.NewDeletion(resourcetest.WidgetKind, id)))
					continue
				}
				expected[id] = &resourcetest.Widget{Prefix: netip.MustParsePrefix("::/0"), PortID: rapid.Uint64().Draw(t, "port")}
				transaction.Mutate(resource.WrapMutation(resource.NewPut(resourcetest.WidgetKind, id, expected[id])))
			}
			if rapid.Bool().Draw(t, "is rolled back") {
				transaction.Rollback()
				expected = maps.Clone(before)
			} else {
				require.NoError(t, replica.Apply(transaction.Commit(), &Delta{}))
			}
			encoder.Wait()
			require.Equal(t, before, collectWidgets(loadSnapshot(t, snapshot).Tenant(tenant.ID()).GenericTables()))
			for _, other := range []*Shard{shard, replica, loadSnapshot(t, shard.Capture())} {
				require.Equal(t, expected, collectWidgets(other.Tenant(tenant.ID()).GenericTables()))
				require.Equal(t, tenantBytes+56*len(expected), other.EstimateBytes())
				require.Equal(t, shard.nextCounter, other.nextCounter)
			}
		}
	})
}

func TestDeltaHasTheEffectOfTheOldAndTheNewResource(t *testing.T) {
	t.Parallel()
	shard := NewShard(1, Options{})
	var delta Delta
	applyMutation := func(mutation *statev1.Resource) resource.Effect {
		change := &statev1.Change{TenantId: MakeID(1, 1), Version: delta.Version + 1, CreateTenant: delta.Version == 0}
		change.Mutations = []*statev1.Mutation{resource.WrapMutation(mutation)}
		require.NoError(t, shard.Apply(change, &delta))
		return delta.Effect
	}
	id, first, second := MakeID(2, 1), netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("fd00::/8")
	require.Equal(t, resource.Effect{Prefixes: []netip.Prefix{first}}, applyMutation(putWidget(id, first.String())))
	require.Equal(t, resource.Effect{Prefixes: []netip.Prefix{first, second}}, applyMutation(putWidget(id, second.String())))
	require.Equal(t, resource.Effect{Prefixes: []netip.Prefix{second}, AffectsAllFlows: true}, applyMutation(putWidget(id, "::/0")))
	require.True(t, applyMutation(resource.NewDeletion(resourcetest.WidgetKind, id)).AffectsAllFlows)
	require.False(t, applyMutation(putWidget(MakeID(3, 1), first.String())).AffectsAllFlows)
}

func TestInvalidGenericMutationChangesNothing(t *testing.T) {
	t.Parallel()
	valid := putWidget(MakeID(2, 1), "10.0.0.0/8")
	for message, invalid := range listInvalidResources() {
		shard := NewShard(1, Options{})
		tenantID := shard.Begin(nil).Commit().TenantId
		expected := encodeShard(t, shard)
		mutations := []*statev1.Mutation{resource.WrapMutation(valid), resource.WrapMutation(invalid)}
		require.ErrorContains(t, shard.Apply(&statev1.Change{TenantId: tenantID, Version: 2, Mutations: mutations}, nil), message)
		require.Equal(t, expected, encodeShard(t, shard), message)

		registry := NewRegistry()
		require.ErrorContains(t, registry.Apply(&statev1.RegistryChange{Version: 1, Resources: []*statev1.Resource{valid, invalid}}), message)
		require.Empty(t, collectWidgets(registry.GenericTables()), message)
		require.EqualValues(t, 1, registry.NextCounter())

		chunk, err := (&statev1.ShardChunk{
			Header:  shard.Capture().header,
			Tenants: []*statev1.Tenant{{Id: tenantID, Resources: []*statev1.Resource{invalid}}},
		}).MarshalVT()
		require.NoError(t, err)
		require.ErrorContains(t, NewLoader(1, Options{}).Load(chunk), message)
	}
}

func TestTenantsOfOneSnapshotKeepTheirOwnResources(t *testing.T) {
	t.Parallel()
	shard := NewShard(1, Options{})
	for _, widgetCount := range []int{2, 0, 1} {
		transaction := shard.Begin(nil)
		for range widgetCount {
			transaction.Mutate(resource.WrapMutation(putWidget(transaction.NextID(), "::/0")))
		}
		transaction.Commit()
	}
	for tenant := range loadSnapshot(t, shard.Capture()).Tenants() {
		require.Equal(t, collectWidgets(shard.Tenant(tenant.ID()).GenericTables()), collectWidgets(tenant.GenericTables()))
	}
}

func TestRegistryKeepsGenericResources(t *testing.T) {
	t.Parallel()
	registry := NewRegistry()
	change := &statev1.RegistryChange{Version: 1, PutHosts: []*statev1.Host{{}}}
	for counter := range uint64(maxChunkWeight + 1) {
		change.Resources = append(change.Resources, putWidget(MakeID(1+counter, SystemShard), "10.0.0.0/8"))
	}
	require.ErrorContains(t, registry.Apply(change), "host 0")
	require.Empty(t, collectWidgets(registry.GenericTables()))
	change.PutHosts = nil
	require.NoError(t, registry.Apply(change))
	require.EqualValues(t, maxChunkWeight+2, registry.NextCounter())

	snapshot, expected := registry.Capture(), collectWidgets(registry.GenericTables())
	deletion := resource.NewDeletion(resourcetest.WidgetKind, MakeID(1, SystemShard))
	require.NoError(t, registry.Apply(&statev1.RegistryChange{Version: 2, Resources: []*statev1.Resource{deletion}}))
	require.Len(t, collectWidgets(registry.GenericTables()), maxChunkWeight)

	loader := NewRegistryLoader()
	var finishErrors []error
	for chunk, err := range snapshot.Chunks() {
		require.NoError(t, err)
		require.NoError(t, loader.Load(chunk))
		_, err = loader.Finish()
		finishErrors = append(finishErrors, err)
	}
	require.Len(t, finishErrors, 3)
	require.ErrorContains(t, finishErrors[1], "has 4096 resources, expected 4097")
	require.NoError(t, finishErrors[2])
	require.Equal(t, expected, collectWidgets(loader.registry.GenericTables()))
}
