package underlay

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestMessageHoldsTheDatagramsOfOnePort(t *testing.T) {
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 16)}}, 1)
	require.NoError(t, err)
	socket := listenOnLoopback(t, Options{})
	poller := newTestPoller(t, socket)
	writer := NewWriter()
	for _, portID := range []uint64{1, 1, 2} {
		header := geneve.Header{Destination: geneve.Binding{PortID: portID}}
		new(geneve.Codec).Seal(ring, &header, writer.Allocate(socket, socket.Address(), geneve.HeaderLength+20))
	}
	writer.Flush()
	_, err = poller.Wait(time.Now().Add(testTimeout))
	require.NoError(t, err)
	firstMessage, _, err := NewReader(1).Read(socket)
	require.NoError(t, err)
	require.Equal(t, 2, len(firstMessage))
}

// setSegmentationRefused relies on the kernel's refusal of UDP_SEGMENT on a socket without checksums.
func setSegmentationRefused(t *testing.T, socket *Socket, isRefused bool) {
	require.NoError(t, unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, map[bool]int{true: 1}[isRefused]))
}

func TestDatagramsKeepTheirECNFieldIfSegmentationIsRefused(t *testing.T) {
	const expected = packet.ECN(2)
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 16)}}, 1)
	require.NoError(t, err)
	address := netip.MustParseAddrPort("10.0.0.1:1")
	datagram := packet.AppendUDP(make([]byte, geneve.HeaderLength), address, address, []byte("data"))
	packet.SetECN(datagram[geneve.HeaderLength:], expected)
	new(geneve.Codec).Seal(ring, &geneve.Header{}, datagram)
	sockets := []*Socket{listenOnLoopback(t, Options{})}
	setSegmentationRefused(t, sockets[0], true)
	writer := NewWriter()
	for range 2 { // The second flush does not try segmentation.
		writer.Write(sockets[0], sockets[0].Address(), datagram)
		writer.Write(sockets[0], sockets[0].Address(), datagram)
		writer.Flush()
	}
	for _, received := range receiveDatagrams(t, newTestPoller(t, sockets...), NewReader(4), sockets, 4)[0] {
		require.Equal(t, expected, received.ECN)
	}
}

func TestRefusedSegmentationIsSuspendedForItsDestinationAndLength(t *testing.T) {
	sender, refused, other := listenOnLoopback(t, Options{}), listenOnLoopback(t, Options{}), listenOnLoopback(t, Options{})
	for hashDestination(other.Address()) == hashDestination(refused.Address()) {
		other = listenOnLoopback(t, Options{})
	}
	synctest.Test(t, func(t *testing.T) {
		// Loopback delivers a segmented message whole, so the first read shows whether the writer has used the offload.
		isSegmented := func(receiver *Socket, length int) bool {
			writer := NewWriter()
			writer.Write(sender, receiver.Address(), make([]byte, length))
			writer.Write(sender, receiver.Address(), make([]byte, length))
			writer.Flush()
			require.NoError(t, unix.SetNonblock(receiver.fd, false))
			buffer := make([]byte, 2*length)
			firstLength, err := unix.Read(receiver.fd, buffer)
			if require.NoError(t, err); firstLength == length {
				_, err = unix.Read(receiver.fd, buffer)
				require.NoError(t, err)
			}
			return firstLength == 2*length
		}
		setSegmentationRefused(t, sender, true)
		require.False(t, isSegmented(refused, 10))
		setSegmentationRefused(t, sender, false)
		require.False(t, isSegmented(refused, 10))
		require.True(t, isSegmented(refused, 9))
		require.True(t, isSegmented(other, 10))
		time.Sleep(refusalLifetime)
		require.True(t, isSegmented(refused, 10))
	})
}
