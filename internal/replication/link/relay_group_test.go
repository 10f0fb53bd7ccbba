package link_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

// startSilentListener accepts connections, and answers none. A dialer cannot tell that from a long delay.
func startSilentListener(t *testing.T, acceptedCount *atomic.Int64) (address string) {
	listener := openListener(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			acceptedCount.Add(1)
			go func(conn net.Conn) {
				defer conn.Close()
				_, _ = io.Copy(io.Discard, conn) // It ends when the dialer gives up.
			}(conn)
		}
	}()
	return listener.Addr().String()
}

func TestUnansweredDialsToRelaysDoNotGrowWithTheControllers(t *testing.T) {
	const controllerCount = 16
	var controllerDialCount, relayDialCount atomic.Int64
	config := startEmptyController(t).NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	config.Controllers, config.Peers = nil, []string{startSilentListener(t, &relayDialCount)}
	for range controllerCount {
		config.Controllers = append(config.Controllers, startSilentListener(t, &controllerDialCount))
	}
	startTime := time.Now()
	linktest.StartTask(t, link.NewClient(config).Run)
	require.Eventually(t, func() bool { return relayDialCount.Load() >= 12 }, testTimeout, time.Millisecond)

	// The tunnels get five dials until their interval is 0.9 s. Three peer links dial at that interval from the start.
	dialCount := relayDialCount.Load()
	require.LessOrEqual(t, dialCount, 5+4*int64(1+time.Since(startTime)/(900*time.Millisecond)))
}
