//go:build !race

// The race detector makes sync.Pool discard values.

package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
)

func TestPacketsBetweenHostsDoNotAllocate(t *testing.T) {
	clientHost, serverHost := newCluster(t, 1).offloadPair()
	endpoint, _ := attachRecorder(t, clientHost, client)
	counts := make(chan int, 100)
	_, err := serverHost.Attach(server.ID, attachmentFunc(func(packets []core.Delivery) { counts <- len(packets) }))
	require.NoError(t, err)
	timeout := time.NewTimer(0)
	for _, batchSize := range []int{1, 40} {
		batch, deliveredCount := slices.Repeat([][]byte{client.BuildUDP(40000, server, 53, 100)}, batchSize), 0
		require.Zero(t, testing.AllocsPerRun(2000, func() {
			endpoint.Send(batch)
			timeout.Reset(time.Second) // After a stall of the test, a batch goes to the gateway instead.
			select {
			case count := <-counts:
				deliveredCount += count
			case <-timeout.C:
			}
		}))
		require.Greater(t, deliveredCount, 1900*batchSize)
	}
}
