// Package xdp receives and sends the UDP datagrams of one IPv4 address through AF_XDP, which bypasses
// the kernel's IP and UDP layers (journal/decisions/af-xdp.md). It works beside a UDP socket on that address:
// the socket receives what the XDP program passes, and sends to destinations whose next hop is unknown.
package xdp

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	queueReleaseTimeout = 3 * time.Second
	queueRetryInterval  = 20 * time.Millisecond
)

// Device is a network interface with one Socket for each of its queues.
type Device struct {
	Sockets []*Socket

	address  netip.AddrPort
	netlink  *netlink.Handle
	link     *netlink.LinkAttrs
	nextHops atomic.Pointer[nextHopTable]
	// resources are closed in reverse order.
	resources []io.Closer
}

// Open redirects the datagrams for address that arrive on an Ethernet interface to new Sockets.
// It needs CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_IPC_LOCK. The redirection ends with the process.
func Open(interfaceName string, address netip.AddrPort) (*Device, error) {
	if !address.Addr().Is4() {
		return nil, fmt.Errorf("AF_XDP on %q for %s: expected an IPv4 address", interfaceName, address)
	}
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	device := &Device{address: address, netlink: handle}
	if err := device.open(interfaceName); err != nil {
		return nil, errors.Join(fmt.Errorf("AF_XDP on %q: %w", interfaceName, err), device.Close())
	}
	return device, nil
}

func (d *Device) open(interfaceName string) error {
	link, err := d.netlink.LinkByName(interfaceName)
	if err != nil {
		return err
	}
	d.link = link.Attrs()
	if d.link.EncapType != "ether" {
		return fmt.Errorf("link type is %s, expected ether", d.link.EncapType)
	}
	transmitQueueCount, err := countTransmitQueues(d.link)
	if err != nil {
		return fmt.Errorf("count transmit queues: %w", err)
	}
	for queue := range d.link.NumRxQueues {
		socket, err := d.openSocket(queue, queue < transmitQueueCount)
		if queue > 0 && errors.Is(err, unix.EINVAL) { // NumRxQueues includes the queues that are not configured.
			break
		}
		if err != nil {
			return fmt.Errorf("queue %d: %w", queue, err)
		}
		d.Sockets = append(d.Sockets, socket)
		d.resources = append(d.resources, socket)
	}
	if err := d.RefreshNextHops(); err != nil {
		return err
	}
	return d.attachProgram()
}

// openSocket retries while queue is busy. The kernel releases the queue of a closed socket asynchronously, without a notification.
func (d *Device) openSocket(queue int, hasTransmitQueue bool) (*Socket, error) {
	for deadline := time.Now().Add(queueReleaseTimeout); ; time.Sleep(queueRetryInterval) {
		socket := &Socket{device: d, hasTransmitQueue: hasTransmitQueue}
		err := socket.open(queue)
		if err == nil {
			return socket, nil
		}
		if err = errors.Join(err, socket.Close()); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return nil, err
		}
	}
}

func countTransmitQueues(link *netlink.LinkAttrs) (int, error) {
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return 0, err
	}
	defer tool.Close()
	channels, err := tool.GetChannels(link.Name)
	if errors.Is(err, unix.EOPNOTSUPP) { // The driver's queues cannot be configured.
		return link.NumTxQueues, nil
	}
	return int(channels.TxCount + channels.CombinedCount), err
}

// Close ends the redirection. No Socket may be in use.
func (d *Device) Close() (err error) {
	for _, resource := range slices.Backward(d.resources) {
		err = errors.Join(err, resource.Close())
	}
	d.netlink.Close()
	return err
}
