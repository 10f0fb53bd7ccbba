package device

import (
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	acceptFilter = "bpf direct-action bytecode '1,6 0 0 0'"
	// earlierIsolationCommand isolates a device as 563cfc69 does.
	earlierIsolationCommand = "tc qdisc add dev tap0 ingress; tc filter add dev tap0 parent ffff: prio 1 bpf direct-action bytecode '1,6 0 0 2'"
)

// interferingCommands are what other tools may do to a device with a clsact qdisc.
var interferingCommands = map[string]string{
	"deleted qdisc":    "tc qdisc delete dev tap0 clsact",
	"replaced qdisc":   "tc qdisc delete dev tap0 clsact; tc qdisc add dev tap0 ingress",
	"shared block":     "tc qdisc delete dev tap0 clsact; tc qdisc add dev tap0 ingress_block 7 clsact",
	"deleted filters":  "tc filter delete dev tap0 ingress",
	"preceding filter": "tc filter add dev tap0 ingress prio 1 " + acceptFilter,
	"other classifier": "tc filter delete dev tap0 ingress; tc filter add dev tap0 ingress prio 1 protocol ip u32 match u32 0 0 classid 1:1",
	"other chain": "tc filter delete dev tap0 ingress; " +
		"tc filter add dev tap0 ingress chain 5 prio 1 bpf direct-action bytecode '1,6 0 0 2'",
}

// isolationFixture is a host with a listening socket, and a TAP device whose hypervisor is the test.
type isolationFixture struct {
	t          *testing.T
	hypervisor *os.File
	index      int
	hostSocket *net.UDPConn
}

func newIsolationFixture(t *testing.T) *isolationFixture {
	enterNewNamespace(t)
	tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "tap0"}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, Queues: 1}
	require.NoError(t, netlink.LinkAdd(tap))
	hostSocket, err := net.ListenUDP("udp4", nil)
	require.NoError(t, err)
	t.Cleanup(func() { tap.Fds[0].Close(); hostSocket.Close() })
	f := &isolationFixture{t: t, hypervisor: tap.Fds[0], index: tap.Index, hostSocket: hostSocket}
	f.runCommand("ip link set tap0 up")
	require.True(t, f.isHostReachable())
	return f
}

func (f *isolationFixture) runCommand(command string) string {
	output, err := exec.Command("sh", "-ec", command).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

func (f *isolationFixture) attachDevice() *Device {
	device, err := Create(1, 2, Target{TAP: "tap0"}, nil)
	require.NoError(f.t, err)
	return device
}

func (f *isolationFixture) requireIsolation(device *Device, expectedMissing bool) {
	f.t.Helper()
	wasMissing, err := device.Isolate()
	require.NoError(f.t, err)
	require.Equal(f.t, expectedMissing, wasMissing)
	require.False(f.t, f.isHostReachable())
}

// isHostReachable sends a broadcast as a DHCP client does. The kernel delivers it before the write returns.
func (f *isolationFixture) isHostReachable() bool {
	destination := netip.AddrPortFrom(netip.MustParseAddr("255.255.255.255"), f.hostSocket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	header := append(slices.Repeat([]byte{0xff}, 6), 2, 0, 0, 0, 0, 1, 8, 0)
	_, err := f.hypervisor.Write(packet.AppendUDP(header, netip.MustParseAddrPort("0.0.0.0:68"), destination, []byte("x")))
	require.NoError(f.t, err)
	connection, err := f.hostSocket.SyscallConn()
	require.NoError(f.t, err)
	require.NoError(f.t, connection.Control(func(descriptor uintptr) { _, err = unix.Read(int(descriptor), make([]byte, 1)) }))
	return err == nil
}

// hasTCX reports whether the kernel lets the test use tcx programs. It does not ask canAttachPrograms, which is under test.
func hasTCX() bool {
	const loopbackIndex = 1
	_, err := listIngressPrograms(loopbackIndex)
	return err == nil
}

func TestQdiscsAndFiltersOfOtherToolsDoNotExposeTheHost(t *testing.T) {
	for name, command := range interferingCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIsolationFixture(t)
			device := f.attachDevice()
			if hasTCX() {
				f.runCommand("tc qdisc add dev tap0 clsact; " + command)
				require.False(t, f.isHostReachable())
			} else {
				f.runCommand(command)
				f.requireIsolation(device, true)
			}
		})
	}
}

func TestNoSingleChangeExposesAHostWithoutTCX(t *testing.T) {
	commands := maps.Clone(interferingCommands)
	commands["flushed ruleset"], commands["flushed table"] = "nft flush ruleset", "nft flush table netdev fathom"
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIsolationFixture(t)
			tap, err := netlink.LinkByIndex(f.index)
			require.NoError(t, err)
			requireHooks := func(expectedMissing bool) {
				wasMissing, err := ensureFilterAndChain(tap)
				require.NoError(t, err)
				require.Equal(t, expectedMissing, wasMissing)
			}
			requireHooks(true)
			f.runCommand(command)
			require.False(t, f.isHostReachable())
			requireHooks(true)
			requireHooks(false)

			require.NoError(t, f.attachDevice().Remove())
			f.runCommand("ip link set tap0 up; ! nft list ruleset | grep chain")
			require.True(t, f.isHostReachable())
		})
	}
}

func TestChainsOfDeletedDevicesDoNotAccumulate(t *testing.T) {
	f := newIsolationFixture(t)
	isolateDevice := func(name string) {
		tap, err := netlink.LinkByName(name)
		require.NoError(t, err)
		_, err = ensureFilterAndChain(tap)
		require.NoError(t, err)
	}
	isolateDevice("tap0")
	for range 3 {
		f.runCommand("ip link delete tap1 || true; ip tuntap add tap1 mode tap")
		isolateDevice("tap1")
	}
	require.Equal(t, "2\n", f.runCommand("nft list chains netdev | grep -c isolate-"))
	f.runCommand("tc qdisc delete dev tap0 clsact")
	require.False(t, f.isHostReachable())
}

func TestDropFilterIsRestored(t *testing.T) {
	for name, command := range interferingCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIsolationFixture(t)
			requireFilter := func(expectedMissing bool) {
				wasMissing, err := ensureDropFilter(f.index)
				require.NoError(t, err)
				require.Equal(t, expectedMissing, wasMissing)
				require.False(t, f.isHostReachable())
			}
			requireFilter(true)
			f.runCommand(command)
			require.True(t, f.isHostReachable())
			requireFilter(true)
			requireFilter(false)
		})
	}
}

func TestDropFilterKeepsTheFiltersOfOtherTools(t *testing.T) {
	f := newIsolationFixture(t)
	f.runCommand("tc qdisc add dev tap0 clsact; for hook in ingress egress; do tc filter add dev tap0 $hook prio 9 " + acceptFilter + "; done")
	_, err := ensureDropFilter(f.index)
	require.NoError(t, err)
	require.False(t, f.isHostReachable())
	f.runCommand("for hook in ingress egress; do tc filter show dev tap0 $hook | grep 'pref 9'; done")
}

func TestRemovalOfTheDropFilterKeepsTheQdiscOnlyForOtherTools(t *testing.T) {
	for _, hook := range []string{"ingress", "egress", ""} {
		t.Run(hook, func(t *testing.T) {
			t.Parallel()
			f := newIsolationFixture(t)
			_, err := ensureDropFilter(f.index)
			require.NoError(t, err)
			checkCommand := "! tc qdisc show dev tap0 | grep clsact"
			if hook != "" {
				f.runCommand("tc filter add dev tap0 " + hook + " prio 9 " + acceptFilter)
				checkCommand = "tc filter show dev tap0 " + hook + " | grep 'pref 9'"
			}
			require.NoError(t, f.attachDevice().Remove())
			f.runCommand(checkCommand)
			f.runCommand("ip link set tap0 up")
			require.True(t, f.isHostReachable())
		})
	}
}

func TestDeviceWithTheFilterOfAnEarlierReleaseIsTakenOver(t *testing.T) {
	f := newIsolationFixture(t)
	f.runCommand(earlierIsolationCommand + `; ip link set tap0 alias '{"fathom":1,"owner":1,"port":2,"tap":"tap0","adopted":true}'`)
	wasMissing, err := ensureDropFilter(f.index)
	require.NoError(t, err)
	require.False(t, wasMissing, "an agent without tcx keeps the filter")
	for range 2 { // The second run finds the program of the first.
		devices, err := List(1)
		require.NoError(t, err)
		f.requireIsolation(devices[0], false)
		if hasTCX() {
			f.runCommand("tc qdisc add dev tap0 clsact; tc qdisc delete dev tap0 clsact")
			require.False(t, f.isHostReachable())
			programIDs, err := listIngressPrograms(f.index)
			require.NoError(t, err)
			require.Len(t, programIDs, 1)
		}
	}
}

func TestHookIsRestoredAheadOfThoseOfOtherTools(t *testing.T) {
	f := newIsolationFixture(t)
	device := f.attachDevice()
	f.requireIsolation(device, false)
	if !hasTCX() {
		f.runCommand(interferingCommands["preceding filter"])
		require.True(t, f.isHostReachable())
		f.requireIsolation(device, true)
		return
	}
	require.NoError(t, detachDropPrograms(f.index, []ebpf.ProgramID{device.isolation.programID}))
	require.True(t, f.isHostReachable())
	f.requireIsolation(device, true)

	accept, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()}})
	require.NoError(t, err)
	defer accept.Close()
	attachment, err := link.AttachTCX(link.TCXOptions{Interface: f.index, Program: accept, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()})
	require.NoError(t, err)
	defer attachment.Close()
	require.True(t, f.isHostReachable())
	f.requireIsolation(device, true)
	programIDs, err := listIngressPrograms(f.index)
	require.NoError(t, err)
	require.Len(t, programIDs, 2, "the other tool's program and one drop program")
}

func TestReleasedDeviceIsNotIsolatedAgain(t *testing.T) {
	f := newIsolationFixture(t)
	device := f.attachDevice()
	require.NoError(t, device.Remove())
	_, err := device.Isolate()
	require.NoError(t, err)
	f.runCommand("ip link set tap0 up")
	require.True(t, f.isHostReachable())
}
