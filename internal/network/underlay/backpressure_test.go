package underlay

import (
	"math"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const testQueueLimit = 500

var tunnelDestination = netip.MustParseAddrPort("192.0.2.2:6081")

// tunnelFixture is a socket whose datagrams leave through a TUN device, in a network namespace of the test's thread.
type tunnelFixture struct {
	socket       *Socket
	device       *os.File
	backpressure backpressure
	readCount    atomic.Int64
}

func newTunnelFixture(t *testing.T, setupScript string) *tunnelFixture {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread() // The thread and its namespace end with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	link := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "tunnel"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	require.NoError(t, netlink.LinkAdd(link))
	fixture := &tunnelFixture{device: link.Fds[0]}
	t.Cleanup(func() { fixture.device.Close() })
	output, err := exec.Command("sh", "-ec", `sysctl --quiet net.ipv6.conf.tunnel.disable_ipv6=1; ip link set tunnel txqueuelen 500 up
		ip address add 192.0.2.1/24 dev tunnel; `+setupScript).CombinedOutput()
	require.NoError(t, err, "%s", output)
	fixture.socket, err = Listen(netip.MustParseAddrPort("192.0.2.1:0"), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { fixture.socket.Close() })
	fixture.backpressure.renewCredit(fixture.socket, tunnelDestination.Addr()) // This thread's namespace has the route.
	// Other tests on the machine hold the RTNL lock at random times. netlinksocket_test.go has the behavior after that timeout.
	if queue := fixture.backpressure.queue; queue != nil {
		queue.socket.timeoutTickCount = math.MaxInt
	}
	return fixture
}

// startReader reads the device, and sleeps for pause after every pauseInterval packets.
func (f *tunnelFixture) startReader(pauseInterval int64, pause time.Duration) {
	go func() {
		for buffer := make([]byte, 2048); ; {
			if _, err := f.device.Read(buffer); err != nil {
				return
			}
			if f.readCount.Add(1)%pauseInterval == 0 {
				time.Sleep(pause)
			}
		}
	}()
}

// sendDatagrams sends count datagrams, in segmented messages of segmentCount.
func (f *tunnelFixture) sendDatagrams(count, segmentCount int) {
	writer := NewWriter()
	writer.backpressure = &f.backpressure
	for index := range count {
		writer.Write(f.socket, netip.AddrPortFrom(tunnelDestination.Addr(), uint16(1+index/segmentCount)), make([]byte, 100))
	}
	writer.Flush()
}

func (f *tunnelFixture) waitForReadCount(t *testing.T, expected int64) {
	t.Helper()
	deadline := time.Now().Add(10 * time.Second)
	for f.readCount.Load() < expected && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
	}
	require.Equal(t, expected, f.readCount.Load())
}

func TestBurstDoesNotOverflowTheDevice(t *testing.T) {
	const writerCount, datagramCount = 8, 4 * testQueueLimit
	for name, testCase := range map[string]struct {
		setupScript   string
		segmentCount  int
		pauseInterval int64
		pause         time.Duration
	}{
		"slow reader":        {"", 1, 50, time.Millisecond},
		"stalling reader":    {"", 1, 4000, 100 * time.Millisecond},
		"segmented messages": {"", 50, 50, time.Millisecond},
		"shaped FIFO": {`ip link set tunnel txqueuelen 10000; tc qdisc add dev tunnel root handle 1: htb default 1
			tc class add dev tunnel parent 1: classid 1:1 htb rate 40mbit; tc qdisc add dev tunnel parent 1:1 pfifo limit 500`, 1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newTunnelFixture(t, testCase.setupScript)
			fixture.startReader(testCase.pauseInterval, testCase.pause)
			var writers sync.WaitGroup
			for range writerCount {
				writers.Go(func() { fixture.sendDatagrams(datagramCount, testCase.segmentCount) })
			}
			writers.Wait()
			fixture.waitForReadCount(t, writerCount*datagramCount)
		})
	}
}

func TestBurstDoesNotOverflowTheFIFOOfAnEthernetDevice(t *testing.T) {
	fixture := newTunnelFixture(t, `ip address flush dev tunnel; ip link add uplink up type veth peer name peer; ip link set peer up
		ip address add 192.0.2.1/24 dev uplink; ip neighbor add 192.0.2.2 lladdr 02:00:00:00:00:02 dev uplink
		tc qdisc add dev uplink root handle 1: htb default 1
		tc class add dev uplink parent 1: classid 1:1 htb rate 20mbit; tc qdisc add dev uplink parent 1:1 pfifo limit 500`)
	fixture.sendDatagrams(10*testQueueLimit, 1)
	output, err := exec.Command("tc", "-s", "qdisc", "show", "dev", "uplink", "root").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "(dropped 0,")
}

func TestPacketsOfOtherSendersCountAgainstTheQueue(t *testing.T) {
	fixture := newTunnelFixture(t, "")
	const otherCount = testQueueLimit * 7 / 10
	for range otherCount {
		require.NoError(t, unix.Sendto(fixture.socket.fd, []byte{0}, 0, &unix.SockaddrInet4{Addr: tunnelDestination.Addr().As4(), Port: 1}))
	}
	time.AfterFunc(50*time.Millisecond, func() { fixture.startReader(50, time.Millisecond) })
	fixture.sendDatagrams(testQueueLimit, 1)
	fixture.waitForReadCount(t, otherCount+testQueueLimit)
}

func TestStoppedDeviceDelaysAWriterForABoundedTime(t *testing.T) {
	fixture := newTunnelFixture(t, "")
	const datagramCount = 100 * testQueueLimit
	fixture.sendDatagrams(datagramCount, 1)
	waitTime := time.Duration(fixture.backpressure.waitTime.Load())
	require.Less(t, waitTime, 3*maxDeviceWait, "one wait for each half of the queue")

	fixture.startReader(50, time.Millisecond)
	fixture.waitForReadCount(t, testQueueLimit)
	fixture.sendDatagrams(4*testQueueLimit, 1)
	fixture.waitForReadCount(t, 5*testQueueLimit)
}

func TestDeviceWithoutAQueueIsNotMeasured(t *testing.T) {
	fixture := newTunnelFixture(t, "tc qdisc add dev tunnel root noqueue")
	require.Nil(t, fixture.backpressure.queue)
	fixture.sendDatagrams(4*testQueueLimit, 1)
	require.Zero(t, fixture.backpressure.waitTime.Load())
}

func TestWritesOfConnectionsShareTheQueueWithDatagrams(t *testing.T) {
	fixture := newTunnelFixture(t, "")
	fixture.startReader(50, time.Millisecond)
	const packetCount = 10 * testQueueLimit
	var writers sync.WaitGroup
	writers.Go(func() { fixture.sendDatagrams(packetCount, 1) })
	for range packetCount { // A datagram that bypasses the Writer stands for a TCP segment.
		fixture.backpressure.takeConnectionCredit(1)
		require.NoError(t, unix.Sendto(fixture.socket.fd, []byte{0}, 0, &unix.SockaddrInet4{Addr: tunnelDestination.Addr().As4(), Port: 1}))
	}
	writers.Wait()
	fixture.waitForReadCount(t, 2*packetCount)
}
