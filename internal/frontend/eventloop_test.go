package frontend

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newIdleLoop returns a loop of a frontend that does not run.
func newIdleLoop(t *testing.T) *eventLoop {
	config := startController(t).newFrontendConfig("frontend-1")
	listener, err := openListener("session-address", config.SessionAddress)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	datagrams, err := openDatagramPorts(netip.MustParseAddrPort(listener.Addr().String()), config.Core.LoopCount)
	require.NoError(t, err)
	for _, port := range datagrams {
		t.Cleanup(func() { port.socket.Close() })
	}
	return newServer(config, datagrams, listener, listener).loops[0]
}

func TestIterationGrowsWithItsWaitForTheLock(t *testing.T) {
	loop := newIdleLoop(t)
	// countCalls returns the calls that one iteration runs while a writer holds the lock for the first lockDuration.
	countCalls := func(lockDuration time.Duration) int {
		for len(loop.calls) < maxQueuedCallCount {
			loop.enqueueCall(func(time.Duration) {})
		}
		if lockDuration > 0 {
			loop.server.follower.Lock()
			time.AfterFunc(lockDuration, loop.server.follower.Unlock)
		}
		require.NoError(t, loop.runIteration())
		loop.output.writeMessages()
		return maxQueuedCallCount - len(loop.calls)
	}
	// A preemption can change the result of one attempt.
	require.Eventually(t, func() bool { return countCalls(0) == maxCallCount }, testTimeout, time.Millisecond)
	require.Eventually(t, func() bool { return countCalls(10*time.Millisecond) == maxQueuedCallCount }, testTimeout, time.Millisecond)
}
