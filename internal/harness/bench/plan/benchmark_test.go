package plan_test

import (
	"runtime"
	"testing"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// BenchmarkGenerateRegion plans a fifth of the largest workload. Time and memory are linear in the scale.
func BenchmarkGenerateRegion(b *testing.B) {
	for b.Loop() {
		loaded, generated := generatePlan(b, "region.yaml", workload.Overrides{Scale: 0.2, Seed: 1})
		generated.ComputeFullFanOut(loaded.Fleet.Hosts)
		generated.ReleaseInitialRules()
		b.StopTimer()
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
		b.ReportMetric(float64(memory.HeapObjects), "live-objects")
		runtime.KeepAlive(generated)
		b.StartTimer()
	}
}
