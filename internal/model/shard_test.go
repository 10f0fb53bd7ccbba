package model

import (
	"iter"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/route"
)

func makeTestAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})
}

func makeTestPort(id, hostID uint64, addresses ...netip.Addr) *statev1.Port {
	port := &statev1.Port{Id: id, HostId: hostID, Generation: 1, Mac: []byte{2, 0, 0, 0, 0, 1}}
	SetPortAddresses(port, addresses)
	return port
}

func loadSnapshot(t require.TestingT, snapshot *Snapshot) *Shard {
	loader := NewLoader(1, Options{IndexHosts: true})
	for chunk, err := range snapshot.Chunks() {
		require.NoError(t, err)
		require.NoError(t, loader.Load(chunk))
	}
	shard, err := loader.Finish()
	require.NoError(t, err)
	return shard
}

func collectPortIDs(ports iter.Seq[Port]) []uint64 {
	var ids []uint64
	for port := range ports {
		ids = append(ids, port.ID())
	}
	slices.Sort(ids)
	return ids
}

const testHostCount = 40

// requirePorts checks every index of shard against expected, whose messages have TenantId set.
func requirePorts(t require.TestingT, shard *Shard, expected map[uint64]*statev1.Port) {
	require.Equal(t, len(expected), shard.PortCount())
	idsByHost := map[uint64][]uint64{}
	idsByTenant := map[uint64][]uint64{}
	addressCount := 0
	for _, id := range slices.Sorted(maps.Keys(expected)) {
		port, found := shard.Port(id)
		require.True(t, found)
		message := port.Encode()
		message.TenantId = port.TenantID()
		require.True(t, message.EqualVT(expected[id]), "port %v, expected %v", message, expected[id])
		for _, address := range port.AppendAddresses(nil) {
			owner, _ := shard.Tenant(port.TenantID()).PortByAddress(address)
			require.True(t, owner == port, "owner of %s", address)
			addressCount++
		}
		idsByHost[port.HostID()] = append(idsByHost[port.HostID()], id)
		idsByTenant[port.TenantID()] = append(idsByTenant[port.TenantID()], id)
	}
	require.Equal(t, addressCount, shard.ports.byAddress.count)
	for hostID := uint64(1); hostID < testHostCount; hostID++ {
		require.Equal(t, idsByHost[hostID], collectPortIDs(shard.PortsOnHost(hostID)))
	}
	for tenant := range shard.Tenants() {
		require.Equal(t, idsByTenant[tenant.ID()], collectPortIDs(tenant.Ports()))
	}
}

// churnPorts applies random puts and deletions, over the same addresses in every tenant.
func churnPorts(random *rand.Rand, tenant *Tenant, changeCount int, expected map[uint64]*statev1.Port) {
	transaction := tenant.shard.Begin(tenant)
	for range changeCount {
		index := random.IntN(400)
		previous, exists := tenant.PortByAddress(makeTestAddress(index))
		id := transaction.NextID()
		if exists {
			id = previous.ID()
		}
		if exists && random.IntN(2) == 0 {
			transaction.DeletePort(id)
			delete(expected, id)
			continue
		}
		addresses := []netip.Addr{
			makeTestAddress(index),
			netip.AddrFrom16([16]byte{0xfd, byte(index >> 8), byte(index)}),
			makeTestAddress(1000 + index),
		}
		port := makeTestPort(id, random.Uint64N(testHostCount), addresses[:1+random.IntN(3)]...)
		port.TenantId = tenant.ID()
		port.TagIds = []uint32{5, 4, 3, 2, 1, 0}[:random.IntN(7)]
		transaction.PutPort(port)
		expected[id] = port
	}
	transaction.Commit()
}

func TestIndexesAndCapturesMatchMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		shard := NewShard(1, Options{IndexHosts: true})
		expected := map[uint64]*statev1.Port{}
		tenants := []*Tenant{shard.Begin(nil).Tenant(), shard.Begin(nil).Tenant()}
		for _, changeCount := range rapid.SliceOfN(rapid.IntRange(0, 800), 1, 6).Draw(t, "change counts") {
			snapshot := shard.Capture()
			expectedAtCapture := maps.Clone(expected)
			// Encoding overlaps the changes, so the race detector checks the copy-on-write.
			var churn sync.WaitGroup
			churn.Go(func() { churnPorts(random, tenants[random.IntN(2)], changeCount, expected) })
			loadedDuringChurn := loadSnapshot(t, snapshot)
			churn.Wait()
			requirePorts(t, shard, expected)
			requirePorts(t, loadedDuringChurn, expectedAtCapture)
			requirePorts(t, loadSnapshot(t, snapshot), expectedAtCapture)
		}
	})
}

func TestDelta(t *testing.T) {
	shard := NewShard(1, Options{})
	tenantID := MakeID(1, 1)
	portID := MakeID(2, 1)
	var delta Delta
	applyChange := func(change *statev1.Change, mutations ...*statev1.Mutation) {
		change.TenantId = tenantID
		change.Version = delta.Version + 1
		change.Mutations = mutations
		require.NoError(t, shard.Apply(change, &delta))
	}
	listPortChanges := func() [2]bool {
		require.Len(t, delta.Ports, 1)
		return [2]bool{delta.Ports[0].BindingChanged(), delta.Ports[0].AddressesChanged()}
	}
	require.False(t, shard.IsDeleted(tenantID))
	subnet := Route{ID: MakeID(3, 1), Prefix: netip.MustParsePrefix("10.0.0.0/8"), Subnet: true}
	applyChange(&statev1.Change{CreateTenant: true}, route.NewPut(subnet))
	effect := resource.Effect{SubnetsChanged: true, Prefixes: []netip.Prefix{subnet.Prefix}}
	require.Equal(t, Delta{TenantID: tenantID, Version: 1, Effect: effect}, delta)

	defaultRoute := Route{ID: MakeID(4, 1), Prefix: netip.MustParsePrefix("::/0")}
	allow := &statev1.Rule{Id: MakeID(5, 1)}
	deny := &statev1.Rule{Id: MakeID(5, 1), Deny: true}
	applyChange(
		&statev1.Change{}, route.NewPut(defaultRoute), makeRuleMutation(0, allow),
		makeRuleMutation(0, deny),
	)
	require.Equal(t, []netip.Prefix{defaultRoute.Prefix}, delta.Prefixes)
	require.False(t, delta.SubnetsChanged)
	require.Len(t, delta.Rules, 3)
	for index, expected := range []*statev1.Rule{allow, allow, deny} {
		require.Equal(t, expected, delta.Rules[index].Encode())
	}

	port := makeTestPort(portID, 7, makeTestAddress(2))
	applyChange(&statev1.Change{}, makePortMutation(portID, port))
	require.Equal(t, [2]bool{true, true}, listPortChanges())
	port.HostId = 8
	port.Generation = 2
	applyChange(&statev1.Change{}, makePortMutation(portID, port))
	require.Equal(t, [2]bool{true, false}, listPortChanges())
	move := delta.Ports[0]
	port.TagIds = []uint32{1}
	applyChange(&statev1.Change{}, makePortMutation(portID, port))
	require.Equal(t, [2]bool{false, false}, listPortChanges())
	require.False(t, shard.IsDeleted(portID))

	applyChange(&statev1.Change{DeleteTenant: true})
	require.True(t, delta.TenantDeleted)
	require.Empty(t, delta.Ports)
	require.Equal(t, []uint64{7, 8}, []uint64{move.Before.HostID(), move.After.HostID()})
	shard = loadSnapshot(t, shard.Capture())
	require.True(t, shard.IsDeleted(tenantID))
	require.True(t, shard.IsDeleted(portID))
	require.False(t, shard.IsDeleted(MakeID(6, 1)))
}

func encodeShard(t *testing.T, shard *Shard) (encoded []byte) {
	for chunk, err := range shard.Capture().Chunks() {
		require.NoError(t, err)
		encoded = append(encoded, chunk...)
	}
	return encoded
}

func TestApplyRefusesChangeThatDoesNotFollow(t *testing.T) {
	tenantID := MakeID(1, 1)
	foreignPortID := MakeID(3, 1)
	wrapMutation := func(mutation *statev1.Mutation) *statev1.Change {
		return &statev1.Change{TenantId: tenantID, Version: 2, Mutations: []*statev1.Mutation{
			makePortMutation(0, makeTestPort(MakeID(4, 1), 0)),
			makeRuleMutation(0, &statev1.Rule{Id: MakeID(5, 1)}),
			route.NewPut(Route{
				ID:     MakeID(6, 1),
				Prefix: netip.MustParsePrefix("0.0.0.0/0"),
			}),
			mutation,
		}}
	}
	for message, change := range map[string]*statev1.Change{
		"which exists":         {TenantId: tenantID, Version: 1, CreateTenant: true},
		"which does not exist": {TenantId: MakeID(9, 1), Version: 2},
		"is at version 1":      {TenantId: tenantID, Version: 3},
		"unknown kind":         wrapMutation(&statev1.Mutation{}),
		"belongs to tenant":    wrapMutation(makePortMutation(0, makeTestPort(foreignPortID, 0))),
		"port 769 does not":    wrapMutation(makePortMutation(foreignPortID, nil)),
		"3 IPv4 bytes":         wrapMutation(makePortMutation(0, &statev1.Port{Id: 9, Ipv4Addresses: []byte{1, 2, 3}})),
		"rule 9 does not":      wrapMutation(makeRuleMutation(9, nil)),
		"01 is malformed":      wrapMutation(makeRuleMutation(0, &statev1.Rule{Id: 9, RemotePrefixes: [][]byte{{1}}})),
		"route ::/0 does not":  wrapMutation(route.NewDeletion(netip.MustParsePrefix("::/0"))),
	} {
		shard := NewShard(1, Options{})
		shard.Begin(nil)
		shard.Begin(nil).PutPort(makeTestPort(foreignPortID, 0))
		expected := encodeShard(t, shard)
		require.ErrorContains(t, shard.Apply(change, nil), message)
		require.Equal(t, expected, encodeShard(t, shard), "state after the error %q", message)
	}
}

func TestLoaderRefusesForeignSnapshot(t *testing.T) {
	for message, header := range map[string]*statev1.SnapshotHeader{
		"does not start with a header": nil,
		"format version 2, expected 1": {FormatVersion: 2, ShardIndex: 1},
		"shard 2, expected 1":          {FormatVersion: 1, ShardIndex: 2},
	} {
		chunk, err := (&statev1.ShardChunk{Header: header, Tenants: []*statev1.Tenant{{}}}).MarshalVT()
		require.NoError(t, err)
		require.ErrorContains(t, NewLoader(1, Options{}).Load(chunk), message)
	}
}

// The documented memory per port depends on this size.
func TestRecordSizes(t *testing.T) {
	require.EqualValues(t, 80, unsafe.Sizeof(portRecord{}))
}

func TestDeferredPortRemoval(t *testing.T) {
	const portCount = 100
	shard := NewShard(1, Options{IndexHosts: true})
	var previousPortID uint64
	for range 3 {
		creation := &statev1.Change{TenantId: MakeID(shard.nextCounter, 1), Version: 2}
		for index := range portCount {
			port := makeTestPort(MakeID(shard.nextCounter+1+uint64(index), 1), 1, makeTestAddress(index))
			creation.Mutations = append(creation.Mutations,
				&statev1.Mutation{Kind: &statev1.Mutation_PutPort{PutPort: port}})
		}
		require.NoError(t, shard.Apply(&statev1.Change{
			TenantId:     creation.TenantId,
			Version:      1,
			CreateTenant: true,
		}, nil))
		_, isFoundByID := shard.Tenant(creation.TenantId).Port(previousPortID)
		_, isFoundByAddress := shard.Tenant(creation.TenantId).PortByAddress(makeTestAddress(0))
		require.False(t, isFoundByID || isFoundByAddress, "a port of the deleted tenant")
		require.NoError(t, shard.Apply(creation, nil))
		require.Equal(t, portCount, shard.PortCount())
		require.Empty(t, shard.deletedTenants)

		require.NoError(t, shard.Apply(&statev1.Change{
			TenantId:     creation.TenantId,
			Version:      3,
			DeleteTenant: true,
		}, nil))
		require.True(t, shard.IsDeleted(creation.TenantId))
		require.Equal(t, portCount-portRemovalsPerMutation, shard.ports.byID.count)
		previousPortID = creation.Mutations[0].GetPutPort().Id
		require.True(t, shard.IsDeleted(previousPortID))
		require.Empty(t, collectPortIDs(shard.PortsOnHost(1)))
		require.Zero(t, loadSnapshot(t, shard.Capture()).PortCount())
	}
	require.True(t, shard.HasDeferredWork())
	shard.RunDeferredWork()
	require.False(t, shard.HasDeferredWork())
	requirePorts(t, shard, nil)
}

func createLargeTenant(shard *Shard, portCount int) *Tenant {
	transaction := shard.Begin(nil)
	for index := range portCount {
		transaction.PutPort(makeTestPort(transaction.NextID(), testHostCount+uint64(index/10), makeTestAddress(index)))
	}
	transaction.Commit()
	return transaction.Tenant()
}

func makeDeletion(tenant *Tenant) *statev1.Change {
	return &statev1.Change{TenantId: tenant.ID(), Version: tenant.Version() + 1, DeleteTenant: true}
}

func TestDeletionReturnsMemory(t *testing.T) {
	shard := NewShard(1, Options{IndexHosts: true})
	remaining := shard.Begin(nil).Tenant()
	expected := map[uint64]*statev1.Port{}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2 {
		require.NoError(t, shard.Apply(makeDeletion(createLargeTenant(shard, 50_000)), nil))
		for shard.HasDeferredWork() {
			shard.RunDeferredWork()
			requirePortsByID(t, shard, expected)
		}
		distinctPages := map[*[slabPageSize]portRecord]bool{}
		for _, page := range shard.ports.records.pages {
			distinctPages[page] = true
		}
		require.Less(t, len(distinctPages), 10)
		require.LessOrEqual(t, len(shard.ports.byID.entries), minShrinkSize)
		churnPorts(random, remaining, 500, expected)
		requirePorts(t, shard, expected)
	}
}

func requirePortsByID(t *testing.T, shard *Shard, expected map[uint64]*statev1.Port) {
	require.Equal(t, len(expected), shard.PortCount())
	for id := range expected {
		require.False(t, shard.IsDeleted(id))
	}
}
