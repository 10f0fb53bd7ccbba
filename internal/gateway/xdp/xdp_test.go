package xdp

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

// testTimeout is reached only by a failing test.
const testTimeout = 30 * time.Second

var gatewayAddress = netip.MustParseAddrPort("192.0.2.2:6081")

// fixture is a host and a gateway in two new network namespaces. The host is also the router to its second address.
type fixture struct {
	t                     *testing.T
	device                *Device
	host, routedHost      *underlay.Socket
	gateway, otherService *underlay.Socket
	reader                *underlay.Reader
	writer                *underlay.Writer
}

func newFixture(t *testing.T) *fixture { return newFixtureWithMTU(t, geneve.DefaultUnderlayMTU) }

// newFixtureWithMTU leaves the test's thread in the gateway's namespace.
func newFixtureWithMTU(t *testing.T, mtu int, beforeOpen ...func(*testing.T)) *fixture {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces and AF_XDP need root")
	}
	f := &fixture{t: t, reader: underlay.NewReader(1), writer: underlay.NewWriter()}
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	gatewayNamespace, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(t, err)
	defer gatewayNamespace.Close()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	options := fmt.Sprint("numtxqueues 2 numrxqueues 2 mtu ", mtu)
	f.runScript(
		fmt.Sprintf(`ip link add host up %[1]s type veth peer name gateway %[1]s netns /proc/self/fd/3
		ip address add 192.0.2.1/24 dev host; ip address add 198.51.100.1/32 dev host`, options),
		gatewayNamespace,
	)
	f.host = f.listen("192.0.2.1:1000")
	f.routedHost = f.listen("198.51.100.1:1000")
	require.NoError(t, unix.Setns(int(gatewayNamespace.Fd()), unix.CLONE_NEWNET))
	f.runScript(`ip link set gateway up; ip address add 192.0.2.2/24 dev gateway
		ip route add default via 192.0.2.1; ip route add blackhole 203.0.113.0/24`)
	f.gateway = f.listen(gatewayAddress.String())
	f.otherService = f.listen("192.0.2.2:6082")
	for _, prepare := range beforeOpen {
		prepare(t)
	}
	if f.device, err = Open("gateway", gatewayAddress); errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skip("the kernel has no AF_XDP")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.device.Close()) })
	return f
}

func (f *fixture) runScript(script string, files ...*os.File) {
	command := exec.Command("sh", "-ec", script)
	command.ExtraFiles = files
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

func (f *fixture) listen(address string) *underlay.Socket {
	socket, err := underlay.Listen(netip.MustParseAddrPort(address), underlay.Options{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, socket.Close()) })
	return socket
}

func (f *fixture) send(source, destination *underlay.Socket, data []byte) {
	f.writer.Write(source, destination.Address(), data)
	f.writer.Flush()
}

// receive returns the next datagrams of socket, or of the Device if socket is nil.
func (f *fixture) receive(socket *underlay.Socket) (datagrams []packet.Datagram) {
	var err error
	deadline := time.Now().Add(testTimeout)
	for attempt := 0; len(datagrams) == 0 && err == nil && time.Now().Before(deadline); attempt++ {
		if socket == nil {
			datagrams, _, err = f.device.Sockets[attempt%len(f.device.Sockets)].Read()
		} else {
			datagrams, _, err = f.reader.Read(socket)
		}
	}
	require.NoError(f.t, err)
	return datagrams
}

func (f *fixture) resolveRouter() {
	f.send(f.gateway, f.host, []byte{1})
	require.NotEmpty(f.t, f.receive(f.host))
	require.NoError(f.t, f.device.RefreshNextHops())
}

func TestDatagramsAreEchoedUntilEveryRingHasWrapped(t *testing.T) {
	f := newFixture(t)
	require.Len(t, f.device.Sockets, 2)
	f.resolveRouter()
	for index := range 2*receiveFrameCount + 100 {
		host := []*underlay.Socket{f.host, f.routedHost}[index%2]
		socket := f.device.Sockets[index%2]
		data := bytes.Repeat([]byte{byte(index)}, 1+index%1472)
		f.send(host, f.gateway, data)
		require.Equal(t, []packet.Datagram{{Data: data, Source: host.Address()}}, f.receive(nil))
		require.True(t, socket.Send(host.Address(), data))
		socket.Flush()
		require.Equal(t, []packet.Datagram{{Data: data, Source: gatewayAddress}}, f.receive(host))
	}
}

func TestEmptyDatagramIsReturnedToBeCounted(t *testing.T) {
	f := newFixture(t)
	f.resolveRouter()
	f.send(f.host, f.gateway, []byte{})
	require.Equal(t, []packet.Datagram{{Data: []byte{}, Source: f.host.Address()}}, f.receive(nil))
}

func TestFlushSendsAWholeRing(t *testing.T) {
	f := newFixture(t)
	f.resolveRouter()
	socket := f.device.Sockets[0]
	count := 0
	for ; socket.Send(f.host.Address(), []byte{byte(count)}); count++ {
		require.True(t, socket.HasUnsentFrames())
	}
	require.Equal(t, sendFrameCount, count)
	socket.Flush()
	require.False(t, socket.HasUnsentFrames())
	for range count {
		require.NotEmpty(t, f.receive(f.host))
	}
}

func TestOtherPortsAndFragmentsReachTheKernel(t *testing.T) {
	f := newFixture(t)
	f.send(f.host, f.otherService, []byte{1})
	require.NotEmpty(t, f.receive(f.otherService))
	f.send(f.host, f.gateway, make([]byte, 2000))
	require.Len(t, f.receive(f.gateway)[0].Data, 2000)
}

func TestDatagramsLongerThanAFrameReachTheKernel(t *testing.T) {
	f := newFixtureWithMTU(t, geneve.MaxUnderlayMTU)
	const longestLength = maxReceivedFrameLength - headersLength
	f.send(f.host, f.gateway, make([]byte, longestLength))
	require.Len(t, f.receive(nil)[0].Data, longestLength)
	for _, length := range []int{longestLength + 1, 3000, 5000, geneve.MaxDatagramLength} {
		f.send(f.host, f.gateway, make([]byte, length))
		require.Len(t, f.receive(f.gateway)[0].Data, length)
	}
}

// restrictCapabilities leaves the test's thread only the capabilities that the gateway's unit grants.
func restrictCapabilities(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/fathom-gateway.service")
	require.NoError(t, err)
	granted := regexp.MustCompile(`(?m)^AmbientCapabilities=(.*)`).FindSubmatch(unit)
	numbers := map[string]int{
		"CAP_NET_ADMIN": unix.CAP_NET_ADMIN, "CAP_NET_RAW": unix.CAP_NET_RAW,
		"CAP_BPF": unix.CAP_BPF, "CAP_IPC_LOCK": unix.CAP_IPC_LOCK,
	}
	var sets [2]unix.CapUserData
	for name := range strings.FieldsSeq(string(granted[1])) {
		require.Contains(t, numbers, name)
		set := &sets[numbers[name]/32]
		set.Permitted |= 1 << (numbers[name] % 32)
		set.Effective = set.Permitted
	}
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
}

func TestCapabilitiesOfTheUnitAreEnough(t *testing.T) {
	f := newFixtureWithMTU(t, geneve.MaxUnderlayMTU, restrictCapabilities)
	f.send(f.host, f.gateway, []byte{1})
	require.NotEmpty(t, f.receive(nil))
}

func TestOuterHeadersFollowTheDatagram(t *testing.T) {
	f := newFixture(t)
	f.resolveRouter()
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 16)}}, 1)
	require.NoError(t, err)
	data := packet.AppendUDP(make([]byte, geneve.HeaderLength), gatewayAddress, gatewayAddress, nil)
	packet.SetECN(data[geneve.HeaderLength:], packet.ECNCapable0)
	new(geneve.Codec).Seal(ring, &geneve.Header{SubpathIndex: 5}, data)
	f.send(f.host, f.gateway, data)
	require.Equal(t, packet.ECNCapable0, f.receive(nil)[0].ECN)
	require.True(t, f.device.Sockets[0].Send(f.host.Address(), data))
	f.device.Sockets[0].Flush()
	source := netip.AddrPortFrom(gatewayAddress.Addr(), firstSourcePort+5)
	require.Equal(t, []packet.Datagram{{Data: data, Source: source, ECN: packet.ECNCapable0}}, f.receive(f.host))
}

func TestSendLeavesUnknownNextHopsToTheKernel(t *testing.T) {
	f := newFixture(t)
	socket := f.device.Sockets[0]
	require.False(t, socket.Send(f.host.Address(), []byte{1}))
	f.resolveRouter()
	for _, destination := range []string{"192.0.2.2:1", "192.0.2.3:1", "203.0.113.1:1", "[2001:db8::1]:1"} {
		require.False(t, socket.Send(netip.MustParseAddrPort(destination), []byte{1}), destination)
	}
	require.False(t, socket.Send(f.host.Address(), make([]byte, 1473)))
	f.runScript("ip neighbour change 192.0.2.1 dev gateway nud stale")
	require.NoError(t, f.device.RefreshNextHops())
	require.False(t, socket.Send(f.routedHost.Address(), []byte{1}))
}

func TestOverflowIsCounted(t *testing.T) {
	f := newFixture(t)
	f.resolveRouter()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		f.send(f.host, f.gateway, []byte{1})
		for _, socket := range f.device.Sockets {
			statistics, err := socket.ReadStatistics()
			require.NoError(t, err)
			if ratio, _ := socket.ReadFillRatio(); statistics.OverflowCount > 0 {
				require.InDelta(t, 1, ratio, 0.01)
				return
			}
		}
	}
	require.Fail(t, "no overflow was counted")
}

func TestOpenNamesTheInterfaceInErrors(t *testing.T) {
	newFixture(t)
	_, err := Open("absent", gatewayAddress)
	require.ErrorContains(t, err, `"absent"`)
	_, err = Open("lo", gatewayAddress)
	require.ErrorContains(t, err, "expected ether")
	_, err = Open("gateway", netip.MustParseAddrPort("[2001:db8::1]:1"))
	require.ErrorContains(t, err, "expected an IPv4 address")
	_, err = Open("gateway", gatewayAddress)
	require.ErrorIs(t, err, unix.EBUSY)
}

func TestSocketWithoutTransmitQueueLeavesDatagramsToTheKernel(t *testing.T) {
	f := newFixtureWithMTU(t, geneve.DefaultUnderlayMTU, func(t *testing.T) {
		(&fixture{t: t}).runScript("ethtool --set-channels gateway tx 1")
	})
	f.resolveRouter()
	require.True(t, f.device.Sockets[0].Send(f.host.Address(), []byte{1}))
	require.False(t, f.device.Sockets[1].Send(f.host.Address(), []byte{1}))
}

func TestInterfaceWhoseDriverLacksXDPIsRefused(t *testing.T) {
	newFixture(t).runScript("ip link add bridge0 up type bridge; ip address add 198.18.0.2/24 dev bridge0")
	_, err := Open("bridge0", netip.MustParseAddrPort("198.18.0.2:6081"))
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
}
