package agent

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/packet"
)

var (
	localPort    = agenttest.Port{TenantID: 1, ID: 2, Generation: 1, Address: netip.MustParseAddr("10.0.0.10")}
	remotePort   = agenttest.Port{TenantID: 1, ID: 3, Generation: 1, Address: netip.MustParseAddr("10.0.0.11")}
	broadcastMAC = guest.MAC{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
)

// frameRecorder is a frameWriter that records the destination of each frame.
type frameRecorder struct {
	mutex        sync.Mutex
	destinations []guest.MAC
}

func (r *frameRecorder) WriteFrames(frames []guest.Frame) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, frame := range frames {
		r.destinations = append(r.destinations, guest.MAC(frame[0][10:]))
	}
	return 0
}

func (r *frameRecorder) takeDestinations() []guest.MAC {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destinations := r.destinations
	r.destinations = nil
	return destinations
}

func decodeLocalPort(t *testing.T) *core.Port {
	port, err := core.DecodePort(localPort.BuildMessage())
	require.NoError(t, err)
	return port
}

func newGuestWriter(link *guest.Link) (*guestWriter, *frameRecorder) {
	recorder := new(frameRecorder)
	return &guestWriter{neighbors: &link.Neighbors, socket: recorder, countDrops: func(packet.DropReason, int) {}}, recorder
}

func receiveGuestFrame(t *testing.T, link *guest.Link, guestMAC guest.MAC) {
	frame := slices.Concat(make([]byte, 16), guestMAC[:], []byte{8, 0}, localPort.BuildUDP(2, remotePort, 1, 0))
	require.Equal(t, packet.DropNone, link.Decode(frame, new(guest.Batch)))
}

func TestPacketWaitsForItsPortAndForTheGuestsMAC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link guest.Link
		writer, recorder := newGuestWriter(&link)
		writer.writePackets(new(guest.Encoder), [][]byte{remotePort.BuildUDP(1, localPort, 2, 0)})
		require.Empty(t, recorder.takeDestinations())

		link.SetPort(decodeLocalPort(t))
		writer.releasePackets()
		require.Equal(t, []guest.MAC{broadcastMAC}, recorder.takeDestinations(), "an ARP request")

		guestMAC := guest.MAC{2, 9}
		receiveGuestFrame(t, &link, guestMAC)
		writer.releasePackets()
		require.Equal(t, []guest.MAC{guestMAC}, recorder.takeDestinations())
	})
}

func TestSilentGuestDelaysOnlyItsFirstPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link guest.Link
		port := decodeLocalPort(t)
		link.SetPort(port)
		writer, recorder := newGuestWriter(&link)
		packets := [][]byte{remotePort.BuildUDP(1, localPort, 2, 0)}
		writer.writePackets(new(guest.Encoder), packets)
		time.Sleep(resolutionTimeout)
		synctest.Wait()
		require.Equal(t, []guest.MAC{broadcastMAC, port.MAC}, recorder.takeDestinations())
		writer.writePackets(new(guest.Encoder), packets)
		require.Equal(t, []guest.MAC{port.MAC}, recorder.takeDestinations())
	})
}
