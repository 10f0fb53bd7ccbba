package simhost

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// silenceTimeout is how long a test waits to conclude that nothing arrives.
const silenceTimeout = 50 * time.Millisecond

func connectThroughGate(t *testing.T) (gate *controlGate, local, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	gate = &controlGate{}
	local, err = gate.dial(t.Context(), &net.Dialer{}, listener.Addr().String())
	require.NoError(t, err)
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { local.Close(); peer.Close() })
	return gate, local, peer
}

func requireSilence(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(silenceTimeout)))
	_, err := connection.Read(make([]byte, 16))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Time{}))
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestInboundCutDelaysInputOnly(t *testing.T) {
	gate, local, peer := connectThroughGate(t)
	gate.setCuts(true, false)
	writeText(t, peer, "update")
	requireSilence(t, local)
	writeText(t, local, "report")
	requireText(t, peer, "report")
	time.AfterFunc(silenceTimeout, func() { gate.setCuts(false, false) })
	requireText(t, local, "update")
}

func TestOutboundCutDelaysOutputAndClose(t *testing.T) {
	gate, local, peer := connectThroughGate(t)
	gate.setCuts(false, true)
	writeText(t, local, "report")
	requireSilence(t, peer)
	gate.setCuts(false, false)
	requireText(t, peer, "report")

	gate.setCuts(true, true)
	time.AfterFunc(silenceTimeout, func() { local.Close() })
	_, err := local.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	requireSilence(t, peer)
	gate.setCuts(false, false)
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, gate.connections)
}

func TestDialGetsNoAnswerDuringCut(t *testing.T) {
	gate, local, _ := connectThroughGate(t)
	gate.setCuts(true, false)
	ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout)
	defer cancel()
	_, err := gate.dial(ctx, &net.Dialer{}, local.RemoteAddr().String())
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
