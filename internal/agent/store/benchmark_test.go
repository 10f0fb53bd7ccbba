package store_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/store"
)

// BenchmarkGroupCommit saves the versions of 4,000 hosts in turn. One operation is one commit.
func BenchmarkGroupCommit(b *testing.B) {
	const hostCount = 4000
	changed := core.SavedState{Versions: make([]byte, 100)}
	for _, groupSize := range []uint64{1, 10, 100} {
		b.Run(fmt.Sprintf("hosts=%d", groupSize), func(b *testing.B) {
			opened, err := store.Open(vfs.Default, b.TempDir(), discardLogger)
			require.NoError(b, err)
			defer opened.Close()
			cpuTime, saveCount := agenttest.ReadProcessCPUTime(), uint64(0)
			for ; b.Loop(); saveCount += groupSize {
				for offset := range groupSize - 1 {
					opened.Enqueue(&testHost{id: (saveCount + offset + 1) * 997 % hostCount, changed: changed})
				}
				require.NoError(b, opened.SaveAndWait(&testHost{id: saveCount * 997 % hostCount, changed: changed}))
			}
			b.ReportMetric(float64((agenttest.ReadProcessCPUTime()-cpuTime).Microseconds())/float64(saveCount), "cpu-µs/save")
		})
	}
}
