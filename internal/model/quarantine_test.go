package model

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

// quarantineFixture has a source shard with three tenants, and a replica of it that contains failures.
type quarantineFixture struct {
	NopObserver
	t       *testing.T
	source  *Shard
	replica *State
	// failing is the tenant at which panics are injected, and healthy another one.
	failing, healthy *Tenant
	// expected has the ports of all tenants but failing.
	expected   map[uint64]*statev1.Port
	deletedIDs []uint64
}

func newQuarantineFixture(t *testing.T) *quarantineFixture {
	f := &quarantineFixture{t: t, source: NewShard(1, Options{}), expected: map[uint64]*statev1.Port{}}
	random := rand.New(rand.NewPCG(1, 2))
	var tenants []*Tenant
	for range 3 {
		tenants = append(tenants, f.source.Tenant(f.source.Begin(nil).Commit().TenantId))
	}
	f.healthy, f.failing = tenants[0], tenants[1]
	for range 10 {
		for _, tenant := range tenants {
			churnPorts(random, tenant, 30, f.expected)
		}
	}
	maps.DeleteFunc(f.expected, func(_ uint64, port *statev1.Port) bool { return port.TenantId == f.failing.ID() })
	f.replica = NewState(2, Options{})
	f.replica.Failures = containment.NewRecorder()
	f.loadReplica(f.source.Capture())
	return f
}

func (f *quarantineFixture) HandleChange(_ int, _ uint64, delta *Delta) {
	if delta.TenantDeleted {
		f.deletedIDs = append(f.deletedIDs, delta.TenantID)
	}
}

func (f *quarantineFixture) injectPanics(site containment.Site) {
	containment.SetInjectorForTest(func(at containment.Site, tenantID uint64) bool { return at == site && tenantID == f.failing.ID() })
	f.t.Cleanup(func() { containment.SetInjectorForTest(nil) })
}

func (f *quarantineFixture) loadReplica(snapshot *Snapshot) {
	loader := NewLoader(1, Options{IndexHosts: true, IndexRules: true})
	loader.Failures = f.replica.Failures
	for chunk, err := range snapshot.Chunks() {
		require.NoError(f.t, err)
		require.NoError(f.t, loader.Load(chunk))
	}
	var err error
	f.replica.Shards[1], err = loader.Finish()
	require.NoError(f.t, err)
}

// addPort returns a change of the source.
func (f *quarantineFixture) addPort(tenant *Tenant) *statev1.Change {
	transaction := f.source.Begin(tenant)
	port := makeTestPort(transaction.NextID(), 1, makeTestAddress(5000+int(tenant.Version())))
	port.TenantId = tenant.ID()
	transaction.PutPort(port)
	if tenant != f.failing {
		f.expected[port.Id] = port
	}
	return transaction.Commit()
}

func (f *quarantineFixture) applyChanges(changes ...*statev1.Change) {
	index := f.replica.Positions.Indexes[1] + 1
	var records []*feedv1.Record
	for _, change := range changes {
		data, err := change.MarshalVT()
		require.NoError(f.t, err)
		records = append(records, &feedv1.Record{Index: index, Data: data})
	}
	require.NoError(f.t, f.replica.ApplyBatch(1, index, records, f))
	for f.replica.HasDeferredWork() {
		f.replica.RunDeferredWork(f)
	}
}

// requireQuarantine also checks that the other tenants still change, and that the failing one's changes are ignored.
func (f *quarantineFixture) requireQuarantine() {
	containment.SetInjectorForTest(nil)
	f.applyChanges(f.addPort(f.failing), f.addPort(f.healthy))
	require.Nil(f.t, f.replica.GetTenant(f.failing.ID()))
	require.False(f.t, f.replica.IsTenantDeleted(f.failing.ID()))
	require.Equal(f.t, map[uint64]bool{f.failing.ID(): true}, f.replica.ListQuarantinedTenants())
	require.Equal(f.t, []containment.Failure{{TenantID: f.failing.ID(), Stage: containment.StageReplica}},
		f.replica.Failures.GetReport().Failures)
	require.Equal(f.t, f.healthy.Version(), f.replica.GetTenant(f.healthy.ID()).Version())
	requirePorts(f.t, f.replica.Shards[1], f.expected)
	require.True(f.t, f.replica.Shards[1].NeedsRepair())
}

func TestPanicInAChangeQuarantinesOnlyItsTenant(t *testing.T) {
	for _, site := range []containment.Site{containment.SiteDecode, containment.SiteChange, containment.SitePortTable} {
		t.Run(string(site), func(t *testing.T) {
			f := newQuarantineFixture(t)
			changes := []*statev1.Change{f.addPort(f.healthy), f.addPort(f.failing), f.addPort(f.healthy), f.addPort(f.failing)}
			f.injectPanics(site)
			f.applyChanges(changes...)
			f.requireQuarantine()
			require.Equal(t, []uint64{f.failing.ID()}, f.deletedIDs, "the observer withdraws the tenant")
		})
	}
}

func TestPanicInTheRuleIndexQuarantinesOnlyItsTenant(t *testing.T) {
	f := newQuarantineFixture(t)
	transaction := f.source.Begin(f.failing)
	for index := range 4 * indexKeysPerStep {
		transaction.PutRule(&statev1.Rule{Id: transaction.NextID(), Protocol: 6, PortRanges: []uint32{uint32(index), uint32(index)}})
	}
	f.injectPanics(containment.SiteRuleIndex)
	f.applyChanges(transaction.Commit())
	f.requireQuarantine()
	require.Equal(t, []uint64{f.failing.ID()}, f.deletedIDs)
}

func TestPanicInASnapshotQuarantinesOnlyItsTenant(t *testing.T) {
	for _, site := range []containment.Site{containment.SiteSnapshotTenant, containment.SiteSnapshotPort, containment.SitePortTable} {
		t.Run(string(site), func(t *testing.T) {
			f := newQuarantineFixture(t)
			f.injectPanics(site)
			f.loadReplica(f.source.Capture())
			require.False(t, f.replica.Shards[1].NeedsRepair(), "the same snapshot would fail again")
			f.requireQuarantine()
		})
	}
}

func TestSnapshotOfAReplicaPassesOnItsQuarantine(t *testing.T) {
	f := newQuarantineFixture(t)
	change := f.addPort(f.failing)
	f.injectPanics(containment.SiteChange)
	f.applyChanges(change)
	snapshot := f.replica.Shards[1].Capture()
	f.replica.Failures = containment.NewRecorder()
	f.loadReplica(snapshot)
	f.requireQuarantine()

	f.loadReplica(f.source.Capture())
	require.Equal(t, f.failing.PortCount(), f.replica.GetTenant(f.failing.ID()).PortCount())
}

func TestDeletionEndsAQuarantine(t *testing.T) {
	f := newQuarantineFixture(t)
	f.injectPanics(containment.SiteSnapshotTenant)
	f.loadReplica(f.source.Capture())
	f.applyChanges(makeDeletion(f.failing))
	require.True(t, f.replica.IsTenantDeleted(f.failing.ID()))
	require.Empty(t, f.replica.ListQuarantinedTenants())
}

func TestStateWithoutARecorderStillPanics(t *testing.T) {
	for _, site := range []containment.Site{containment.SiteDecode, containment.SiteChange} {
		f := newQuarantineFixture(t)
		change := f.addPort(f.failing)
		f.replica.Failures = nil
		f.injectPanics(site)
		require.Panics(t, func() { f.applyChanges(change) })
		containment.SetInjectorForTest(nil)
	}
}
