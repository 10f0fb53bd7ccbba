package device

import (
	"cmp"
	"fmt"

	"github.com/vishvananda/netlink"
)

// createTAP creates a persistent TAP device or adopts an unused one, and leaves it down and empty.
func (d *Device) createTAP() error {
	err := checkName("tap", d.TAP)
	if err != nil {
		return err
	}
	if d.link, err = netlink.LinkByName(d.TAP); err == nil {
		d.IsAdopted = true
		if err := checkAdoptable(d.link); err != nil {
			return err
		}
		if err := netlink.LinkSetDown(d.link); err != nil {
			return err
		}
		return discardQueuedFrames(d.link)
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name = d.TAP
	d.link = &netlink.Tuntap{
		LinkAttrs: attributes,
		Mode:      netlink.TUNTAP_MODE_TAP,
		Flags:     netlink.TUNTAP_TUN_EXCL | netlink.TUNTAP_NO_PI,
	}
	if err := netlink.LinkAdd(d.link); err != nil {
		return fmt.Errorf("create tap %q: %w", d.TAP, err)
	}
	return nil
}

// discardQueuedFrames empties the queues from which a hypervisor reads. They outlast a link that is down, but the
// kernel resizes them to the device's transmit queue length. link must be down.
func discardQueuedFrames(link netlink.Link) error {
	// A length of 0 is left by a crash between the two changes, and would drop every frame.
	const defaultQueueLength = 1000
	current, err := netlink.LinkByIndex(link.Attrs().Index)
	if err == nil {
		err = netlink.LinkSetTxQLen(link, 0)
	}
	if err == nil {
		err = netlink.LinkSetTxQLen(link, cmp.Or(current.Attrs().TxQLen, defaultQueueLength))
	}
	if err != nil {
		return fmt.Errorf("tap %q is %w: empty its queues: %w", link.Attrs().Name, ErrUnusable, err)
	}
	return nil
}

// checkAdoptable refuses a device that something else on the host may depend on.
func checkAdoptable(link netlink.Link) error {
	name := link.Attrs().Name
	if tap, isTunTap := link.(*netlink.Tuntap); !isTunTap || tap.Mode != netlink.TUNTAP_MODE_TAP {
		return fmt.Errorf("tap %q is %w: the device exists and is not a TAP device", name, ErrInvalid)
	}
	if record := parseAlias(link); record.FormatVersion != 0 {
		return fmt.Errorf("tap %q is %w: it is attached to port %d", name, ErrInUse, record.PortID)
	}
	if link.Attrs().MasterIndex != 0 {
		return fmt.Errorf("tap %q is %w: it belongs to a bridge or another master device", name, ErrInUse)
	}
	addresses, err := repeatInterruptedDump(func() ([]netlink.Addr, error) {
		return netlink.AddrList(link, netlink.FAMILY_ALL)
	})
	for _, address := range addresses {
		if address.IP.To4() != nil || !address.IP.IsLinkLocalUnicast() {
			return fmt.Errorf("tap %q is %w: it has the host address %s", name, ErrInUse, address.IPNet)
		}
	}
	return err
}
