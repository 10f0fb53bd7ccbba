package wire

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

// pipeListener accepts in-memory connections, so that a test can use a virtual clock.
type pipeListener struct {
	net.Listener
	backlog chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, ok := <-l.backlog; ok {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.backlog)
	return nil
}

func (l pipeListener) openConnection() net.Conn {
	client, server := net.Pipe()
	l.backlog <- server
	return client
}

func startPipeServer(t *testing.T) (listener pipeListener, client *Endpoint) {
	protocol := Protocol{Name: "fathom-test/1", MaxFrameSize: 100}
	authority := authtest.NewAuthority(t)
	listener = pipeListener{backlog: make(chan net.Conn, 2*maxPendingHandshakes)}
	server := NewEndpoint(authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend-1"), protocol,
		auth.RoleHost)
	go func() { _ = server.Serve(t.Context(), listener, func(context.Context, *Conn) {}) }()
	return listener, NewEndpoint(authtest.IssueCredentials(t, authority, auth.RoleHost, "256"), protocol,
		auth.RoleFrontend)
}

func TestIdleConnectionsDoNotBlockHandshakes(t *testing.T) {
	for name, sentBytes := range map[string][]byte{"no data": nil, "partial ClientHello": {22, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener, client := startPipeServer(t)
				startTime := time.Now()
				for range maxPendingHandshakes {
					_, err := listener.openConnection().Write(sentBytes)
					require.NoError(t, err)
				}
				_, err := client.StartClient(t.Context(), listener.openConnection())
				require.NoError(t, err)
				require.Equal(t, clientHelloGracePeriod, time.Since(startTime))
			})
		})
	}
}

// delayedSocket reads nothing before resumeTime.
type delayedSocket struct {
	net.Conn
	resumeTime time.Time
}

func (s delayedSocket) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(s.resumeTime))
	return s.Conn.Read(buffer)
}

func TestSlowHandshakesBeyondTheLimitAllComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const surplusCount = 10
		listener, client := startPipeServer(t)
		var completedCount atomic.Int64
		for range maxPendingHandshakes + surplusCount {
			socket := delayedSocket{listener.openConnection(), time.Now().Add(handshakeTimeout / 2)}
			go func() {
				if _, err := client.StartClient(t.Context(), socket); err == nil {
					completedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.Len(t, listener.backlog, surplusCount, "a socket was accepted without a slot")
		time.Sleep(handshakeTimeout)
		require.EqualValues(t, maxPendingHandshakes+surplusCount, completedCount.Load())
	})
}

func TestHandshakeHoldsProcessorOnlyWhileComputing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, accepted := net.Pipe()
		processors := make(chan struct{}, 1)
		socket := &limitedSocket{Conn: accepted, processors: processors}
		receiveByte := func() {
			go func() { _, _ = socket.Read(make([]byte, 1)) }()
			synctest.Wait()
			require.Empty(t, processors)
			_, err := peer.Write([]byte{1})
			require.NoError(t, err)
			synctest.Wait()
		}
		for range 2 {
			receiveByte()
			require.Len(t, processors, 1)
		}
		socket.finishHandshake()
		receiveByte()
		require.Empty(t, processors)
	})
}
