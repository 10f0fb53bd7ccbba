package policy

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset/rulesettest"
)

// shapedTenant has one port, which sends to itself, and rules of one shape.
type shapedTenant struct {
	*model.Tenant
	shard   *model.Shard
	shape   rulesettest.Shape
	portID  uint64
	address netip.Addr
	ruleIDs []uint64
}

func newShapedTenant(shape rulesettest.Shape, ruleCount int) *shapedTenant {
	tenant := &shapedTenant{shard: model.NewShard(1, model.Options{IndexRules: true}), shape: shape}
	transaction := tenant.shard.Begin(nil)
	tenant.Tenant = transaction.Tenant()
	tenant.address = netip.MustParseAddr("fd00::2")
	if shape.Name == "blocklist" || shape.Name == "nested" {
		tenant.address = netip.MustParseAddr("10.0.0.2")
	}
	tenant.portID = transaction.NextID()
	port := &statev1.Port{Id: tenant.portID, HostId: 256, TagIds: rulesettest.ListPortTags()}
	model.SetPortAddresses(port, []netip.Addr{tenant.address})
	transaction.PutPort(port)
	transaction.PutRule(&statev1.Rule{Id: transaction.NextID(), Priority: 65534, RemoteInternal: true})
	for index := range ruleCount - 1 {
		tenant.ruleIDs = append(tenant.ruleIDs, transaction.NextID())
		transaction.PutRule(shape.MakeRule(transaction.NextID(), index))
	}
	transaction.Commit()
	tenant.finishDeferredWork()
	return tenant
}

func (t *shapedTenant) finishDeferredWork() (stepCount int) {
	for ; t.shard.HasDeferredWork(); stepCount++ {
		t.shard.RunDeferredWork()
	}
	return stepCount
}

func (t *shapedTenant) resolvePath() *Path {
	return new(Resolve(t.Tenant, t.portID, t.address, t.address))
}

// makeRewrite returns a change that puts count existing rules again.
func (t *shapedTenant) makeRewrite(count int) *statev1.Change {
	change := &statev1.Change{TenantId: t.ID(), Version: t.Version() + 1}
	for offset := range count {
		index := (int(t.Version())*count + offset) % len(t.ruleIDs)
		put := &statev1.Mutation_PutRule{PutRule: t.shape.MakeRule(t.ruleIDs[index], index)}
		change.Mutations = append(change.Mutations, &statev1.Mutation{Kind: put})
	}
	return change
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestRulesOfDefaultQuotaTakeBoundedMemory(t *testing.T) {
	for _, shape := range rulesettest.Shapes {
		initialBytes := measureHeapBytes()
		tenant := newShapedTenant(shape, 2000)
		addedBytes := measureHeapBytes() - initialBytes
		t.Logf("%s: %d MB", shape.Name, addedBytes/1e6)
		require.Less(t, addedBytes, 64<<20)
		require.True(t, tenant.resolvePath().Judge(Traffic{Service: Service{17, 53}}).Allowed)
	}
}

func TestBulkWriteIsInForceBeforeItIsIndexed(t *testing.T) {
	tenant := newShapedTenant(rulesettest.BlockList, 1001)
	change := tenant.makeRewrite(1000)
	denial := change.Mutations[999].GetPutRule()
	denial.RemotePrefixes[0] = []byte{10, 0, 0, 2, 32}
	require.NoError(t, tenant.shard.Apply(change, nil))
	require.Equal(t, Decision{RuleID: denial.Id}, tenant.resolvePath().Judge(Traffic{}))
	require.Greater(t, tenant.finishDeferredWork(), 30)
	require.Equal(t, Decision{RuleID: denial.Id}, tenant.resolvePath().Judge(Traffic{}))
}

func TestEqualPermissionsAreShared(t *testing.T) {
	var compiler Compiler
	tenant := newShapedTenant(rulesettest.BlockList, 100)
	held := compiler.Compile(tenant.resolvePath())
	require.NoError(t, tenant.shard.Apply(tenant.makeRewrite(1), nil))
	compiler.resetCache()
	runtime.GC()
	require.Same(t, held, compiler.Compile(tenant.resolvePath()))

	transaction := tenant.shard.Begin(tenant.Tenant)
	transaction.PutRule(&statev1.Rule{Id: tenant.ruleIDs[0], Deny: true, Protocol: 6})
	transaction.Commit()
	path := tenant.resolvePath()
	require.Equal(t, ServiceSet{6 * portCount, 7 * portCount}, compiler.Compile(path).Denied)
	require.Empty(t, held.Denied)
	require.Zero(t, testing.AllocsPerRun(10, func() { compiler.Compile(path) }))
}

func BenchmarkShapes(b *testing.B) {
	for _, shape := range rulesettest.Shapes {
		for _, ruleCount := range []int{10, 2000, 5000} {
			b.Run(fmt.Sprintf("%s/rules=%d", shape.Name, ruleCount), func(b *testing.B) {
				benchmarkShapedTenant(b, newShapedTenant(shape, ruleCount))
			})
		}
	}
}

func benchmarkShapedTenant(b *testing.B, tenant *shapedTenant) {
	b.Run("packet", func(b *testing.B) {
		path := tenant.resolvePath()
		for port := uint16(0); b.Loop(); port++ {
			path.Judge(Traffic{Service: Service{17, port % 4096}})
		}
	})
	b.Run("sweep", func(b *testing.B) {
		var compiler Compiler
		for b.Loop() {
			compiler.resetCache()
			compiler.Compile(tenant.resolvePath())
		}
	})
	state := model.NewState(2, model.Options{})
	state.Shards[1] = tenant.shard
	for _, operationCount := range []int{1, 1000} {
		b.Run(fmt.Sprint("write=", operationCount), func(b *testing.B) {
			var pauses []time.Duration
			var total time.Duration
			for b.Loop() {
				encoded, err := tenant.makeRewrite(operationCount).MarshalVT()
				require.NoError(b, err)
				startedAt := time.Now()
				decoded, err := model.DecodeBatch(1, []*feedv1.Record{{Data: encoded}})
				require.NoError(b, err)
				lockedAt := time.Now()
				require.NoError(b, state.ApplyDecoded(1, 0, decoded, model.NopObserver{}))
				pauses = append(pauses, time.Since(lockedAt))
				tenant.finishDeferredWork()
				total += time.Since(startedAt)
			}
			slices.Sort(pauses)
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
			b.ReportMetric(float64(pauses[b.N/2].Microseconds()), "pause-µs")
		})
	}
}
