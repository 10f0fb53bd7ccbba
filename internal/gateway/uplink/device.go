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
	// The routes in ExportTable have staleMetric while the gateway may lack new addresses, and otherwise currentMetric. Neither is 0,
	// which would match any metric in a deletion.
	currentMetric, staleMetric = 1024, 2048
	// transmitQueueLength is the number of packets that wait for one worker.
	transmitQueueLength = 4096
)

// route leads to the device.
type route struct {
	table, metric int
	prefix        netip.Prefix
}

// Config is the state that the gateway requires of the device.
type Config struct {
	MTU int
	// Forwarded has the prefixes that lead to the device, and Announced those of them in ExportTable.
	Forwarded, Announced []netip.Prefix
	// IsStale selects staleMetric.
	IsStale bool
}

func (c *Config) listRoutes() (routes []route) {
	for _, prefix := range c.Forwarded {
		routes = append(routes, route{table: unix.RT_TABLE_MAIN, prefix: prefix})
	}
	exported := route{table: ExportTable, metric: currentMetric}
	if c.IsStale {
		exported.metric = staleMetric
	}
	for _, exported.prefix = range c.Announced {
		routes = append(routes, exported)
	}
	return routes
}

// Device is the TUN device. Its methods are not safe for concurrent use.
type Device struct {
	Queues []*Queue
	handle *netlink.Handle
	link   netlink.Link
	mtu    int
	// routes has the routes to the device. After a failure, the kernel may lack some.
	routes []route
	// isComplete is true if the last Configure has succeeded.
	isComplete bool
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
	d := &Device{}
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
	d.removeLeftoverRules()
	return errors.Join(d.addFixedRules(), d.handle.LinkSetTxQLen(d.link, transmitQueueLength), d.handle.LinkSetUp(d.link))
}

// Invalidate makes the next Configure restore whatever is missing. The kernel deletes the routes of a device that goes down,
// and a network manager may delete the routes and rules that it does not know.
func (d *Device) Invalidate() { d.isComplete = false }

// Configure makes system calls only after a change of config, a failure or Invalidate. After a failure, nothing is announced.
func (d *Device) Configure(config Config) error {
	routes := config.listRoutes()
	if d.isComplete && config.MTU == d.mtu && slices.Equal(routes, d.routes) {
		return nil
	}
	err := errors.Join(d.handle.LinkSetMTU(d.link, config.MTU), d.handle.LinkSetUp(d.link))
	if err != nil {
		err = fmt.Errorf("bring %s up with the MTU %d: %w", DeviceName, config.MTU, err)
	} else if err = errors.Join(d.addFixedRules(), d.filterSources(config.Forwarded)); err == nil {
		err = d.replaceRoutes(routes)
	}
	if d.mtu, d.isComplete = config.MTU, err == nil; err != nil {
		return errors.Join(err, d.deleteRoutes(func(added route) bool { return added.table == ExportTable }))
	}
	return nil
}

func (d *Device) convertRoute(r route) *netlink.Route {
	return &netlink.Route{LinkIndex: d.link.Attrs().Index, Dst: convertPrefix(r.prefix), Table: r.table, Priority: r.metric}
}

// replaceRoutes adds before it deletes, so that a change of the metric withdraws nothing. It does not rewrite an earlier route.
func (d *Device) replaceRoutes(routes []route) error {
	for _, added := range routes {
		addRoute := d.handle.RouteAdd
		if !slices.Contains(d.routes, added) {
			addRoute, d.routes = d.handle.RouteReplace, append(d.routes, added)
		}
		if err := addRoute(d.convertRoute(added)); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add route %s to table %d: %w", added.prefix, added.table, err)
		}
	}
	if err := d.deleteRoutes(func(added route) bool { return !slices.Contains(routes, added) }); err != nil {
		return err
	}
	d.routes = routes
	return nil
}

func (d *Device) deleteRoutes(isSelected func(route) bool) (failure error) {
	d.routes = slices.DeleteFunc(d.routes, func(added route) bool {
		if !isSelected(added) {
			return false
		}
		err := d.handle.RouteDel(d.convertRoute(added))
		if err != nil && !errors.Is(err, unix.ESRCH) {
			failure = fmt.Errorf("delete route %s from table %d: %w", added.prefix, added.table, err)
			return false
		}
		return true
	})
	return failure
}

// HasLostCarrier reports whether no outside interface has a carrier. That includes a namespace without any.
func (d *Device) HasLostCarrier() (bool, error) {
	links, err := d.handle.LinkList()
	links = slices.DeleteFunc(links, func(link netlink.Link) bool {
		return link.Attrs().Name == DeviceName || link.Attrs().Flags&net.FlagLoopback != 0
	})
	hasCarrier := slices.ContainsFunc(links, func(link netlink.Link) bool { return link.Attrs().RawFlags&unix.IFF_LOWER_UP != 0 })
	return err == nil && !hasCarrier, err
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
