package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type socketWithSource struct {
	net.Conn
	sourceIndex int
}

func (s socketWithSource) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(198, 18, byte(s.sourceIndex>>8), byte(s.sourceIndex))}
}

func TestSourceThatStallsAfterItsClientHellosDoesNotBlockHandshakes(t *testing.T) {
	require.Equal(t, time.Second, measureHandshakeBehindStalls(t, 1))
}

func TestStallsFromManySourcesDoNotBlockHandshakes(t *testing.T) {
	for _, sourceCount := range []int{32, maxPendingHandshakes} {
		require.Equal(t, 2*time.Second, measureHandshakeBehindStalls(t, sourceCount))
	}
}

func measureHandshakeBehindStalls(t *testing.T, sourceCount int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		listener, client := startPipeServer(t)
		startTime := time.Now()
		for index := range maxPendingHandshakes {
			socket, accepted := net.Pipe()
			listener.backlog <- socketWithSource{accepted, index % sourceCount}
			go func() { _, _ = client.StartClient(t.Context(), delayedSocket{socket, startTime.Add(handshakeTimeout)}) }()
		}
		_, err := client.StartClient(t.Context(), listener.openConnection())
		duration = time.Since(startTime)
		assert.True(t, err == nil || duration >= handshakeTimeout, err)
		time.Sleep(handshakeTimeout)
	})
	return duration
}
