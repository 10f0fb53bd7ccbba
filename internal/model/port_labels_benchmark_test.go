package model

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

func readHeapBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// labeledFleet is the encoding of a shard of the reference fleet, and the changes of BenchmarkApplyFeed.
type labeledFleet struct {
	chunks  [][]byte
	records []*feedv1.Record
}

// encodeLabeledFleet gives each port a label of this length. Length 0 is the encoding of feature version 4.
func encodeLabeledFleet(b *testing.B, length int) (fleet labeledFleet) {
	formatLabel := func(portID uint64) []byte { return fmt.Appendf(nil, "%0*d", length, CounterOfID(portID)) }
	snapshot := buildFleetShard().Capture()
	fleet.records = makeFeedRecords(b, 100_000)
	if length > 0 {
		snapshot.AddPortLabels(func(yield func(uint64, []byte) bool) {
			// As from a controller, the order is by tenant.
			ports := slices.SortedFunc(snapshot.Ports(), func(a, b Port) int { return int(a.TenantID() - b.TenantID()) })
			for _, port := range ports {
				if !yield(port.ID(), formatLabel(port.ID())) {
					return
				}
			}
		})
		for _, record := range fleet.records {
			var change statev1.Change
			require.NoError(b, change.UnmarshalVT(record.Data))
			if port := change.Mutations[0].GetPutPort(); port != nil {
				port.DnsLabel = formatLabel(port.Id)
			}
			record.Data, _ = change.MarshalVT()
		}
	}
	for chunk, err := range snapshot.Chunks() {
		require.NoError(b, err)
		fleet.chunks = append(fleet.chunks, chunk)
	}
	return fleet
}

func (f *labeledFleet) loadState(b *testing.B, keepsLabels bool) *State {
	loader := NewLoader(1, Options{IndexRules: true, IndexLabels: keepsLabels})
	for _, chunk := range f.chunks {
		require.NoError(b, loader.Load(chunk))
	}
	shard, err := loader.Finish()
	require.NoError(b, err)
	state := NewState(2, Options{})
	state.Shards[1] = shard
	return state
}

// BenchmarkPortLabels compares a replica of the reference fleet whose ports have labels of one length with a replica without labels.
// The two take turns, so that other load on the machine affects both. In the role "indexed", every tenant has looked up a label.
func BenchmarkPortLabels(b *testing.B) {
	const batchSize = 25
	baseline := encodeLabeledFleet(b, 0)
	for _, variant := range []struct {
		role   string
		length int
	}{{"unnamed", 0}, {"frontend", 12}, {"named", 12}, {"gateway", 36}, {"indexed", 12}, {"indexed", 36}} {
		b.Run(fmt.Sprintf("%s/length=%d", variant.role, variant.length), func(b *testing.B) {
			fleets := [2]labeledFleet{baseline, encodeLabeledFleet(b, variant.length)}
			var loadTimes, applyTimes [2]time.Duration
			var byteCount float64
			for b.Loop() {
				var states [2][]*State
				for range fleetShardCount {
					for side := range fleets {
						startedAt := time.Now()
						states[side] = append(states[side], fleets[side].loadState(b, side == 1 && variant.role != "unnamed"))
						loadTimes[side] += time.Since(startedAt)
					}
				}
				for _, state := range states[1] {
					if variant.role == "indexed" {
						indexAllLabels(state.Shards[1])
					}
				}
				runtime.GC()
				for offset := 0; offset < len(baseline.records); offset += batchSize {
					for side, fleet := range fleets {
						startedAt := time.Now()
						for _, state := range states[side] {
							require.NoError(b, state.ApplyBatch(1, 0, fleet.records[offset:offset+batchSize], NopObserver{}))
						}
						applyTimes[side] += time.Since(startedAt)
					}
				}
				byteCount = readHeapBytes()
				clear(states[1])
				withBaseline := readHeapBytes()
				clear(states[0])
				byteCount += readHeapBytes() - 2*withBaseline
				runtime.KeepAlive(states)
			}
			b.ReportMetric(byteCount/(fleetShardCount*fleetPortsPerShard), "added-bytes/port")
			b.ReportMetric(float64(loadTimes[1])/float64(loadTimes[0]), "load-ratio")
			b.ReportMetric(float64(applyTimes[1])/float64(applyTimes[0]), "apply-ratio")
			b.ReportMetric(float64(applyTimes[1])/float64(b.N*fleetShardCount*len(baseline.records)), "apply-ns/change")
		})
	}
}

func indexAllLabels(shard *Shard) {
	for tenant := range shard.Tenants() {
		tenant.RequestLabelIndex()
	}
	for shard.HasDeferredWork() {
		shard.RunDeferredWork()
	}
}

// BenchmarkLabelIndex measures the steps that index a tenant of 1,000,000 ports. Packets wait for one step at most.
func BenchmarkLabelIndex(b *testing.B) {
	var durations []time.Duration
	for b.Loop() {
		b.StopTimer()
		shard := NewShard(1, labelOptions)
		buildLabeledTenant(shard, 1_000_000).RequestLabelIndex()
		runtime.GC()
		b.StartTimer()
		for shard.HasDeferredWork() {
			startedAt := time.Now()
			shard.RunDeferredWork()
			durations = append(durations, time.Since(startedAt))
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(len(durations)/b.N), "steps")
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs/step")
	b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), "max-µs/step")
}
