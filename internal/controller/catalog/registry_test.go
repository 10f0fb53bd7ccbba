package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

func TestHostLifecycle(t *testing.T) {
	registry := NewRegistry()
	replica := model.NewRegistry()
	replicate := func(change *statev1.RegistryChange, err error) {
		t.Helper()
		require.NoError(t, err)
		require.NoError(t, replica.Apply(change))
		require.ElementsMatch(t, slices.Collect(registry.Replica().Hosts()), slices.Collect(replica.Hosts()))
		registry = loadChunks(t, registry.Capture().Chunks(), NewRegistryLoader())
	}
	first := &fathomv1.Host{Name: "host-1", UnderlayAddress: "192.0.2.1:6081"}
	replacement := &fathomv1.Host{Name: "host-2", UnderlayAddress: first.UnderlayAddress}
	_, err := registry.EnrollHosts([]*fathomv1.Host{first, replacement})
	requireRefusal(t, err, input.AlreadyExists, `hosts[1].underlay_address "192.0.2.1:6081": is in use by host host-1`)
	_, err = registry.EnrollHosts([]*fathomv1.Host{{Name: "host-1", UnderlayAddress: "0.0.0.0:6081"}})
	requireRefusal(t, err, input.InvalidArgument, "unicast")
	replicate(registry.EnrollHosts([]*fathomv1.Host{first}))

	bind := parseOperations(t, `{"create_port": {"name": "web", "host": " host-1"}}`)
	ids, err := registry.ResolveHosts(bind)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"host-1": model.MakeID(1, model.SystemShard)}, ids)
	_, err = registry.DeleteHost("host-1")
	requireRefusal(t, err, input.FailedPrecondition, "must be cordoned")

	replicate(registry.UpdateHost("host-1", HostUpdate{Fence: true}))
	_, err = registry.ResolveHosts(bind)
	requireRefusal(t, err, input.FailedPrecondition, "is cordoned")
	_, err = registry.UpdateHost("host-1", HostUpdate{Cordoned: new(false)})
	requireRefusal(t, err, input.FailedPrecondition, "permanent")

	replicate(registry.EnrollHosts([]*fathomv1.Host{replacement}))
	replicate(registry.DeleteHost("host-1"))
	require.True(t, replica.IsDeleted(ids["host-1"]))
	require.False(t, replica.IsDeleted(model.MakeID(3, model.SystemShard)))
	hosts := listAll(t, registry.ListHosts)
	require.Len(t, hosts, 1)
	require.Equal(t, model.MakeID(2, model.SystemShard), hosts[0].Id)
}

func TestPacketKeyRotation(t *testing.T) {
	registry := NewRegistry()
	secret := bytes.Repeat([]byte{7}, PacketKeyLength)
	requireKeys := func(change *statev1.RegistryChange, sendingID uint32, expectedIDs ...uint32) {
		t.Helper()
		var ids []uint32
		for _, key := range change.GetPacketKeys().GetKeys() {
			ids = append(ids, key.Id)
		}
		require.Equal(t, expectedIDs, ids)
		require.Equal(t, sendingID, change.PacketKeys.SendingKeyId)
		require.Equal(t, change.Version, change.PacketKeys.Version)
	}
	change, _ := registry.AddPacketKey(secret)
	requireKeys(change, 1, 1)
	change, _ = registry.AddPacketKey(secret)
	requireKeys(change, 1, 1, 2)
	_, err := registry.RetirePacketKey()
	requireRefusal(t, err, input.FailedPrecondition, `key_phase "distributing"`)
	change, _ = registry.ActivatePacketKey()
	requireKeys(change, 2, 1, 2)
	_, err = registry.AddPacketKey(secret)
	requireRefusal(t, err, input.FailedPrecondition, `key_phase "retiring"`)
	change, _ = registry.RetirePacketKey()
	requireKeys(change, 2, 2)
}
