package server

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstCallWaitsForAReplicaThatAcceptsNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAccepting atomic.Bool
		dial := newDialFunc(func(ctx context.Context, _ string) (net.Conn, error) {
			if isAccepting.Load() {
				socket, _ := net.Pipe()
				return socket, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		var waitDuration time.Duration
		for range 100 {
			startTime := time.Now()
			_, err := dial(t.Context(), "tcp", "replica")
			require.ErrorIs(t, err, errNotConnected)
			waitDuration += time.Since(startTime)
			time.Sleep(300 * time.Millisecond)
		}
		require.Equal(t, forwarderDialTimeout, waitDuration)

		time.Sleep(forwarderDialTimeout)
		isAccepting.Store(true)
		_, _ = dial(t.Context(), "tcp", "replica")
		synctest.Wait()
		_, err := dial(t.Context(), "tcp", "replica")
		require.NoError(t, err)
	})
}
