package underlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoalescingPollerReportsSocketsUntilClosed(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		const token, roundCount = 7, 100
		socket := listenOnLoopback(t, Options{})
		reader := NewReader(1)
		writer := NewWriter()
		poller, err := NewCoalescingPoller(interval)
		require.NoError(t, err)
		require.NoError(t, poller.Add(socket, token))
		// The sender sometimes finds the poller polling, and sometimes idle.
		delays := make(chan time.Duration)
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			for delay := range delays {
				time.Sleep(delay)
				writer.Write(socket, socket.Address(), []byte{1})
				writer.Flush()
			}
		}()
		for round := range time.Duration(roundCount) {
			delays <- round % 3 * time.Millisecond
			tokens, err := poller.Wait(false)
			require.NoError(t, err)
			require.Equal(t, []int{token}, tokens)
			datagrams, _, err := reader.Read(socket)
			require.NoError(t, err)
			require.Len(t, datagrams, 1)
		}
		close(delays)
		<-stopped
		time.AfterFunc(5*time.Millisecond, func() { _ = poller.Close() })
		_, err = poller.Wait(false)
		require.Error(t, err)
	}
}

func TestCoalescingPollerDelaysOnlyWithoutBacklog(t *testing.T) {
	socket := listenOnLoopback(t, Options{})
	writer := NewWriter()
	writer.Write(socket, socket.Address(), []byte{1})
	writer.Flush()
	for interval, hasBacklog := range map[time.Duration]bool{50 * time.Millisecond: false, time.Hour: true} {
		poller, err := NewCoalescingPoller(interval)
		require.NoError(t, err)
		require.NoError(t, poller.Add(socket, 0))
		startedAt := time.Now()
		for range 2 {
			_, err = poller.Wait(hasBacklog)
			require.NoError(t, err)
		}
		require.Equal(t, hasBacklog, time.Since(startedAt) < interval)
		require.NoError(t, poller.Close())
	}
}
