package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

var labelOptions = Options{IndexLabels: true}

func loadWithOptions(t require.TestingT, snapshot *Snapshot, options Options) *Shard {
	loader := NewLoader(1, options)
	for chunk, err := range snapshot.Chunks() {
		require.NoError(t, err)
		require.NoError(t, loader.Load(chunk))
	}
	shard, err := loader.Finish()
	require.NoError(t, err)
	return shard
}

// makeLabelPool returns labels of every length, of which many differ only in their last byte.
func makeLabelPool() (labels []string) {
	for length := range maxLabelLength {
		labels = append(labels, strings.Repeat("x", length)+"a", strings.Repeat("x", length)+"b")
	}
	return labels
}

// labelsByPort is the reference of one tenant. A port without a label has "".
type labelsByPort map[uint64]string

func requireLabels(t *testing.T, shard *Shard, expected map[uint64]labelsByPort) {
	t.Helper()
	require.True(t, shard.HasPortLabels())
	for tenantID, labels := range expected {
		tenant := shard.Tenant(tenantID)
		actualByLabel, actualByPort, expectedByLabel := labelsByPort{}, labelsByPort{}, maps.Clone(labels)
		for _, label := range makeLabelPool() {
			if port, found := tenant.PortByLabel([]byte(label)); found {
				actualByLabel[port.ID()] = label
			}
		}
		for port := range tenant.Ports() {
			actualByPort[port.ID()] = string(tenant.AppendPortLabel(nil, port))
		}
		maps.DeleteFunc(expectedByLabel, func(_ uint64, label string) bool { return label == "" })
		require.Equal(t, labels, actualByPort)
		require.Equal(t, expectedByLabel, actualByLabel)
	}
}

// mutateLabels creates, renames, moves or deletes a random port of the transaction's tenant, and updates labels.
func mutateLabels(random *rand.Rand, transaction *Transaction, labels labelsByPort) {
	pool := makeLabelPool()
	label := pool[random.IntN(len(pool))]
	if slices.Contains(slices.Collect(maps.Values(labels)), label) {
		label = ""
	}
	portID := transaction.NextID()
	if len(labels) > 0 && random.IntN(3) > 0 {
		portID = slices.Sorted(maps.Keys(labels))[random.IntN(len(labels))]
	}
	port := makeTestPort(portID, 1+random.Uint64N(9), makeTestAddress(int(CounterOfID(portID))))
	switch _, exists := labels[portID]; {
	case exists && random.IntN(3) == 0:
		transaction.DeletePort(portID)
		delete(labels, portID)
	case exists && random.IntN(2) == 0:
		transaction.PutPort(port)
	default:
		port.DnsLabel, labels[portID] = append([]byte{}, label...), label
		transaction.PutPort(port)
	}
}

func TestLabelsMatchMapThroughRollbacksAndSnapshots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shard, expected := NewShard(1, labelOptions), map[uint64]labelsByPort{}
	for range 30 {
		for len(expected) < 3 {
			expected[shard.Begin(nil).Commit().TenantId] = labelsByPort{}
		}
		snapshot, expectedInSnapshot := shard.Capture(), maps.Clone(expected)
		tenantIDs := slices.Sorted(maps.Keys(expected))
		if random.IntN(4) == 0 {
			shard.Tenant(tenantIDs[random.IntN(len(tenantIDs))]).RequestLabelIndex()
			shard.RunDeferredWork()
		}
		for range 100 {
			tenantID := tenantIDs[random.IntN(len(tenantIDs))]
			transaction, labels := shard.Begin(shard.Tenant(tenantID)), maps.Clone(expected[tenantID])
			for range 1 + random.IntN(5) {
				mutateLabels(random, transaction, labels)
			}
			if random.IntN(3) == 0 {
				transaction.Rollback()
			} else {
				transaction.Commit()
				expected[tenantID] = labels
			}
		}
		requireLabels(t, loadWithOptions(t, snapshot, labelOptions), expectedInSnapshot)
		if tenantID := tenantIDs[0]; random.IntN(3) == 0 {
			require.NoError(t, shard.Apply(makeDeletion(shard.Tenant(tenantID)), nil))
			delete(expected, tenantID)
		}
		requireLabels(t, shard, expected)
	}
	for tenantID := range expected {
		require.NoError(t, shard.Apply(makeDeletion(shard.Tenant(tenantID)), nil))
	}
	for shard.HasDeferredWork() {
		shard.RunDeferredWork()
	}
	require.Zero(t, shard.ports.labels.estimateBytes())
}

func createLabeledPort(shard *Shard, tenant *Tenant, label []byte) *statev1.Change {
	transaction := shard.Begin(tenant)
	port := makeTestPort(transaction.NextID(), 1, makeTestAddress(transaction.Tenant().PortCount()))
	port.DnsLabel = label
	transaction.PutPort(port)
	return transaction.Commit()
}

// buildLabeledTenant returns a new tenant whose ports have their IDs as labels.
func buildLabeledTenant(shard *Shard, portCount int) *Tenant {
	tenant := shard.Tenant(shard.Begin(nil).Commit().TenantId)
	for range portCount {
		createLabeledPort(shard, tenant, fmt.Append(nil, MakeID(shard.nextCounter, shard.index)))
	}
	return tenant
}

func TestOnlyRequestedLabelsAreIndexed(t *testing.T) {
	shard := NewShard(1, labelOptions)
	idle, large, small := buildLabeledTenant(shard, 10), buildLabeledTenant(shard, 3*labelsPerIndexStep), buildLabeledTenant(shard, 20)
	require.Zero(t, shard.ports.labels.byLabel.count)
	require.True(t, large.RequestLabelIndex())
	require.False(t, large.RequestLabelIndex())
	require.True(t, small.RequestLabelIndex())
	shard.RunDeferredWork()
	require.Equal(t, labelsPerIndexStep, shard.ports.labels.byLabel.count)
	shard.RunDeferredWork()
	require.Equal(t, labelIndexComplete, small.labelIndexState, "tenants take turns")
	require.False(t, large.CanFindLabels())
	for shard.HasDeferredWork() {
		shard.RunDeferredWork()
	}
	require.True(t, large.CanFindLabels())
	createLabeledPort(shard, idle, []byte("new"))
	require.Equal(t, large.PortCount()+small.PortCount(), shard.ports.labels.byLabel.count)
}

func TestLabelIndexIncludesChangesBetweenItsSteps(t *testing.T) {
	random, shard := rand.New(rand.NewPCG(1, 2)), NewShard(1, labelOptions)
	tenant, deleted := buildLabeledTenant(shard, 8*labelsPerIndexStep), buildLabeledTenant(shard, 2*labelsPerIndexStep)
	neighbor := buildLabeledTenant(shard, 0)
	var portIDs []uint64
	for port := range tenant.Ports() {
		portIDs = append(portIDs, port.ID())
	}
	tenant.RequestLabelIndex()
	deleted.RequestLabelIndex()
	shard.RunDeferredWork()
	shard.RunDeferredWork()
	require.NoError(t, shard.Apply(makeDeletion(deleted), nil))
	for ; !tenant.CanFindLabels(); shard.RunDeferredWork() {
		for index := range 100 {
			createLabeledPort(shard, neighbor, []byte{}) // It takes the slot of the last deleted port.
			transaction := shard.Begin(tenant)
			portID := portIDs[random.IntN(len(portIDs))]
			if index < 10 {
				portID = shard.ports.get(shard.ports.labels.queue.nextSlots[tenant]).ID() // The next step would begin here.
			}
			port, exists := tenant.Port(portID)
			if !exists {
				transaction.Rollback()
				continue
			}
			switch message := port.Encode(); random.IntN(3) {
			case 0:
				transaction.DeletePort(portID)
			case 1:
				message.DnsLabel = fmt.Append(nil, "renamed-in-version-", tenant.Version())
				fallthrough
			default:
				transaction.PutPort(message)
			}
			if random.IntN(4) == 0 {
				transaction.Rollback()
			} else {
				transaction.Commit()
			}
		}
	}
	for shard.HasDeferredWork() {
		shard.RunDeferredWork()
	}
	require.Equal(t, tenant.PortCount(), shard.ports.labels.byLabel.count)
	for port := range tenant.Ports() {
		found, exists := tenant.PortByLabel(tenant.AppendPortLabel(nil, port))
		require.True(t, exists, "port %d", port.ID())
		require.Equal(t, port.ID(), found.ID())
	}
}

func TestHashCollisionFindsNoPortOfAnotherTenantOrLabel(t *testing.T) {
	shard := NewShard(1, labelOptions)
	tenant, neighbor := buildLabeledTenant(shard, 1), buildLabeledTenant(shard, 0)
	label := []byte("db")
	createLabeledPort(shard, neighbor, label)
	indexAllLabels(shard)
	for _, slot := range []uint32{tenant.firstPortSlot, neighbor.firstPortSlot} {
		shard.ports.labels.byLabel.insert(hashLabel(tenant.id, label), slot)
	}
	_, exists := tenant.PortByLabel(label)
	require.False(t, exists)
}

func TestShardHasAllLabelsOrNone(t *testing.T) {
	frontend := NewShard(1, Options{})
	require.False(t, frontend.HasPortLabels())
	gateway := loadWithOptions(t, frontend.Capture(), labelOptions)
	require.True(t, gateway.HasPortLabels(), "a snapshot without ports lacks no label")
	require.Equal(t, encodeShard(t, frontend), encodeShard(t, gateway), "the previous release must be able to read it")

	change := createLabeledPort(frontend, nil, []byte{})
	require.NoError(t, gateway.Apply(change, nil))
	require.True(t, loadWithOptions(t, gateway.Capture(), labelOptions).HasPortLabels())
	require.False(t, loadWithOptions(t, gateway.Capture(), Options{}).HasPortLabels())
	require.False(t, loadWithOptions(t, frontend.Capture(), labelOptions).HasPortLabels())

	require.NoError(t, gateway.Apply(createLabeledPort(frontend, frontend.Tenant(change.TenantId), nil), nil))
	require.False(t, gateway.HasPortLabels(), "a port of feature version 4 has an unknown name")
}

func TestLabelsOfOtherTenantsSurviveAPanicInThePortTable(t *testing.T) {
	source, replica := NewShard(1, labelOptions), NewState(2, labelOptions)
	replica.Failures = containment.NewRecorder()
	applyChange := func(change *statev1.Change) {
		require.NoError(t, replica.ApplyDecoded(1, 0, []DecodedRecord{{change: change}}, NopObserver{}))
	}
	label := makeLabelPool()[100]
	failing, healthy := createLabeledPort(source, nil, []byte(label)), createLabeledPort(source, nil, []byte(label))
	next := createLabeledPort(source, source.Tenant(failing.TenantId), []byte("a"))
	applyChange(failing)
	applyChange(healthy)
	replica.GetTenant(healthy.TenantId).RequestLabelIndex()
	replica.RunDeferredWork(NopObserver{})
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		return site == containment.SitePortTable && tenantID == failing.TenantId
	})
	t.Cleanup(func() { containment.SetInjectorForTest(nil) })
	applyChange(next)
	require.True(t, replica.Shards[1].HasQuarantinedTenant())
	requireLabels(t, replica.Shards[1], map[uint64]labelsByPort{healthy.TenantId: {healthy.Mutations[0].GetPutPort().Id: label}})
}

func TestLoaderRefusesMalformedLabels(t *testing.T) {
	for _, labels := range [][]byte{{1}, {8: 5, 9: 'a'}, {8: maxLabelLength + 1, 100: 0}, {0: 7, 8: 1, 9: 'a'}} {
		loader := NewLoader(1, labelOptions)
		require.NoError(t, loader.Load(encodeShard(t, NewShard(1, Options{}))))
		encoded, err := (&statev1.ShardChunk{PortLabels: labels}).MarshalVT()
		require.NoError(t, err)
		require.ErrorContains(t, loader.Load(encoded), "label", "port_labels %x", labels)
	}
}

func TestLabelIndexThatHasPanickedIsNotRequestedAgain(t *testing.T) {
	source, replica := NewShard(1, labelOptions), NewState(2, labelOptions)
	replica.Failures = containment.NewRecorder()
	var tenants []*Tenant
	for range 2 {
		change := createLabeledPort(source, nil, []byte("a"))
		require.NoError(t, replica.ApplyDecoded(1, 0, []DecodedRecord{{change: change}}, NopObserver{}))
		tenants = append(tenants, replica.GetTenant(change.TenantId))
	}
	healthy, failing := tenants[0], tenants[1]
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		return site == containment.SiteLabelIndex && tenantID == failing.ID()
	})
	t.Cleanup(func() { containment.SetInjectorForTest(nil) })
	healthy.RequestLabelIndex()
	failing.RequestLabelIndex()
	replica.RunDeferredWork(NopObserver{})
	require.False(t, failing.RequestLabelIndex())
	require.True(t, healthy.RequestLabelIndex())
	require.False(t, replica.Shards[1].HasQuarantinedTenant())
	_, isFound := failing.PortByLabel([]byte("a"))
	require.True(t, isFound)
}
