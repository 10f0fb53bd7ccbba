package device

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// The interval between failed searches for a namespace doubles within these bounds, because each reads all processes.
const (
	minSearchInterval = time.Second
	maxSearchInterval = time.Minute
)

var errNoPeer = fmt.Errorf("the namespace is %w: it does not hold the peer of the port's device", ErrUnusable)

// getPeerLocation returns the ID of the namespace that holds the guest's interface, and the index of that interface.
func (d *Device) getPeerLocation() (namespaceID, linkIndex int, err error) {
	hostLink, err := netlink.LinkByIndex(d.link.Attrs().Index)
	switch {
	case errors.As(err, new(netlink.LinkNotFoundError)) || err == nil && hostLink.Attrs().NetNsID < 0:
		return 0, 0, errNoPeer // The namespace is being deleted.
	case err != nil:
		return 0, 0, err
	}
	return hostLink.Attrs().NetNsID, hostLink.Attrs().ParentIndex, nil
}

// openNamespaceWithID refuses a path that names another namespace than it did, such as that of a reused process ID.
func openNamespaceWithID(path string, expectedID int) (netns.NsHandle, error) {
	namespace, err := openNamespace(path)
	if err != nil {
		return namespace, err
	}
	id, err := netlink.GetNetNsIdByFd(int(namespace))
	if err == nil && id != expectedID {
		err = errNoPeer
	}
	if err != nil {
		namespace.Close()
	}
	return namespace, err
}

// findNamespace opens the namespace with id. It can outlive its recorded path, such as that of a process.
func (d *Device) findNamespace(id int) (netns.NsHandle, error) {
	namespace, err := openNamespaceWithID(d.Namespace, id)
	if err == nil || time.Since(d.searchedAt) < d.searchInterval {
		return namespace, err
	}
	for _, pattern := range []string{"/run/netns/*", "/proc/[0-9]*/ns/net"} {
		paths, _ := filepath.Glob(pattern) // The pattern is valid.
		for _, path := range paths {
			if found, err := openNamespaceWithID(path, id); err == nil {
				d.searchInterval = 0
				return found, nil
			}
		}
	}
	d.searchedAt = time.Now()
	d.searchInterval = min(max(2*d.searchInterval, minSearchInterval), maxSearchInterval)
	return netns.None(), err
}

// IsNamespaceReplaced reports whether the path of the device's namespace now names one that lacks the guest's interface.
func (d *Device) IsNamespaceReplaced() bool {
	if d.TAP != "" {
		return false
	}
	id, _, err := d.getPeerLocation()
	if err == nil {
		var namespace netns.NsHandle
		if namespace, err = openNamespaceWithID(d.Namespace, id); err == nil {
			namespace.Close()
		}
	}
	return errors.Is(err, errNoPeer)
}

// runOnGuestInterface calls action on a thread in the guest's namespace. It finds the interface by its index,
// because the guest may rename it.
func (d *Device) runOnGuestInterface(action func(netlink.Link) error) error {
	namespaceID, linkIndex, err := d.getPeerLocation()
	var namespace netns.NsHandle
	if err == nil {
		namespace, err = d.findNamespace(namespaceID)
	}
	if err == nil {
		defer namespace.Close()
		err = runInNamespace(namespace, func() error {
			link, err := netlink.LinkByIndex(linkIndex)
			if err != nil {
				return err
			}
			return action(link)
		})
	}
	if err != nil {
		return fmt.Errorf("configure interface %q in netns %q: %w", d.Interface, d.Namespace, err)
	}
	return nil
}

// runInNamespace calls action on a thread that enters namespace and then ends.
func runInNamespace(namespace netns.NsHandle, action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread stays locked, so that it ends with the goroutine.
		if unix.Gettid() == unix.Getpid() {
			// The main thread never ends. While this goroutine holds it, the next one gets another.
			defer runtime.UnlockOSThread()
			result <- runInNamespace(namespace, action)
		} else if err := netns.Set(namespace); err != nil {
			result <- err
		} else {
			result <- action()
		}
	}()
	return <-result
}
