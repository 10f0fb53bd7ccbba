package wire

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// largeWriteSize exceeds the kernel's send and receive buffers together.
const largeWriteSize = 64 << 20

func connectSockets(t *testing.T) (local, peer *Socket) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return NewSocket(dialed.(*net.TCPConn)), NewSocket(accepted.(*net.TCPConn))
}

func TestSocketCompletesPartialWritesInOrder(t *testing.T) {
	local, peer := connectSockets(t)
	expected := make([]byte, largeWriteSize)
	rand.Read(expected)
	count, err := local.WriteAvailable(expected)
	require.NoError(t, err)
	require.Less(t, count, len(expected))
	writeErrors := make(chan error, 1)
	go func() {
		defer local.Close()
		_, err := local.Write(expected[count:])
		writeErrors <- err
	}()
	received, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.NoError(t, <-writeErrors)
	require.True(t, bytes.Equal(expected, received))
}

func TestSocketReportsDeadlinesResetAndClose(t *testing.T) {
	local, peer := connectSockets(t)
	require.NoError(t, local.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := local.Write(make([]byte, largeWriteSize))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = local.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, local.SetDeadline(time.Time{}))
	require.NoError(t, peer.SetLinger(0))
	require.NoError(t, peer.Close())
	_, err = local.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = local.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
