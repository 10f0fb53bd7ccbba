package frontend

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/wire"
)

// testListener accepts in the background.
type testListener struct {
	admissionListener
	t        *testing.T
	isReady  atomic.Bool
	accepted chan *admittedSocket
}

func startListener(t *testing.T, maxConnectionCount int64) *testListener {
	inner, err := wire.Listen(anyLoopbackPort)
	require.NoError(t, err)
	t.Cleanup(func() { inner.Close() })
	l := &testListener{t: t, accepted: make(chan *admittedSocket)}
	l.Listener = inner
	l.maxConnectionCount = maxConnectionCount
	l.getAcceptDelay = func() time.Duration { return 0 }
	l.isReady.Store(true)
	l.checkReadiness = func() error {
		if !l.isReady.Load() {
			return errors.New("loading")
		}
		return nil
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			l.accepted <- conn.(*admittedSocket)
		}
	}()
	return l
}

func (l *testListener) dialPeer() net.Conn {
	peer, err := net.Dial("tcp", l.Addr().String())
	require.NoError(l.t, err)
	l.t.Cleanup(func() { peer.Close() })
	require.NoError(l.t, peer.SetDeadline(time.Now().Add(testTimeout)))
	return peer
}

func (l *testListener) requireAccepted(peer net.Conn) *admittedSocket {
	socket := <-l.accepted
	l.t.Cleanup(func() { socket.Close() })
	require.Equal(l.t, peer.LocalAddr().String(), socket.RemoteAddr().String())
	return socket
}

func (l *testListener) requireRejected(peer net.Conn) {
	_, err := peer.Read(make([]byte, 1))
	require.ErrorIs(l.t, err, io.EOF)
}

func TestConnectionsAreRejectedUntilReadyAndBeyondLimit(t *testing.T) {
	l := startListener(t, 1)
	l.isReady.Store(false)
	l.requireRejected(l.dialPeer())

	l.isReady.Store(true)
	first := l.requireAccepted(l.dialPeer())
	l.requireRejected(l.dialPeer())

	require.NoError(t, first.Close())
	require.Error(t, first.Close())
	l.requireAccepted(l.dialPeer())
	l.requireRejected(l.dialPeer())
}

func TestConnectionAbandonedInListenQueueIsRejected(t *testing.T) {
	l := startListener(t, 3)
	firstPeer := l.dialPeer()
	require.NoError(t, l.dialPeer().Close())
	lastPeer := l.dialPeer()
	l.requireAccepted(firstPeer)
	l.requireAccepted(lastPeer)
	require.EqualValues(t, 1, l.rejectedCount.Load())
}

func TestStandbyConnectionsYieldToSessions(t *testing.T) {
	l := startListener(t, extraConnectionCount+1)
	standbyPeer := l.dialPeer()
	require.True(t, l.addStandby(l.requireAccepted(standbyPeer)))
	require.False(t, l.addStandby(l.requireAccepted(l.dialPeer())))

	l.connectionCount.Add(extraConnectionCount - 1)
	l.requireAccepted(l.dialPeer())
	l.requireRejected(standbyPeer)
	l.requireRejected(l.dialPeer())
}
