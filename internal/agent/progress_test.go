package agent

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/guest/device"
)

func TestObservationExcludesUnreadAndDroppedFrames(t *testing.T) {
	enterNewNamespace(t)
	output, err := exec.Command("sh", "-ec", `sysctl net.ipv6.conf.default.disable_ipv6=1; ip link add host type veth peer name guest
		for name in host guest; do ip link set $name up alias '{"fathom":1,"owner":1}'; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	devices, err := device.List(1)
	require.NoError(t, err)
	var sockets [2]*device.Socket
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
