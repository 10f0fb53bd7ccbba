package gatewaybench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netns"

	"fathom.example/fathom/internal/network/underlay"
)

const (
	// deviceScript makes a device send each packet as a frame of its own, and send nothing else.
	deviceScript = `
ip link set lo up
ethtool -K $DEVICE tx-udp-segmentation off tso off
ip link set $DEVICE addrgenmode none
ip link set $DEVICE up
`
	// No device has SINK_MAC, so the hosts' device counts each forwarded frame and the kernel then discards it.
	// An ICMP error would be counted too.
	forwarderScript = `
ip link add $DEVICE address $FORWARDER_MAC numtxqueues 1 numrxqueues 1 type veth peer name $DEVICE numtxqueues 1 numrxqueues 1 netns $HOST_NAMESPACE` +
		deviceScript + `
ethtool -K $DEVICE gro on
ip address add $FORWARDER_IP/24 dev $DEVICE
ip rule add ipproto icmp blackhole
ip neighbour add $HOST_IP lladdr $SINK_MAC dev $DEVICE
unshare --mount sh -ec "mount -t sysfs sysfs /sys; echo 1 > /sys/class/net/$DEVICE/threaded"
`
	// AF_XDP ignores checksum offload, so hosts compute UDP checksums and every forwarder verifies them.
	hostScript = deviceScript + `
ethtool -K $DEVICE tx off
ip address add $HOST_IP/24 dev $DEVICE
ip neighbour add $FORWARDER_IP lladdr $FORWARDER_MAC dev $DEVICE
`
)

// link joins hosts and forwarders: loopback, or a veth pair between two new network namespaces.
// The forwarders' veth device receives in a kernel thread, so that the CPU time of receiving is known.
type link struct {
	hostIP, forwarderIP               netip.Addr
	hostNamespace, forwarderNamespace netns.NsHandle
	// deviceName is that of both veth devices, and is empty for loopback.
	deviceName string
}

func newLink(useVeth bool) (*link, error) {
	loopback := netip.MustParseAddr("127.0.0.1")
	l := &link{hostIP: loopback, forwarderIP: loopback, hostNamespace: netns.None(), forwarderNamespace: netns.None()}
	if !useVeth {
		return l, nil
	}
	l.hostIP = netip.MustParseAddr("192.0.2.1")
	l.forwarderIP = netip.MustParseAddr("192.0.2.2")
	l.deviceName = fmt.Sprintf("f%07x", rand.N(1<<28))
	err := runInNamespace(netns.None(), func() (err error) {
		l.hostNamespace, err = netns.New()
		if err == nil {
			l.forwarderNamespace, err = netns.New()
		}
		return err
	})
	if err == nil {
		err = l.runScript(l.forwarderNamespace, forwarderScript)
	}
	if err == nil {
		err = l.runScript(l.hostNamespace, hostScript)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create veth pair: %w", err), l.close())
	}
	return l, nil
}

func (l *link) isVeth() bool { return l.deviceName != "" }

func (l *link) close() (err error) {
	for _, namespace := range []netns.NsHandle{l.hostNamespace, l.forwarderNamespace} {
		if namespace.IsOpen() {
			err = errors.Join(err, namespace.Close())
		}
	}
	return err
}

func (l *link) runScript(namespace netns.NsHandle, script string, environment ...string) error {
	command := exec.Command("sh", "-ec", script)
	command.Env = append(append(os.Environ(), environment...),
		"DEVICE="+l.deviceName, "HOST_IP="+l.hostIP.String(), "FORWARDER_IP="+l.forwarderIP.String(),
		"FORWARDER_MAC=02:00:00:00:00:02", "SINK_MAC=02:00:00:00:00:03",
		fmt.Sprintf("HOST_NAMESPACE=/proc/%d/fd/%d", os.Getpid(), l.hostNamespace))
	return runInNamespace(namespace, func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// listen returns a host's socket on a free port.
func (l *link) listen() (socket *underlay.Socket, err error) {
	err = runInNamespace(l.hostNamespace, func() error {
		socket, err = underlay.Listen(netip.AddrPortFrom(l.hostIP, 0), underlay.Options{})
		return err
	})
	return socket, err
}

// readCounters returns the counters of the veth device in the calling thread's namespace.
func (l *link) readCounters() (procfs.NetDevLine, error) {
	thread, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	devices, err := thread.NetDev()
	return devices[l.deviceName], err
}

// findReceiveThread returns the ID of the kernel thread that receives for the forwarders' veth device.
func (l *link) findReceiveThread() (int, error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if name, err := process.Comm(); err == nil && strings.HasPrefix(name, "napi/"+l.deviceName) {
			return process.PID, nil
		}
	}
	return 0, errors.Join(fmt.Errorf("device %s has no NAPI thread", l.deviceName), err)
}
