package model

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/route"
)

// The reference fleet: 2,000,000 ports of 60,000 tenants on 200,000 hosts.
const (
	fleetShardCount      = 8
	fleetTenantsPerShard = 7500
	fleetPortsPerShard   = 250_000
	fleetHostCount       = 200_000
	fleetRulesPerTenant  = 16
	fleetRoutesPerTenant = 6
)

func buildFleetShard() *Shard {
	shard := NewShard(1, Options{})
	random := rand.New(rand.NewPCG(1, 2))
	tenants := make([]*Tenant, fleetTenantsPerShard)
	for i := range tenants {
		transaction := shard.Begin(nil)
		tenants[i] = transaction.Tenant()
		for j := range fleetRulesPerTenant {
			transaction.PutRule(&statev1.Rule{
				Id:             transaction.NextID(),
				Priority:       100,
				Protocol:       6,
				PortRanges:     []uint32{PackPortRange(22, 22)},
				TargetTagIds:   []uint32{1},
				RemotePrefixes: [][]byte{EncodePrefix(netip.PrefixFrom(makeTestAddress(j), 32))},
			})
		}
		for j := range fleetRoutesPerTenant {
			transaction.Mutate(route.NewPut(
				Route{ID: transaction.NextID(), Prefix: netip.PrefixFrom(makeTestAddress(j<<16), 16), Subnet: j == 0},
			))
		}
	}
	for range fleetPortsPerShard {
		transaction := shard.Begin(tenants[random.IntN(1+random.IntN(len(tenants)))])
		port := makeTestPort(
			transaction.NextID(), MakeID(1+random.Uint64N(fleetHostCount), 0),
			makeTestAddress(transaction.Tenant().PortCount()),
		)
		port.TagIds = []uint32{1, 2}
		transaction.PutPort(port)
	}
	return shard
}

var getFleetChunks = sync.OnceValue(func() (chunks [][]byte) {
	for chunk, err := range buildFleetShard().Capture().Chunks() {
		if err != nil {
			panic(err)
		}
		chunks = append(chunks, chunk)
	}
	return chunks
})

// measureFleetLoad calls load for each shard in turn, and reports the resident
// memory at the end, the live heap, and the duration of a full collection.
func measureFleetLoad[T any](b *testing.B, load func(chunks [][]byte) T) {
	chunks := getFleetChunks()
	var shards []T
	for b.Loop() {
		b.StopTimer()
		shards = nil
		debug.FreeOSMemory()
		b.StartTimer()
		for range fleetShardCount {
			shards = append(shards, load(chunks))
		}
	}
	process, err := procfs.Self()
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	runtime.GC()
	start := time.Now()
	runtime.GC()
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "gc-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(status.VmRSS)/1e6, "rss-MB")
	runtime.KeepAlive(shards)
}

func BenchmarkLoadFleet(b *testing.B) {
	for _, options := range []Options{{}, {IndexHosts: true}} {
		b.Run(fmt.Sprint("index_hosts=", options.IndexHosts), func(b *testing.B) {
			measureFleetLoad(b, func(chunks [][]byte) *Shard {
				loader := NewLoader(1, options)
				for _, chunk := range chunks {
					require.NoError(b, loader.Load(chunk))
				}
				shard, err := loader.Finish()
				require.NoError(b, err)
				return shard
			})
		})
	}
	// The alternative of journal/decisions/replica-layout.md: decoded messages in Go maps.
	b.Run("maps_of_pointers", func(b *testing.B) {
		type pointerTenant struct {
			*statev1.Tenant
			byID      map[uint64]*statev1.Port
			byAddress map[netip.Addr]*statev1.Port
		}
		measureFleetLoad(b, func(chunks [][]byte) map[uint64]*pointerTenant {
			tenants := map[uint64]*pointerTenant{}
			for _, encoded := range chunks {
				var chunk statev1.ShardChunk
				require.NoError(b, chunk.UnmarshalVT(encoded))
				for _, tenant := range chunk.Tenants {
					tenants[tenant.Id] = &pointerTenant{
						tenant, map[uint64]*statev1.Port{}, map[netip.Addr]*statev1.Port{},
					}
				}
				for _, port := range chunk.Ports {
					tenant := tenants[port.TenantId]
					tenant.byID[port.Id] = port
					tenant.byAddress[netip.AddrFrom4([4]byte(port.Ipv4Addresses))] = port
				}
			}
			return tenants
		})
	})
}

func BenchmarkSnapshotShard(b *testing.B) {
	shard := buildFleetShard()
	b.Run("capture", func(b *testing.B) {
		for b.Loop() {
			shard.Capture()
		}
	})
	b.Run("encode", func(b *testing.B) {
		byteCount := 0
		for b.Loop() {
			for chunk, err := range shard.Capture().Chunks() {
				require.NoError(b, err)
				byteCount += len(chunk)
			}
		}
		b.ReportMetric(float64(byteCount/b.N)/1e6, "MB")
	})
}

// Each iteration is one change that moves a random port.
func BenchmarkApply(b *testing.B) {
	shard := loadSnapshot(b, buildFleetShard().Capture())
	var delta Delta
	for b.Loop() {
		port := shard.ports.get(1 + rand.Uint32N(fleetPortsPerShard))
		message := port.Encode()
		message.HostId = MakeID(1+rand.Uint64N(fleetHostCount), 0)
		change := &statev1.Change{
			TenantId: port.TenantID(), Version: shard.Tenant(port.TenantID()).Version() + 1,
			Mutations: []*statev1.Mutation{makePortMutation(0, message)},
		}
		if err := shard.Apply(change, &delta); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDeleteTenant measures for how long the steps of deleting 1,000,000 ports hold a replica's write lock.
func BenchmarkDeleteTenant(b *testing.B) {
	var pauses []time.Duration
	for b.Loop() {
		shard := NewShard(1, Options{IndexHosts: true})
		deletion := makeDeletion(createLargeTenant(shard, 1_000_000))
		runtime.GC()
		startedAt := time.Now()
		require.NoError(b, shard.Apply(deletion, &Delta{}))
		for shard.HasDeferredWork() {
			shard.RunDeferredWork()
			pauses = append(pauses, time.Since(startedAt))
			startedAt = time.Now()
		}
	}
	slices.Sort(pauses)
	b.ReportMetric(float64(pauses[len(pauses)/2].Microseconds()), "median-pause-µs")
	b.ReportMetric(float64(slices.Max(pauses).Microseconds()), "max-pause-µs")
}

// makeFeedRecords returns boots, deletions and rule changes of random tenants, in the reference workload's proportions.
func makeFeedRecords(b *testing.B, count int) (records []*feedv1.Record) {
	shard := buildFleetShard()
	random := rand.New(rand.NewPCG(3, 4))
	for len(records) < count {
		port := shard.ports.get(1 + random.Uint32N(fleetPortsPerShard))
		if !port.Exists() {
			continue
		}
		tenant := shard.Tenant(port.TenantID())
		transaction := shard.Begin(tenant)
		switch len(records) % 5 {
		case 0, 1:
			transaction.DeletePort(port.ID())
		case 2, 3:
			hostID := MakeID(1+random.Uint64N(fleetHostCount), 0)
			transaction.PutPort(makeTestPort(transaction.NextID(), hostID, makeTestAddress(1<<16+len(records))))
		default:
			transaction.PutRule(slices.Collect(tenant.Rules())[0].Encode())
		}
		encoded, err := transaction.Commit().MarshalVT()
		require.NoError(b, err)
		records = append(records, &feedv1.Record{Data: encoded})
	}
	return records
}

// BenchmarkApplyFeed measures for how long a change holds the write lock of a replica of the
// reference fleet, in the batches of 25 that a shard receives at 150,000 changes/s.
func BenchmarkApplyFeed(b *testing.B) {
	records := makeFeedRecords(b, 100_000)
	var decodeTime, lockTime time.Duration
	for b.Loop() {
		states := make([]*State, fleetShardCount)
		for index := range states {
			loader := NewLoader(1, Options{IndexHosts: true, IndexRules: true})
			for _, chunk := range getFleetChunks() {
				require.NoError(b, loader.Load(chunk))
			}
			shard, err := loader.Finish()
			require.NoError(b, err)
			states[index] = NewState(2, Options{})
			states[index].Shards[1] = shard
		}
		for batch := range slices.Chunk(records, 25) {
			for _, state := range states {
				startedAt := time.Now()
				decoded, err := DecodeBatch(1, batch)
				decodedAt := time.Now()
				applyErr := state.ApplyDecoded(1, 0, decoded, NopObserver{})
				lockTime += time.Since(decodedAt)
				decodeTime += decodedAt.Sub(startedAt)
				require.NoError(b, errors.Join(err, applyErr))
			}
		}
	}
	changeCount := float64(b.N * fleetShardCount * len(records))
	b.ReportMetric(float64(decodeTime)/changeCount, "decode-ns/change")
	b.ReportMetric(float64(lockTime)/changeCount, "lock-ns/change")
}
