package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

type socketWithSource struct{ net.Conn }

func (socketWithSource) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestSourceThatStallsAfterItsClientHellosDoesNotBlockHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, client := startPipeServer(t)
		startTime := time.Now()
		for range maxPendingHandshakes {
			socket, accepted := net.Pipe()
			listener.backlog <- socketWithSource{accepted}
			go func() { _, _ = client.StartClient(t.Context(), delayedSocket{socket, startTime.Add(handshakeTimeout)}) }()
		}
		_, err := client.StartClient(t.Context(), listener.openConnection())
		assert.NoError(t, err)
		assert.Equal(t, time.Second, time.Since(startTime))
		time.Sleep(handshakeTimeout)
	})
}
