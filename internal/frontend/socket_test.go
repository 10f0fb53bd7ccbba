package frontend

import (
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/wire"
)

func connectSockets(t *testing.T) (buffering, peer net.Conn) {
	listener, err := wire.Listen(anyLoopbackPort)
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	buffering = newBufferingSocket(accepted)
	t.Cleanup(func() { buffering.Close(); peer.Close() })
	return buffering, peer
}

func TestWritesToPeerThatDoesNotReadReturnAndKeepOrder(t *testing.T) {
	socket, peer := connectSockets(t)
	expected := make([]byte, maxBacklogSize/2)
	rand.Read(expected)
	for chunk := range slices.Chunk(expected, 10_000) {
		_, err := socket.Write(chunk)
		require.NoError(t, err)
	}
	received := make([]byte, len(expected))
	_, err := io.ReadFull(peer, received)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, received))
}

func TestBacklogIsBounded(t *testing.T) {
	socket, _ := connectSockets(t)
	chunk := make([]byte, maxBacklogSize/8)
	var err error
	for count := 0; err == nil && count < 32; count++ {
		_, err = socket.Write(chunk)
	}
	require.ErrorContains(t, err, "bytes are unsent")
}
