package agent

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/guest/device"
	"fathom.example/fathom/internal/agent/worker"
)

func enterNewNamespace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread() // The thread and its namespace end with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
}

func TestAttachmentsOfDeletedDevicesEndIndependently(t *testing.T) {
	enterNewNamespace(t)
	const owner, deviceCount = 1, 3
	var links []netlink.Link
	for portID := 1; portID <= deviceCount; portID++ {
		// The table's goroutines run in the original namespace, which must have no device with this index.
		attributes := netlink.LinkAttrs{Name: fmt.Sprint("host", portID), Index: 1<<30 + portID}
		link := &netlink.Veth{LinkAttrs: attributes, PeerName: fmt.Sprint("guest", portID)}
		require.NoError(t, netlink.LinkAdd(link))
		require.NoError(t, netlink.LinkSetAlias(link, fmt.Sprintf(`{"fathom":1,"owner":%d,"port":%d}`, owner, portID)))
		links = append(links, link)
	}
	devices, err := device.List(owner)
	require.NoError(t, err)
	require.Len(t, devices, deviceCount)
	table := &portTable{attachments: map[uint64]*attachment{}}
	for _, guestDevice := range devices {
		attached, err := openAttachment(nil, worker.NewScheduler(1), guestDevice)
		require.NoError(t, err)
		table.attachments[guestDevice.PortID] = attached
		// Every close lasts until the test ends.
		isClosing := make(chan struct{})
		go attached.closeOnce.Do(func() {
			close(isClosing)
			<-t.Context().Done()
			attached.stopForwarding()
		})
		<-isClosing
		require.NoError(t, netlink.LinkDel(links[guestDevice.PortID-1]))
	}
	go table.pollDevices(t.Context(), func(*attachment) {})
	require.Eventually(t, func() bool { return len(table.listAttachments()) == 0 }, 30*time.Second, time.Millisecond)
	require.True(t, table.changeMutex.TryLock())
}
