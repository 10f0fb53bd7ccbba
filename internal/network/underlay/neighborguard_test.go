package underlay

import (
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDeadNeighborCostsNoDatagramOfOneThatIsBeingResolved(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread() // The thread and its namespace end with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	output, err := exec.Command("sh", "-ec", `ip link add uplink up type veth peer name silent
		ip link set silent up; ip address add 192.0.2.1/24 dev uplink
		ip ntable change name arp_cache dev uplink queue 100000 retrans 60000`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	socket, err := Listen(netip.MustParseAddrPort("192.0.2.1:0"), Options{})
	require.NoError(t, err)
	defer socket.Close()
	guard, err := NewNeighborGuard(socket)
	require.NoError(t, err)
	defer guard.Close()
	now, writer, datagram := time.Now(), NewWriter(), make([]byte, 1200)
	sendDatagrams := func(address string, count int) {
		for range count {
			now = now.Add(time.Millisecond)
			if destination := netip.MustParseAddrPort(address); !guard.Divert(now, destination, datagram) {
				writer.Write(socket, destination, datagram)
				writer.Flush()
			}
		}
	}
	sendDatagrams("192.0.2.2:6081", 2*DefaultBufferBytes/len(datagram))
	dropCount := guard.CountDrops()
	require.NotZero(t, dropCount)
	sendDatagrams("192.0.2.3:6081", 50)
	require.Equal(t, dropCount, guard.CountDrops())
}
