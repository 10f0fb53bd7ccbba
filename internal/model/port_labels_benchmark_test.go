package model

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

func readHeapBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// BenchmarkPortLabels measures a replica of the reference fleet whose ports have labels of one length: a snapshot's load, the
// memory, and the changes of BenchmarkApplyFeed. Length 0 is the encoding of feature version 4.
func BenchmarkPortLabels(b *testing.B) {
	for _, variant := range []struct {
		role   string
		length int
	}{{"gateway", 0}, {"gateway", 12}, {"gateway", 36}, {"gateway", 63}, {"frontend", 12}} {
		b.Run(fmt.Sprintf("%s/length=%d", variant.role, variant.length), func(b *testing.B) {
			formatLabel := func(portID uint64) []byte { return fmt.Appendf(nil, "%0*d", variant.length, CounterOfID(portID)) }
			snapshot, records := buildFleetShard().Capture(), makeFeedRecords(b, 100_000)
			if variant.length > 0 {
				snapshot.AddPortLabels(func(yield func(uint64, []byte) bool) {
					// As from a controller, the order is by tenant.
					ports := slices.SortedFunc(snapshot.Ports(), func(a, b Port) int { return int(a.TenantID() - b.TenantID()) })
					for _, port := range ports {
						if !yield(port.ID(), formatLabel(port.ID())) {
							return
						}
					}
				})
				for _, record := range records {
					var change statev1.Change
					require.NoError(b, change.UnmarshalVT(record.Data))
					if port := change.Mutations[0].GetPutPort(); port != nil {
						port.DnsLabel = formatLabel(port.Id)
					}
					record.Data, _ = change.MarshalVT()
				}
			}
			var chunks [][]byte
			for chunk, err := range snapshot.Chunks() {
				require.NoError(b, err)
				chunks = append(chunks, chunk)
			}
			var loadTime, applyTime time.Duration
			var byteCount float64
			for b.Loop() {
				states, initialBytes, startedAt := make([]*State, fleetShardCount), readHeapBytes(), time.Now()
				for index := range states {
					loader := NewLoader(1, Options{IndexRules: true, IndexLabels: variant.role == "gateway" && variant.length > 0})
					for _, chunk := range chunks {
						require.NoError(b, loader.Load(chunk))
					}
					shard, err := loader.Finish()
					require.NoError(b, err)
					states[index] = NewState(2, Options{})
					states[index].Shards[1] = shard
				}
				loadTime += time.Since(startedAt)
				byteCount, startedAt = readHeapBytes()-initialBytes, time.Now()
				for batch := range slices.Chunk(records, 25) {
					for _, state := range states {
						require.NoError(b, state.ApplyBatch(1, 0, batch, NopObserver{}))
					}
				}
				applyTime += time.Since(startedAt)
			}
			b.ReportMetric(byteCount/(fleetShardCount*fleetPortsPerShard), "bytes/port")
			b.ReportMetric(float64(loadTime)/float64(b.N*fleetShardCount*fleetPortsPerShard), "load-ns/port")
			b.ReportMetric(float64(applyTime)/float64(b.N*fleetShardCount*len(records)), "apply-ns/change")
		})
	}
}
