package device

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// isolation keeps a guest's frames from the host's own network stack. Packet sockets receive a frame before the
// device's ingress hooks run, so a hook that drops every frame leaves it to the agent alone. The hook belongs to the
// device, and therefore stays while no agent runs.
//
// The hook is a tcx program, which runs before all tc filters and is independent of the device's qdiscs. Where the
// kernel or the agent's capabilities rule that out, there are two hooks, a tc filter and an nftables chain. Other tools
// routinely delete a qdisc or flush the ruleset, and each hook covers the loss of the other. journal/decisions/host-isolation.md
// has the alternatives.
type isolation struct {
	// mutex keeps a periodic check from isolating an adopted device again after its release.
	mutex      sync.Mutex
	isReleased bool
	// programID is the drop program that the last check found first on the device, or 0.
	programID ebpf.ProgramID
}

// Isolate installs the hook that drops the guest's frames, unless it is the first that runs for them. It reports
// whether it had to. Other programs can remove or precede the hook, so the caller repeats this periodically. It is
// safe for concurrent use.
func (d *Device) Isolate() (wasMissing bool, err error) {
	d.isolation.mutex.Lock()
	defer d.isolation.mutex.Unlock()
	switch index := d.link.Attrs().Index; {
	case d.isolation.isReleased:
	case canAttachPrograms():
		wasMissing, err = d.isolation.ensureDropProgram(index)
	default:
		wasMissing, err = ensureFilterAndChain(d.link)
	}
	if err != nil && !errors.Is(err, unix.ENODEV) {
		return wasMissing, fmt.Errorf("isolate device %q from the host: %w", d.Name(), err)
	}
	return wasMissing && err == nil, nil
}

func ensureFilterAndChain(link netlink.Link) (wasMissing bool, err error) {
	wasMissing, err = ensureDropFilter(link.Attrs().Index)
	if err != nil {
		return wasMissing, err
	}
	wasChainMissing, err := ensureDropChain(link)
	return wasMissing || wasChainMissing, err
}

// ensureDropProgram also takes over a device that has the drop filter. The program is in effect before the filter is
// removed, so no frame passes in between.
func (i *isolation) ensureDropProgram(linkIndex int) (wasMissing bool, err error) {
	attachedIDs, err := listIngressPrograms(linkIndex)
	if err != nil || len(attachedIDs) > 0 && attachedIDs[0] == i.programID {
		return false, err
	}
	if len(attachedIDs) > 0 && isDropProgram(attachedIDs[0]) {
		i.programID, attachedIDs = attachedIDs[0], attachedIDs[1:]
	} else if i.programID, err = prependDropProgram(linkIndex); err != nil {
		return true, err
	} else {
		wasMissing = true
	}
	hadFilter, err := removeDropFilter(linkIndex)
	return wasMissing && !hadFilter, errors.Join(err, detachDropPrograms(linkIndex, attachedIDs))
}

// releaseIsolation returns an adopted device to the host. The device must be down.
func (d *Device) releaseIsolation() error {
	d.isolation.mutex.Lock()
	defer d.isolation.mutex.Unlock()
	d.isolation.isReleased = true
	index := d.link.Attrs().Index
	if _, err := removeDropFilter(index); err != nil || !canAttachPrograms() {
		return err
	}
	attachedIDs, err := listIngressPrograms(index)
	return errors.Join(err, detachDropPrograms(index, attachedIDs))
}

// disableAddressGeneration leaves link without a link-local address, so that the host sends nothing on it. link must
// be down.
func disableAddressGeneration(link netlink.Link) error {
	err := netlink.LinkSetIP6AddrGenMode(link, nl.IN6_ADDR_GEN_MODE_NONE)
	if err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("disable IPv6 address generation: %w", err)
	}
	return nil
}
