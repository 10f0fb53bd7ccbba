// Package outsiderouter is the router between the uplinks of a local cluster and the simulated outside.
//
// Each uplink's network namespace has one TUN device as its only interface and default route, so no packet can leave the
// machine. The router takes the place of a routing daemon by polling the table that such a daemon would announce.
package outsiderouter

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/uplink"
)

const (
	deviceName   = "outside0"
	queueLength  = 30_000
	pollInterval = 20 * time.Millisecond
	maxPacket    = 1 << 16
)

// Router implements simhost.OutsideRouter with equal-cost multipath routing.
type Router struct{ links []*link }

// link is the router's connection to one uplink.
type link struct {
	device    *os.File
	handle    *netlink.Handle
	announced atomic.Pointer[[]netip.Prefix]
}

// FormatNamespaceName returns the namespace of the uplink with the given number.
func FormatNamespaceName(number int) string { return fmt.Sprint("uplink-", number) }

// Create makes the namespaces of the uplinks 1 to uplinkCount. The process must have a private mount namespace, as after
// faults.NewNetwork, because Create replaces its /run.
func Create(uplinkCount int) (*Router, error) {
	if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		return nil, fmt.Errorf("mount a private /run: %w", err)
	}
	router := &Router{}
	for number := 1; number <= uplinkCount; number++ {
		created := &link{}
		created.announced.Store(new([]netip.Prefix))
		if err := runInNewNamespace(FormatNamespaceName(number), created.createDevice); err != nil {
			router.Close()
			return nil, fmt.Errorf("network namespace %s: %w", FormatNamespaceName(number), err)
		}
		router.links = append(router.links, created)
	}
	return router, nil
}

func runInNewNamespace(name string, run func() error) error {
	runtime.LockOSThread()
	own, err := netns.Get()
	if err != nil {
		return err
	}
	defer own.Close()
	namespace, err := netns.NewNamed(name)
	if err == nil {
		err = errors.Join(run(), namespace.Close())
	}
	if restoreErr := netns.Set(own); restoreErr != nil {
		return restoreErr // The thread stays locked.
	}
	runtime.UnlockOSThread()
	return err
}

func (l *link) createDevice() (err error) {
	// A filter of reverse paths would hide the packets with forged sources from the gateway.
	for _, name := range []string{"all", "default"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("0"), 0); err != nil {
			return err
		}
	}
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: deviceName}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI,
		Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return fmt.Errorf("create the TUN device %s: %w", deviceName, err)
	}
	l.device = device.Fds[0]
	l.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	err = errors.Join(err, netlink.LinkSetTxQLen(device, queueLength), netlink.LinkSetUp(device))
	for _, address := range []net.IP{net.IPv4zero.To4(), net.IPv6zero} {
		destination := &net.IPNet{IP: address, Mask: net.CIDRMask(0, 8*len(address))}
		err = errors.Join(err, netlink.RouteAdd(&netlink.Route{LinkIndex: device.Index, Dst: destination}))
	}
	return err
}

// Run follows the announcements, and passes each packet that leaves an uplink to receive, until ctx ends.
func (r *Router) Run(ctx context.Context, receive func(uplink uint32, data []byte)) {
	var tasks sync.WaitGroup
	for index, current := range r.links {
		tasks.Go(func() {
			buffer := make([]byte, maxPacket)
			for length, err := current.device.Read(buffer); err == nil; length, err = current.device.Read(buffer) {
				receive(uint32(index+1), buffer[:length])
			}
		})
		tasks.Go(func() {
			for notify.Sleep(ctx, pollInterval) == nil {
				current.readAnnouncements()
			}
			_ = current.device.SetReadDeadline(time.Now()) // It fails only for a closed device.
		})
	}
	tasks.Wait()
}

// readAnnouncements keeps the previous routes if a concurrent change interrupts the listing.
func (l *link) readAnnouncements() {
	routes, err := l.handle.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: uplink.ExportTable}, netlink.RT_FILTER_TABLE)
	if err != nil {
		return
	}
	var prefixes []netip.Prefix
	for _, route := range routes {
		if prefix, err := netip.ParsePrefix(route.Dst.String()); err == nil {
			prefixes = append(prefixes, prefix)
		}
	}
	l.announced.Store(&prefixes)
}

func (l *link) hasRoute(destination netip.Addr) bool {
	return slices.ContainsFunc(*l.announced.Load(), func(prefix netip.Prefix) bool { return prefix.Contains(destination) })
}

// CountPaths returns the number of uplinks that announce destination.
func (r *Router) CountPaths(destination netip.Addr) (pathCount int) {
	for _, current := range r.links {
		if current.hasRoute(destination) {
			pathCount++
		}
	}
	return pathCount
}

// SelectUplink implements simhost.OutsideRouter.
func (r *Router) SelectUplink(destination netip.Addr, flowHash uint64) uint32 {
	for offset := range uint64(len(r.links)) {
		if index := (flowHash + offset) % uint64(len(r.links)); r.links[index].hasRoute(destination) {
			return uint32(index + 1)
		}
	}
	return 0
}

// Send implements simhost.OutsideRouter. It drops a packet for uplink 0.
func (r *Router) Send(uplink uint32, data []byte) {
	if uplink != 0 {
		_, _ = r.links[uplink-1].device.Write(data) // The checker reports the loss.
	}
}

// Close removes the devices. The namespaces end with the process.
func (r *Router) Close() {
	for _, current := range r.links {
		_ = current.device.Close() // Nothing is buffered.
		current.handle.Close()
	}
}
