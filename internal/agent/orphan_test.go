package agent

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/guest/device"
)

// A port that adopted the device during its release would lose its isolation to the end of that release.
func TestOrphanedTAPDeviceIsNotReleasedWhileADeviceIsCreated(t *testing.T) {
	enterNewNamespace(t)
	output, err := exec.Command("sh", "-ec", `ip tuntap add tap0 mode tap; tc qdisc add dev tap0 clsact
		ip link set tap0 alias '{"fathom":1,"owner":1,"api":7,"port":5,"tap":"tap0","adopted":true}'`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	require.NoError(t, err)
	defer handle.Close()
	isReleased := func() bool {
		link, err := handle.LinkByName("tap0")
		return assert.NoError(t, err) && link.Attrs().Alias == ""
	}
	var table portTable
	table.orphans, err = device.ListOrphans(2, 7)
	require.NoError(t, err)
	table.changeMutex.Lock()
	wasReleasedEarly := make(chan bool, 1)
	time.AfterFunc(300*time.Millisecond, func() {
		wasReleasedEarly <- isReleased()
		table.changeMutex.Unlock()
	})
	require.NoError(t, table.detachPort(t.Context(), 5))
	require.False(t, <-wasReleasedEarly)
	require.True(t, isReleased())
}
