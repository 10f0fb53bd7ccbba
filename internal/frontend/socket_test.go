package frontend

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/wire"
)

func connectSockets(t *testing.T) (buffering, peer net.Conn) {
	listener, err := wire.Listen(anyLoopbackPort)
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	buffering, err = bufferingListener{listener}.Accept()
	require.NoError(t, err)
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

func TestListenerClosesConnectionsUntilReady(t *testing.T) {
	listener, err := wire.Listen(anyLoopbackPort)
	require.NoError(t, err)
	defer listener.Close()
	var peers [2]net.Conn
	for index := range peers {
		peers[index], err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer peers[index].Close()
	}
	readinessErr := errors.New("loading")
	accepted, err := gatedListener{listener, func() (err error) {
		err, readinessErr = readinessErr, nil
		return err
	}}.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, peers[1].LocalAddr().String(), accepted.RemoteAddr().String())
	_, err = peers[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
