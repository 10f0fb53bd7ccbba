// Package uplink is a gateway's connection to the outside: a TUN device in a network namespace that holds only the outside
// interface and a routing daemon. Tenants' packets therefore never reach the namespace of the underlay.
package uplink

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// DeviceName is that of the TUN device. It and its routes disappear with the process, however that ends.
	DeviceName = "fathom0"
	// ExportTable is the routing table that the routing daemon announces.
	ExportTable = 200
	// transmitQueueLength is the number of packets that wait for one worker.
	transmitQueueLength = 4096
)

// Device is the TUN device. Its methods are not safe for concurrent use.
type Device struct {
	Queues []*Queue
	handle *netlink.Handle
	link   netlink.Link
	mtu    int
	// routesByTable has the prefixes that lead to the device.
	routesByTable map[int][]netip.Prefix
	// filteredSources has the prefixes that only packets from the device may have as their source.
	filteredSources []netip.Prefix
}

// Open creates the device with queueCount queues in the named namespace, and makes that namespace forward.
func Open(namespaceName string, queueCount int) (_ *Device, err error) {
	namespace, err := netns.GetFromName(namespaceName)
	if err != nil {
		return nil, fmt.Errorf("open network namespace %q: %w", namespaceName, err)
	}
	defer namespace.Close()
	d := &Device{routesByTable: map[int][]netip.Prefix{}}
	if err = runInNamespace(namespace, func() error { return d.create(queueCount) }); err != nil {
		return nil, errors.Join(fmt.Errorf("network namespace %q: %w", namespaceName, err), d.Close())
	}
	return d, nil
}

// runInNamespace calls run on a thread that is in namespace, and ends afterwards.
func runInNamespace(namespace netns.NsHandle, run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		own, err := netns.Get()
		if err == nil {
			defer own.Close()
			if own.Equal(namespace) {
				err = errors.New("is the gateway's own, so tenants could reach the underlay: expected a separate one")
			} else if err = netns.Set(namespace); err == nil {
				// The runtime cannot end the main thread, which must therefore not stay in the namespace.
				err = errors.Join(run(), netns.Set(own))
			}
		}
		result <- err
	}()
	return <-result
}

func (d *Device) create(queueCount int) (err error) {
	for index := range queueCount {
		queue, err := openQueue(index == 0)
		if err != nil {
			return fmt.Errorf("create device %s, which another gateway may have: %w", DeviceName, err)
		}
		d.Queues = append(d.Queues, queue)
	}
	if d.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	if d.link, err = d.handle.LinkByName(DeviceName); err != nil {
		return err
	}
	for _, setting := range [][2]string{
		{"ipv4/ip_forward", "1"}, {"ipv6/conf/all/forwarding", "1"},
		// A packet between two public addresses leaves on the device on which it has arrived.
		{"ipv4/conf/all/send_redirects", "0"}, {"ipv4/conf/" + DeviceName + "/send_redirects", "0"},
		// Without a link-local address, IPv6 sends no redirect either.
		{"ipv6/conf/" + DeviceName + "/addr_gen_mode", "1"},
	} {
		if err := os.WriteFile("/proc/sys/net/"+setting[0], []byte(setting[1]), 0); err != nil {
			return err
		}
	}
	return errors.Join(
		d.hideLocalAddresses(unix.AF_INET), d.hideLocalAddresses(unix.AF_INET6),
		d.resetSourceFilter(unix.AF_INET), d.resetSourceFilter(unix.AF_INET6),
		d.handle.LinkSetTxQLen(d.link, transmitQueueLength), d.handle.LinkSetUp(d.link),
	)
}

// Configure sets the MTU, routes the prefixes of forwarded to the device, and puts those of announced into ExportTable.
// It makes system calls only for what has changed, or has failed before.
func (d *Device) Configure(mtu int, forwarded, announced []netip.Prefix) error {
	if mtu != d.mtu {
		if err := d.handle.LinkSetMTU(d.link, mtu); err != nil {
			return fmt.Errorf("set the MTU of %s to %d: %w", DeviceName, mtu, err)
		}
		d.mtu = mtu
	}
	if err := d.filterSources(forwarded); err != nil {
		return errors.Join(err, d.replaceRoutes(ExportTable, nil))
	}
	if err := d.replaceRoutes(unix.RT_TABLE_MAIN, forwarded); err != nil {
		return errors.Join(err, d.replaceRoutes(ExportTable, nil))
	}
	return d.replaceRoutes(ExportTable, announced)
}

func (d *Device) replaceRoutes(table int, prefixes []netip.Prefix) error {
	current := d.routesByTable[table]
	if slices.Equal(current, prefixes) {
		return nil
	}
	makeRoute := func(prefix netip.Prefix) *netlink.Route {
		return &netlink.Route{LinkIndex: d.link.Attrs().Index, Dst: convertPrefix(prefix), Table: table}
	}
	for _, prefix := range current {
		if slices.Contains(prefixes, prefix) {
			continue
		}
		if err := d.handle.RouteDel(makeRoute(prefix)); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("delete route %s from table %d: %w", prefix, table, err)
		}
	}
	// After a failure the table may have any of them.
	d.routesByTable[table] = slices.Concat(prefixes, []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 32)})
	for _, prefix := range prefixes {
		if err := d.handle.RouteReplace(makeRoute(prefix)); err != nil {
			return fmt.Errorf("add route %s to table %d: %w", prefix, table, err)
		}
	}
	d.routesByTable[table] = prefixes
	return nil
}

// HasLostCarrier reports whether the namespace has outside interfaces, and all of them are down.
func (d *Device) HasLostCarrier() (bool, error) {
	links, err := d.handle.LinkList()
	links = slices.DeleteFunc(links, func(link netlink.Link) bool {
		return link.Attrs().Name == DeviceName || link.Attrs().Flags&net.FlagLoopback != 0
	})
	hasCarrier := slices.ContainsFunc(links, func(link netlink.Link) bool { return link.Attrs().RawFlags&unix.IFF_LOWER_UP != 0 })
	return err == nil && len(links) > 0 && !hasCarrier, err
}

// defaultRouteDestinations are unallocated addresses of IPv4 and IPv6, so only a default route matches them.
var defaultRouteDestinations = [2]net.IP{net.ParseIP("240.0.0.1"), net.ParseIP("4000::1")}

// FindMissingDefaultRoutes reports, for IPv4 and IPv6, whether the namespace has no default route. The routing daemon
// removes a learned one with its session, which is the only sign of an outside path that has failed with a carrier.
func (d *Device) FindMissingDefaultRoutes() (isMissing [2]bool) {
	for family, destination := range defaultRouteDestinations {
		_, err := d.handle.RouteGet(destination)
		isMissing[family] = err != nil
	}
	return isMissing
}

// ReadOverflowCount returns the number of packets that the kernel has dropped because a queue was full. It may be called
// from any goroutine.
func (d *Device) ReadOverflowCount() (uint64, error) {
	link, err := d.handle.LinkByIndex(d.link.Attrs().Index)
	if err != nil {
		return 0, err
	}
	return link.Attrs().Statistics.TxDropped, nil
}

// Close removes the device.
func (d *Device) Close() (err error) {
	for _, queue := range d.Queues {
		err = errors.Join(err, unix.Close(queue.descriptor))
	}
	if d.handle != nil {
		d.handle.Close()
	}
	return err
}
