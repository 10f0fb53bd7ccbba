package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/slowlink"
)

const (
	deviceName = "faults0"
	deviceMTU  = 65535
	// queueLength bounds the packets in the device's queue, and the delayed packets of one process.
	queueLength = 30_000
	// The rules that select routingTable precede the rule for local addresses.
	routingTable      = 100
	faultRulePriority = 10
	localRulePriority = 100
	// clusterPrefixBits is the size of a local cluster's network.
	clusterPrefixBits = 24
	ipv4HeaderSize    = 20
)

// impairment is what a fault does to the packets of one address, in both directions unless stated.
type impairment struct {
	dropsInbound, dropsOutbound bool
	loss, duplication           float64
	delay                       time.Duration
	// peers, unless it is nil, restricts the impairment to the packets from and to these addresses.
	peers     map[netip.Addr]bool
	isTCPOnly bool
	// link, unless it is nil, carries the packets instead.
	link *slowlink.Link
}

func getImpairment(fault plan.Fault) impairment {
	switch fault.Kind {
	case workload.FaultPartition:
		return impairment{dropsInbound: true, dropsOutbound: true}
	case workload.FaultPartitionInbound:
		return impairment{dropsInbound: true}
	case workload.FaultPartitionOutbound:
		return impairment{dropsOutbound: true}
	case workload.FaultLoss:
		return impairment{loss: fault.Probability}
	case workload.FaultDuplicate:
		return impairment{duplication: fault.Probability}
	case workload.FaultDelay:
		return impairment{delay: fault.Delay}
	default:
		return impairment{}
	}
}

// Network impairs the packets between the processes of a local cluster, and needs no netem. While an
// address is impaired, policy routing sends its packets to a TUN device; Network reads them, and writes
// back those that survive. Other packets, those of the harness included, stay on the loopback device.
type Network struct {
	device *os.File
	// rulesMutex serializes changes of the routing rules. It is acquired before mutex.
	rulesMutex sync.Mutex

	mutex       sync.Mutex
	impairments map[netip.Addr]impairment
	// delayQueues holds the delayed packets by delay, so that each queue is in order of release.
	delayQueues map[time.Duration]chan delayedPacket
}

type delayedPacket struct {
	releaseTime time.Time
	data        []byte
}

// NewNetwork configures the network namespace of the process. It returns ErrNeedsNamespace unless
// NewNamespaceCommand started the process.
func NewNetwork() (*Network, error) {
	if err := enableLoopback(); err != nil {
		return nil, err
	}
	return NewNetworkInOwnNamespace()
}

// NewNetworkInOwnNamespace is NewNetwork for a caller that has created its network namespace and enabled the loopback
// device. It changes that namespace's routing rules permanently.
func NewNetworkInOwnNamespace() (*Network, error) {
	link := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: deviceName},
		Mode:       netlink.TUNTAP_MODE_TUN,
		Flags:      netlink.TUNTAP_NO_PI,
		Queues:     1,
		NonPersist: true,
	}
	if err := netlink.LinkAdd(link); err != nil {
		return nil, fmt.Errorf("create the TUN device %s: %w", deviceName, err)
	}
	setOption := func(path, value string) error {
		return os.WriteFile("/proc/sys/net/ipv4/conf/"+path, []byte(value), 0)
	}
	err := errors.Join(
		setOption(deviceName+"/route_localnet", "1"), setOption(deviceName+"/accept_local", "1"),
		setOption(deviceName+"/rp_filter", "0"), setOption("all/rp_filter", "0"),
		netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, queueLength), netlink.LinkSetUp(link),
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: link.Index,
			Table:     routingTable,
			Dst:       convertPrefix(netip.MustParsePrefix("127.0.0.0/8")),
		}),
		netlink.RuleAdd(newRule(localRulePriority, unix.RT_TABLE_LOCAL)),
		netlink.RuleDel(newRule(0, unix.RT_TABLE_LOCAL)))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure the TUN device %s: %w", deviceName, err), link.Fds[0].Close())
	}
	network := &Network{
		device:      link.Fds[0],
		impairments: map[netip.Addr]impairment{},
		delayQueues: map[time.Duration]chan delayedPacket{},
	}
	go network.forwardPackets()
	return network, nil
}

// Close removes the device.
func (n *Network) Close() error { return n.device.Close() }

func newRule(priority, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority = priority
	rule.Table = table
	rule.Family = unix.AF_INET
	return rule
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Masked().Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

// ruleSelector selects the locally generated packets that one rule routes to the device.
type ruleSelector struct{ source, destination netip.Prefix }

func (s ruleSelector) buildRule() *netlink.Rule {
	rule := newRule(faultRulePriority, routingTable)
	rule.IifName = "lo"
	rule.Src = convertPrefix(s.source)
	rule.Dst = convertPrefix(s.destination)
	return rule
}

// listSelectors covers the packets between each impaired address and its peers, or else its whole cluster. One
// goroutine serves the device, so other packets would be delayed or dropped there. The caller holds the mutex.
func (n *Network) listSelectors() map[ruleSelector]bool {
	selectors := map[ruleSelector]bool{}
	for address, settings := range n.impairments {
		process := netip.PrefixFrom(address, address.BitLen())
		addSelectors := func(remote netip.Prefix) {
			selectors[ruleSelector{source: process, destination: remote}] = true
			selectors[ruleSelector{source: remote, destination: process}] = true
		}
		if settings.peers == nil {
			addSelectors(netip.PrefixFrom(address, clusterPrefixBits))
		}
		for peer, isImpaired := range settings.peers {
			if isImpaired {
				addSelectors(netip.PrefixFrom(peer, peer.BitLen()))
			}
		}
	}
	return selectors
}

// updateImpairments calls update with the mutex held, and then adds and deletes rules to match the impairments.
func (n *Network) updateImpairments(update func()) (err error) {
	n.rulesMutex.Lock()
	defer n.rulesMutex.Unlock()
	n.mutex.Lock()
	previous := n.listSelectors()
	update()
	current := n.listSelectors()
	n.mutex.Unlock()
	for selector := range current {
		if !previous[selector] {
			err = errors.Join(err, netlink.RuleAdd(selector.buildRule()))
		}
	}
	for selector := range previous {
		if !current[selector] {
			err = errors.Join(err, netlink.RuleDel(selector.buildRule()))
		}
	}
	return err
}

func (n *Network) impair(address netip.Addr, settings impairment) error {
	return n.updateImpairments(func() { n.impairments[address] = settings })
}

func (n *Network) restore(address netip.Addr) error {
	return n.updateImpairments(func() { delete(n.impairments, address) })
}

// AddLink puts address behind a new link without delay, which works until ctx ends. A later fault of address replaces it.
func (n *Network) AddLink(ctx context.Context, address netip.Addr, classifier *slowlink.Classifier) (*slowlink.Link, error) {
	link := slowlink.New(ctx, classifier, func(packet []byte) { n.writePacket(packet, 0) })
	return link, n.impair(address, impairment{link: link})
}

// findLink returns the link between source and destination, or nil.
func (n *Network) findLink(source, destination netip.Addr) (*slowlink.Link, slowlink.Direction) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if source == destination {
		return nil, 0
	}
	if link := n.impairments[source].link; link != nil {
		return link, slowlink.Outbound
	}
	return n.impairments[destination].link, slowlink.Inbound
}

// forwardPackets runs until the device is closed.
func (n *Network) forwardPackets() {
	defer func() {
		for _, queue := range n.delayQueues {
			close(queue)
		}
	}()
	buffer := make([]byte, deviceMTU)
	for {
		size, err := n.device.Read(buffer)
		if err != nil {
			return
		}
		if size < ipv4HeaderSize || buffer[0]>>4 != 4 {
			continue
		}
		source := netip.AddrFrom4([4]byte(buffer[12:]))
		destination := netip.AddrFrom4([4]byte(buffer[16:]))
		if link, direction := n.findLink(source, destination); link != nil {
			link.Send(buffer[:size], direction)
			continue
		}
		copyCount, delay := n.decideDelivery(source, destination, buffer[9] == unix.IPPROTO_TCP)
		for range copyCount {
			n.writePacket(buffer[:size], delay)
		}
	}
}

// findImpairment returns what the fault of address does to its traffic with peer. The caller holds the mutex.
func (n *Network) findImpairment(address, peer netip.Addr, isTCP bool) impairment {
	found := n.impairments[address]
	if found.peers != nil && !found.peers[peer] || found.isTCPOnly && !isTCP {
		return impairment{}
	}
	return found
}

// decideDelivery returns how many copies of a packet arrive, and after what delay.
func (n *Network) decideDelivery(source, destination netip.Addr, isTCP bool) (copyCount int, delay time.Duration) {
	n.mutex.Lock()
	sender := n.findImpairment(source, destination, isTCP)
	receiver := n.findImpairment(destination, source, isTCP)
	n.mutex.Unlock()
	switch {
	case source == destination:
		return 1, 0
	case sender.dropsOutbound || receiver.dropsInbound || rand.Float64() < max(sender.loss, receiver.loss):
		return 0, 0
	case rand.Float64() < max(sender.duplication, receiver.duplication):
		return 2, max(sender.delay, receiver.delay)
	default:
		return 1, max(sender.delay, receiver.delay)
	}
}

// writePacket ignores a failed write and a full queue: both are losses during a fault.
func (n *Network) writePacket(data []byte, delay time.Duration) {
	if delay == 0 {
		_, _ = n.device.Write(data)
		return
	}
	queue := n.delayQueues[delay]
	if queue == nil {
		queue = make(chan delayedPacket, queueLength)
		n.delayQueues[delay] = queue
		go func() {
			for packet := range queue {
				time.Sleep(time.Until(packet.releaseTime))
				_, _ = n.device.Write(packet.data)
			}
		}()
	}
	select {
	case queue <- delayedPacket{time.Now().Add(delay), slices.Clone(data)}:
	default:
	}
}
