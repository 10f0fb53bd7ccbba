package tcpstack_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"fathom.example/fathom/internal/agent/tcpstack"
	"fathom.example/fathom/internal/network/packet"
)

const (
	echoPort    = 7
	waitTimeout = time.Minute
)

var (
	guestAddress = netip.MustParseAddr("10.0.0.10")
	echoAddress  = netip.MustParseAddrPort("10.0.0.1:7")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// stackPair is two connected stacks, of which one acts as the guest.
type stackPair struct {
	guest, router *tcpstack.Stack
	refusalCount  atomic.Int64
}

func connectStacks(t testing.TB, idleTimeout time.Duration, handler func(net.Conn)) *stackPair {
	pair := new(stackPair)
	// A stack holds locks while it writes, so each direction needs a queue.
	startLink := func(receiver **tcpstack.Stack) func([][]byte) {
		queue := make(chan []byte, 4096)
		go func() {
			for {
				select {
				case data := <-queue:
					(*receiver).ReceivePacket(data)
				case <-t.Context().Done():
					return
				}
			}
		}()
		return func(packets [][]byte) {
			for _, data := range packets {
				select {
				case queue <- bytes.Clone(data):
				default:
				}
			}
		}
	}
	pair.guest = tcpstack.New(tcpstack.Config{WritePackets: startLink(&pair.router), CloseTimeout: time.Hour})
	pair.router = tcpstack.New(tcpstack.Config{
		WritePackets: startLink(&pair.guest), Handlers: map[uint16]func(net.Conn){echoPort: handler},
		CountRefusal: func() { pair.refusalCount.Add(1) }, IdleTimeout: idleTimeout,
	})
	t.Cleanup(pair.guest.Close)
	t.Cleanup(pair.router.Close)
	return pair
}

func serveEcho(connection net.Conn) { _, _ = io.Copy(connection, connection) }

func requireEcho(t testing.TB, connection net.Conn, length int) {
	sent, received := bytes.Repeat([]byte("x"), length), make([]byte, length)
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	go func() { _, _ = connection.Write(sent) }() // The read fails too.
	_, err := io.ReadFull(connection, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
}

func TestConnectionsCarryDataInBothFamilies(t *testing.T) {
	pair := connectStacks(t, 0, serveEcho)
	for local, remote := range map[string]string{"10.0.0.10": "10.0.0.1", "fd00::10": "fd00::1"} {
		router := netip.MustParseAddr(remote)
		connection, err := pair.guest.Dial(t.Context(), netip.MustParseAddr(local), netip.AddrPortFrom(router, echoPort))
		require.NoError(t, err)
		requireEcho(t, connection, 200_000)
		require.NoError(t, connection.Close())

		_, err = pair.guest.Dial(t.Context(), netip.MustParseAddr(local), netip.AddrPortFrom(router, echoPort+1))
		require.ErrorContains(t, err, "refused")
	}
}

func TestConnectionsAboveTheLimitAreResetUntilOneEnds(t *testing.T) {
	pair := connectStacks(t, 0, serveEcho)
	var connections []net.Conn
	for range tcpstack.MaxConnectionCount {
		connection, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	_, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
	require.ErrorContains(t, err, "refused")
	require.EqualValues(t, 1, pair.refusalCount.Load())

	require.NoError(t, connections[0].Close())
	require.Eventually(t, func() bool {
		_, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
		return err == nil
	}, waitTimeout, time.Millisecond)
}

func TestDataPrecedesTheEndOfAConnectionThatTheHandlerCloses(t *testing.T) {
	pair := connectStacks(t, 0, func(connection net.Conn) { fmt.Fprint(connection, "final data") })
	connection, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
	require.NoError(t, err)
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, "final data", string(received))
}

func TestStackRunsOnlyWhileItIsUsed(t *testing.T) {
	pair := connectStacks(t, 20*time.Millisecond, func(connection net.Conn) { _, _ = io.CopyN(connection, connection, 1) })
	require.False(t, pair.router.IsRunning())
	for range 2 {
		// The guest never closes its end.
		connection, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
		require.NoError(t, err)
		require.Never(t, func() bool { return !pair.router.IsRunning() }, 100*time.Millisecond, time.Millisecond)
		requireEcho(t, connection, 1)
		require.Eventually(t, func() bool { return !pair.router.IsRunning() }, waitTimeout, time.Millisecond)
	}
	pair.router.Close()
	_, err := pair.router.Dial(t.Context(), echoAddress.Addr(), netip.AddrPortFrom(guestAddress, echoPort))
	require.ErrorIs(t, err, net.ErrClosed)
}

// BenchmarkFirstConnection starts two stacks, and connects them.
func BenchmarkFirstConnection(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		pair := connectStacks(b, 0, serveEcho)
		connection, err := pair.guest.Dial(b.Context(), guestAddress, echoAddress)
		require.NoError(b, err)
		requireEcho(b, connection, 1)
		pair.guest.Close()
		pair.router.Close()
	}
}

// FuzzReceivePacket passes two arbitrary TCP packets to a stack, which must then still accept a connection.
func FuzzReceivePacket(f *testing.F) {
	for _, addresses := range [][2]string{{"10.0.0.9:4000", "10.0.0.1:7"}, {"[fd00::9]:4000", "[fd00::1]:7"}, {"10.0.0.1:7", "10.0.0.1:7"}} {
		source, destination := netip.MustParseAddrPort(addresses[0]), netip.MustParseAddrPort(addresses[1])
		f.Add(packet.AppendTCP(nil, source, destination, packet.TCPSyn, make([]byte, 20)),
			packet.AppendTCP(nil, source, destination, packet.TCPAck|packet.TCPFin, make([]byte, 20)))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		pair := connectStacks(t, 0, serveEcho)
		for _, data := range [][]byte{first, second} {
			var info packet.Info
			if info.Parse(data) == nil && info.Protocol == packet.ProtocolTCP && !info.IsFragment() {
				pair.router.ReceivePacket(data)
			}
		}
		connection, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
		require.NoError(t, err)
		requireEcho(t, connection, 1)
	})
}

func TestDialedConnectionIsFreedAlthoughTheGuestKeepsItOpen(t *testing.T) {
	pair := new(stackPair)
	pair.guest = tcpstack.New(tcpstack.Config{
		WritePackets: func(packets [][]byte) { go pair.router.ReceivePacket(bytes.Clone(packets[0])) },
		Handlers:     map[uint16]func(net.Conn){echoPort: func(net.Conn) { <-t.Context().Done() }},
	})
	pair.router = tcpstack.New(tcpstack.Config{
		WritePackets: func(packets [][]byte) { go pair.guest.ReceivePacket(bytes.Clone(packets[0])) }, IdleTimeout: 20 * time.Millisecond,
	})
	t.Cleanup(pair.guest.Close)
	t.Cleanup(pair.router.Close)
	connection, err := pair.router.Dial(t.Context(), echoAddress.Addr(), netip.AddrPortFrom(guestAddress, echoPort))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	_, err = connection.Read(make([]byte, 1))
	require.Error(t, err)
	// The stack's own timeout of a half-closed connection is a minute.
	require.Eventually(t, func() bool { return !pair.router.IsRunning() }, waitTimeout/2, time.Millisecond)
}

func TestClosedDialedConnectionDoesNotBlockItsServer(t *testing.T) {
	writeErrors := make(chan error, 1)
	pair := connectStacks(t, time.Minute, func(connection net.Conn) {
		_ = connection.SetDeadline(time.Now().Add(waitTimeout)) // It cannot fail.
		_, err := connection.Write(make([]byte, 1<<20))
		writeErrors <- err
	})
	connection, err := pair.guest.Dial(t.Context(), guestAddress, echoAddress)
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.Regexp(t, "reset|closed for send|aborted", <-writeErrors)
}
