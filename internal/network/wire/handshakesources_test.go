package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

type socketWithSource struct {
	net.Conn
	lastOctet byte
}

func (s socketWithSource) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, s.lastOctet)}
}

func TestSourceThatStallsAfterItsClientHellosDoesNotBlockHandshakes(t *testing.T) {
	require.Equal(t, time.Second, measureHandshakeBehindStalls(t, 1))
}

func TestKnownIssueStallsFromManySourcesBlockHandshakes(t *testing.T) {
	duration := measureHandshakeBehindStalls(t, 32)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Less(t, duration, handshakeTimeout/2) })
}

func measureHandshakeBehindStalls(t *testing.T, sourceCount int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		listener, client := startPipeServer(t)
		startTime := time.Now()
		for index := range maxPendingHandshakes {
			socket, accepted := net.Pipe()
			listener.backlog <- socketWithSource{accepted, byte(index % sourceCount)}
			go func() { _, _ = client.StartClient(t.Context(), delayedSocket{socket, startTime.Add(handshakeTimeout)}) }()
		}
		_, err := client.StartClient(t.Context(), listener.openConnection())
		duration = time.Since(startTime)
		assert.True(t, err == nil || duration >= handshakeTimeout, err)
		time.Sleep(handshakeTimeout)
	})
	return duration
}
