package client

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// startDelayingProxy returns an address whose connections reach address after the duration in handshakeDelay.
func startDelayingProxy(t *testing.T, address string, handshakeDelay *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			time.AfterFunc(time.Duration(handshakeDelay.Load()), func() {
				dialed, err := net.Dial("tcp", address)
				if err != nil {
					accepted.Close()
					return
				}
				go copyAndClose(dialed, accepted)
				copyAndClose(accepted, dialed)
			})
		}
	}()
	return listener.Addr().String()
}

func TestFailoverTimeoutGrowsWhileAllControllersAreDistant(t *testing.T) {
	config := startFakeCluster(t, savedAnswer).client.Config()
	config.FailoverTimeout = DefaultFailoverTimeout
	config.Timeout = 20 * time.Second
	var handshakeDelay atomic.Int64
	handshakeDelay.Store(int64(DefaultFailoverTimeout * 6 / 5))
	config.Endpoints = []string{startDelayingProxy(t, config.Endpoints[0], &handshakeDelay)}
	c, err := New(config)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Write(t.Context(), &fathomv1.WriteRequest{})
	require.NoError(t, err)

	handshakeDelay.Store(0)
	require.Eventually(t, func() bool {
		_, err := c.NetworkServiceClient.Write(t.Context(), &fathomv1.WriteRequest{})
		return err == nil && c.transport.scaler.doublingCount.Load() == 0
	}, time.Minute, 50*time.Millisecond)
}
