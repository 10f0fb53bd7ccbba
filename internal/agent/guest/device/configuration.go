package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/vishvananda/netlink"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/geneve"
)

// unappliedHash differs from every result of computeHash.
const unappliedHash = 2

func computeHash(value any) uint32 { return uint32(xxhash.Sum64String(fmt.Sprint(value))) | 1 }

func hashAddresses(port *core.Port) uint32 { return computeHash([]any{port.Addresses, port.Subnets}) }

// HasOtherPort reports whether the agent has given the guest's interface a MAC or an address that port would replace.
func (d *Device) HasOtherPort(port *core.Port) (hasOther bool) {
	isOther := func(appliedHash, hash uint32) bool {
		return appliedHash != hash && appliedHash != 0 && appliedHash != unappliedHash
	}
	isOtherMAC, isOtherAddress := isOther(d.MACHash, computeHash(port.MAC[:])), isOther(d.AddressesHash, hashAddresses(port))
	if isOtherMAC || !isOtherAddress {
		return isOtherMAC
	}
	// An earlier release changes addresses without the record.
	err := d.runOnGuestInterface(func(link netlink.Link) error {
		addresses, err := listAddresses(link)
		assignments := listAssignments(port)
		hasOther = slices.ContainsFunc(addresses, func(address interfaceAddress) bool {
			return address.isMarked && !slices.ContainsFunc(assignments, func(a assignment) bool { return address.matches(a.prefix) })
		}) || lacksIPv4Address(addresses, assignments)
		return err
	})
	return hasOther || err != nil
}

func lacksIPv4Address(addresses []interfaceAddress, assignments []assignment) bool {
	return slices.ContainsFunc(assignments, func(a assignment) bool { return a.prefix.Addr().Is4() && findAddress(addresses, a.prefix) == nil })
}

// MACReplacer runs change, which replaces the MAC of a guest's interface.
type MACReplacer func(oldMAC, newMAC guest.MAC, change func() error) error

// Configure gives the device the MTU of port. The guest's interface gets what has changed since the device's record:
// the MAC and MTU and, if IsConfigured is set, the addresses with missing default routes. former, which may be nil,
// is an earlier port that the agent may have applied without a record.
//
// The guest controls the size of its tables, and so the duration of the call.
func (d *Device) Configure(port, former *core.Port, replaceMAC MACReplacer) error {
	hostLink, carrierUpCount, err := readLink(d.link.Attrs().Index)
	if err == nil && hostLink.Attrs().MTU < port.MTU {
		err = netlink.LinkSetMTU(hostLink, port.MTU)
	}
	if err != nil {
		return fmt.Errorf("set the MTU of device %q to %d: %w", d.Name(), port.MTU, err)
	}
	if d.TAP != "" {
		return nil
	}
	if d.MACHash == 0 && port.MTU > geneve.TenantMTU { // An earlier release never raised the MTU.
		err = d.runOnGuestInterface(func(link netlink.Link) error { return raiseMTU(link, port.MTU) })
	}
	if former != nil {
		d.MACHash = cmp.Or(d.MACHash, computeHash(former.MAC[:]))
		d.AddressesHash = cmp.Or(d.AddressesHash, hashAddresses(former))
	}
	err = errors.Join(err, d.applyChange(&d.MACHash, computeHash(port.MAC[:]), func(link netlink.Link) error {
		return configureLink(link, port, replaceMAC)
	}))
	if d.IsConfigured {
		err = errors.Join(err, d.configureAddresses(port, former, carrierUpCount))
	}
	if alias := d.encodeAlias(); alias != hostLink.Attrs().Alias {
		err = errors.Join(err, netlink.LinkSetAlias(hostLink, alias))
	}
	return err
}

// applyChange runs change on the guest's interface unless appliedHash is expectedHash, and updates appliedHash.
func (d *Device) applyChange(appliedHash *uint32, expectedHash uint32, change func(netlink.Link) error) error {
	if *appliedHash == expectedHash {
		return nil
	}
	*appliedHash = unappliedHash
	if err := d.runOnGuestInterface(change); err != nil {
		return err
	}
	*appliedHash = expectedHash
	return nil
}

// configureAddresses applies the changed addresses of port, and restores what the kernel deleted if the guest has set its
// interface down and up.
func (d *Device) configureAddresses(port, former *core.Port, carrierUpCount uint32) error {
	d.CarrierUpCount = cmp.Or(d.CarrierUpCount, carrierUpCount)
	wasDown := d.CarrierUpCount != carrierUpCount
	_ = d.updateLayout() // The previous layout stays after an error.
	if !wasDown && d.AddressesHash == hashAddresses(port) {
		return nil
	}
	err := d.applyChange(&d.AddressesHash, hashAddresses(port), func(link netlink.Link) error {
		return d.applyPort(link, former, port, wasDown)
	})
	if wasDown {
		// A guest that has disabled IPv6 gets all that it can use in one attempt.
		restoreErr := d.runOnGuestInterface(func(link netlink.Link) error { return d.restoreAfterLinkDown(link, port) })
		if restoreErr != nil && !errors.Is(restoreErr, ErrUnusable) {
			return errors.Join(err, restoreErr)
		}
		d.CarrierUpCount = carrierUpCount
	}
	_ = d.updateLayout()
	return err
}

// restoreAfterLinkDown does nothing if the guest has bridged link or deleted an IPv4 address, and so configures it itself.
func (d *Device) restoreAfterLinkDown(link netlink.Link, port *core.Port) error {
	addresses, err := listAddresses(link)
	if err != nil || link.Attrs().MasterIndex != 0 || lacksIPv4Address(addresses, listAssignments(port)) {
		return err
	}
	return d.applyPort(link, nil, port, true)
}

// raiseMTU replaces the MTU of an interface that was created before its port was bound. Any other is the guest's choice.
func raiseMTU(link netlink.Link, mtu int) error {
	if link.Attrs().MTU != geneve.TenantMTU {
		return nil
	}
	return netlink.LinkSetMTU(link, mtu)
}

func configureLink(link netlink.Link, port *core.Port, replaceMAC MACReplacer) error {
	err := raiseMTU(link, port.MTU)
	if oldMAC := guest.MAC(link.Attrs().HardwareAddr); oldMAC != port.MAC {
		err = errors.Join(err, replaceMAC(oldMAC, port.MAC, func() error { return netlink.LinkSetHardwareAddr(link, port.MAC[:]) }))
	}
	return err
}
