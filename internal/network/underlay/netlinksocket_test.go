package underlay

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/test/knownissues"
)

// openBlockedNetlinkSocket returns a socket whose requests block until peer is written, as they do while the RTNL lock is held.
func openBlockedNetlinkSocket(t *testing.T) (socket *netlinkSocket, peer int) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptors[1]) })
	return &netlinkSocket{fd: descriptors[0], timeoutTickCount: netlinkTimeoutTickCount}, descriptors[1]
}

func requireCompletion(t *testing.T, call func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the call waits for a blocked netlink request")
	}
}

func TestWriterSendsWhileNetlinkIsBlocked(t *testing.T) {
	blocked, _ := openBlockedNetlinkSocket(t)
	defer blocked.close()
	socket, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"), Options{})
	require.NoError(t, err)
	defer socket.Close()
	writer := &Writer{backpressure: &backpressure{isReadingRoute: true, queue: &deviceQueue{
		deviceLimits: deviceLimits{hasRing: true, limit: minQueueLimit}, socket: blocked, statisticsRequest: []byte{0},
	}}}
	requireCompletion(t, func() {
		for range minQueueLimit {
			writer.Write(socket, socket.Address(), []byte{0})
			writer.Flush()
		}
	})
	statistics, err := socket.ReadStatistics()
	require.NoError(t, err)
	require.Zero(t, statistics.SendErrorCount)
	require.NotZero(t, statistics.QueuedBytes)
}

func TestKnownIssueBurstOverflowsTheDeviceWhileNetlinkIsBlocked(t *testing.T) {
	fixture := newTunnelFixture(t, "")
	queue := fixture.backpressure.queue
	require.NoError(t, queue.socket.close())
	queue.socket, _ = openBlockedNetlinkSocket(t)
	fixture.backpressure.isReadingRoute = true // This keeps the queue.
	fixture.sendDatagrams(4*testQueueLimit, 1)
	link, err := netlink.LinkByName("tunnel")
	require.NoError(t, err)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		hasWaited := fixture.backpressure.waitTime.Load() > 0
		require.True(t, hasWaited || link.Attrs().Statistics.TxDropped == 0, "the writer has overflowed the queue without a wait")
	})
}

func TestNeighborStateIsUnknownWhileNetlinkIsBlocked(t *testing.T) {
	blocked, _ := openBlockedNetlinkSocket(t)
	defer blocked.close()
	table, state := &neighborTable{socket: blocked}, unix.NUD_FAILED
	requireCompletion(t, func() {
		for range 1000 { // Only the first call may wait for the timeout.
			state = table.readState(netip.MustParseAddr("192.0.2.1"))
		}
	})
	require.Equal(t, unix.NUD_NONE, state)
}

func TestLateNetlinkResponseIsDiscarded(t *testing.T) {
	socket, peer := openBlockedNetlinkSocket(t)
	defer socket.close()
	var err error
	requireCompletion(t, func() { _, err = socket.executeRequest([]byte{0}, unix.RTM_NEWNEIGH) })
	require.Error(t, err)
	// The response to the request above has the body 0. The others suffice for a repetition after a timeout.
	for body := range byte(100) {
		response := make([]byte, unix.SizeofNlMsghdr)
		binary.NativeEndian.PutUint16(response[4:], unix.RTM_NEWNEIGH)
		_, err = unix.Write(peer, append(response, body))
		require.NoError(t, err)
	}
	var body []byte
	require.Eventually(t, func() bool {
		body, err = socket.executeRequest([]byte{0}, unix.RTM_NEWNEIGH)
		return err == nil
	}, 10*time.Second, time.Millisecond)
	require.NotZero(t, body[0])
}
