package agent

import (
	"bytes"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/guest/device"
	"fathom.example/fathom/internal/agent/worker"
)

// createDevicePair returns both ends of a veth pair that sends no frame by itself. The goroutines of an attachment run in the
// original namespace, which has no devices with their indexes.
func createDevicePair(t *testing.T) []*device.Device {
	enterNewNamespace(t)
	output, err := exec.Command("sh", "-ec", `sysctl net.ipv6.conf.default.disable_ipv6=1
		ip link add host index 1000000001 type veth peer name guest index 1000000002
		for name in host guest; do ip link set $name up alias '{"fathom":1,"owner":1}'; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	devices, err := device.List(1)
	require.NoError(t, err)
	return devices
}

func TestPortThatReturnsIsObservedFromTheAnswerToAProbe(t *testing.T) {
	devices := createDevicePair(t)
	attached, err := openAttachment(nil, worker.NewScheduler(1), devices[0])
	require.NoError(t, err)
	defer attached.close()
	guestSocket, err := devices[1].OpenSocket()
	require.NoError(t, err)
	defer guestSocket.Close()
	port, err := core.DecodePort(agenttest.Port{TenantID: 1, ID: 1, Address: netip.MustParseAddr("10.0.0.10")}.BuildMessage())
	require.NoError(t, err)
	attached.progress.recordFrames(1)
	require.NotZero(t, attached.GetObservation().StartAge)

	buffer := device.NewReadBuffer()
	isProbe := func(frame []byte) bool { return bytes.HasSuffix(frame, port.Addresses[0].AsSlice()) }
	for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(buffer.Frames, isProbe); guestSocket.ReadFrames(buffer) {
		require.Less(t, time.Now(), deadline, "the guest gets no ARP request")
		attached.setPort(nil)
		attached.setPort(port)
		time.Sleep(time.Millisecond)
	}
	require.Zero(t, attached.GetObservation().StartAge, "the guest may have left with its port")
}

func TestObservationExcludesUnreadAndDroppedFrames(t *testing.T) {
	devices := createDevicePair(t)
	var sockets [2]*device.Socket
	var err error
	for index := range sockets {
		sockets[index], err = devices[index].OpenSocket()
		require.NoError(t, err)
		defer sockets[index].Close()
	}
	sendFrame := func() { sockets[1].WriteFrames([]guest.Frame{{make([]byte, 10), make([]byte, 1400)}}) }
	progress := readProgress{queue: sockets[0], openedAt: time.Now().Add(-time.Hour)}
	require.Zero(t, progress.getObservation().StartAge, "the guest has sent no frame")
	progress.recordFrames(1)
	require.Zero(t, progress.getObservation().EndAge)

	for deadline := time.Now().Add(time.Minute); progress.getObservation().EndAge == 0; sendFrame() {
		require.Less(t, time.Now(), deadline, "a queued frame is not noticed")
	}
	readAt := progress.beginBatch()
	buffer := device.NewReadBuffer()
	for isDrained := false; !isDrained; {
		_, isDrained = sockets[0].ReadFrames(buffer)
	}
	require.Greater(t, progress.getObservation().EndAge, time.Hour, "a batch is in progress")
	progress.recordDrain(readAt)
	progress.endBatch()
	sendFrame()
	require.Less(t, progress.getObservation().EndAge, time.Hour)
	require.Greater(t, progress.getObservation().StartAge, time.Hour)

	for range 20000 {
		sendFrame()
	}
	require.Zero(t, progress.getObservation().StartAge, "the queue has overflowed")
}
