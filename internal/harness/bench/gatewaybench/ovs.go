package gatewaybench

import (
	"context"
	"fmt"
	"math/big"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const genevePort = 6081

// ovsHeaders is a Geneve header without options for VNI 1, and an Ethernet header for IPv4.
var ovsHeaders = []byte{0, 0, 0x65, 0x58, 0, 0, 1, 0, 2, 0, 0, 0, 0, 5, 2, 0, 0, 0, 0, 4, 0x08, 0}

// ovsScript attaches the device by AF_XDP, and sends every packet from one tunnel to another.
// That is the least work that Open vSwitch can do: one OpenFlow entry, no ACL and no authentication.
const ovsScript = `
ip address flush dev $DEVICE
ovs-vsctl --retry --timeout=30 --no-wait init -- set Open_vSwitch . other_config:pmd-cpu-mask=$CPU_MASK
ovs-vsctl --timeout=30 \
	-- add-br underlay -- set Bridge underlay datapath_type=netdev other_config:hwaddr=$FORWARDER_MAC \
	-- add-port underlay $DEVICE -- set Interface $DEVICE type=afxdp options:xdp-mode=native \
	-- add-br overlay -- set Bridge overlay datapath_type=netdev fail_mode=secure \
	-- add-port overlay ingress -- set Interface ingress type=geneve options:remote_ip=$HOST_IP options:key=1 \
	-- add-port overlay egress -- set Interface egress type=geneve options:remote_ip=192.0.2.3 options:key=2
ip address add $FORWARDER_IP/24 dev underlay
ip link set underlay addrgenmode none
ip link set underlay up
ovs-ofctl add-flow overlay in_port=ingress,actions=egress
ovs-appctl tnl/neigh/aging 3600
ovs-appctl tnl/neigh/set underlay 192.0.2.3 $SINK_MAC
`

// startOVS starts Open vSwitch on a veth pair of its own, with its files in directory and its polling
// thread on cpu. It returns the process paused, because that thread would take the CPU from the other forwarders.
func startOVS(ctx context.Context, directory string, hostCPUs []int, cpu int) (_ *forwarderProcess, err error) {
	const usesVeth = true
	senders, err := newHosts(hostCPUs, usesVeth)
	if err != nil {
		return nil, err
	}
	var stopFunctions []func()
	p := &forwarderProcess{
		hosts: senders, name: "Open vSwitch", address: netip.AddrPortFrom(senders.forwarderIP, genevePort),
		workerCount: 1, isOVS: true, startedAt: time.Now(),
		stop: func() {
			for _, stop := range slices.Backward(stopFunctions) {
				stop()
			}
			_ = senders.close() // The measurements are complete.
		},
	}
	defer func() {
		if err != nil {
			p.stop()
		}
	}()
	environment := []string{fmt.Sprintf("CPU_MASK=%x", new(big.Int).Lsh(big.NewInt(1), uint(cpu)))}
	for _, name := range []string{"OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR"} {
		environment = append(environment, name+"="+directory)
	}
	if err := senders.runScript(senders.forwarderNamespace, "ovsdb-tool create", environment...); err != nil {
		return nil, err
	}
	for _, arguments := range [][]string{{"ovsdb-server", "--remote=punix:db.sock"}, {"ovs-vswitchd", "--pidfile"}} {
		command := exec.CommandContext(ctx, arguments[0], arguments[1], "-vconsole:err", "-vsyslog:off")
		command.Env = append(os.Environ(), environment...)
		stop, err := startProcess(command, senders.forwarderNamespace, []int{cpu})
		if err != nil {
			return nil, err
		}
		stopFunctions = append(stopFunctions, stop)
		p.process = command.Process
	}
	if err := senders.runScript(senders.forwarderNamespace, ovsScript, environment...); err != nil {
		return nil, err
	}
	if err := p.waitUntilForwarding(ctx, &flow{sinkPort: senders.sinks[0].Address().Port()}); err != nil {
		return nil, err
	}
	return p, p.process.Signal(syscall.SIGSTOP)
}
