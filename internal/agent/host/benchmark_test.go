package host_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
)

// BenchmarkDirectPath sends packets from one host's VM to another's over loopback. One operation is one packet, sent
// and received. Run it with -cpu 1 for the rate of one core that does both.
func BenchmarkDirectPath(b *testing.B) {
	const maxInFlight, udpOverhead = 256, 28
	for _, length := range []int{128, geneve.TenantMTU} {
		for _, batchSize := range []int{1, 8, 40} {
			b.Run(fmt.Sprintf("length=%d/batch=%d", length, batchSize), func(b *testing.B) {
				clientHost, serverHost := newCluster(b, 1).offloadPair()
				endpoint, _ := attachRecorder(b, clientHost, client)
				var receivedCount atomic.Int64
				progress := make(chan struct{}, 1)
				_, err := serverHost.Attach(server.ID, attachmentFunc(func(packets []core.Delivery) {
					receivedCount.Add(int64(len(packets)))
					select {
					case progress <- struct{}{}:
					default:
					}
				}))
				require.NoError(b, err)
				batch := slices.Repeat([][]byte{client.BuildUDP(40000, server, 53, length-udpOverhead)}, batchSize)
				runtime.GC()
				b.ResetTimer()
				cpuTime := agenttest.ReadProcessCPUTime()
				for sentCount := 0; sentCount < b.N; sentCount += batchSize {
					for int64(sentCount)-receivedCount.Load() > maxInFlight {
						receiveEvent(b, progress)
					}
					endpoint.Send(batch)
				}
				b.ReportMetric(float64(b.N)/(agenttest.ReadProcessCPUTime()-cpuTime).Seconds(), "packets/cpu-s")
			})
		}
	}
}
