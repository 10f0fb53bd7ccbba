package gateway

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogIsFedOnlyWhileTheWorkersRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", path)
	require.NoError(t, err)
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "40000")
	isFedWithin := func(timeout time.Duration) bool {
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(timeout)))
		buffer := make([]byte, 100)
		length, _, err := socket.ReadFrom(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		require.Equal(t, "WATCHDOG=1", string(buffer[:length]))
		return true
	}
	f := newFixture(t)
	datapath := f.newDatapath()
	f.start(datapath.Run)
	f.start(datapath.feedWatchdog)
	for range 3 {
		require.True(t, isFedWithin(testTimeout), "an idle worker makes progress")
	}

	f.Lock() // The worker blocks at its next packet.
	f.send(datapath.Address(), newHeader(tenantID, 1))
	isFed := true
	for deadline := time.Now().Add(testTimeout); isFed && time.Now().Before(deadline); {
		isFed = isFedWithin(200 * time.Millisecond)
	}
	f.Unlock()
	require.False(t, isFed)
	require.True(t, isFedWithin(testTimeout))
}
