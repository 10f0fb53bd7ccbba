package device

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/vishvananda/netlink"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/geneve"
)

// assignment is an address of a guest's interface, with the next hop of its default route.
type assignment struct {
	prefix netip.Prefix
	router netip.Addr
}

// listAssignments accepts a nil port.
func listAssignments(port *core.Port) (assignments []assignment) {
	if port == nil {
		return nil
	}
	for index, address := range port.Addresses {
		prefix := netip.PrefixFrom(address, port.Subnets[index].Bits())
		assignments = append(assignments, assignment{prefix, guest.GetDefaultRouter(port, index)})
	}
	return assignments
}

// unappliedHash differs from every result of computeHash.
const unappliedHash = 2

func computeHash(value any) uint32 { return uint32(xxhash.Sum64String(fmt.Sprint(value))) | 1 }

func hashAddresses(port *core.Port) uint32 { return computeHash([]any{port.Addresses, port.Subnets}) }

// MACReplacer runs change, which replaces the MAC of a guest's interface.
type MACReplacer func(oldMAC, newMAC guest.MAC, change func() error) error

// Configure gives the device the MTU of port. The guest's interface gets what has changed since the device's record:
// the MAC and MTU and, if IsConfigured is set, the addresses with missing default routes. former, which may be nil,
// is an earlier port that the agent may have applied without a record.
//
// The guest controls the size of its tables, and so the duration of the call.
func (d *Device) Configure(port, former *core.Port, replaceMAC MACReplacer) error {
	hostLink, err := netlink.LinkByIndex(d.link.Attrs().Index)
	if err == nil && hostLink.Attrs().MTU < port.MTU {
		err = netlink.LinkSetMTU(hostLink, port.MTU)
	}
	if err != nil {
		return fmt.Errorf("set the MTU of device %q to %d: %w", d.Name(), port.MTU, err)
	}
	if d.TAP != "" {
		return nil
	}
	if former != nil {
		d.MACHash = cmp.Or(d.MACHash, computeHash(former.MAC[:]))
		d.AddressesHash = cmp.Or(d.AddressesHash, hashAddresses(former))
	}
	err = d.applyChange(&d.MACHash, computeHash(port.MAC[:]), func(link netlink.Link) error {
		return configureLink(link, port, replaceMAC)
	})
	if d.IsConfigured {
		err = errors.Join(err, d.applyChange(&d.AddressesHash, hashAddresses(port), func(link netlink.Link) error {
			return replaceAssignments(link, listAssignments(former), listAssignments(port))
		}))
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

func configureLink(link netlink.Link, port *core.Port, replaceMAC MACReplacer) (err error) {
	// An interface that was created before its port was bound has the lowest tenant MTU. Any other is the guest's choice.
	if link.Attrs().MTU == geneve.TenantMTU {
		err = netlink.LinkSetMTU(link, port.MTU)
	}
	if oldMAC := guest.MAC(link.Attrs().HardwareAddr); oldMAC != port.MAC {
		err = errors.Join(err, replaceMAC(oldMAC, port.MAC, func() error { return netlink.LinkSetHardwareAddr(link, port.MAC[:]) }))
	}
	return err
}

// replaceAssignments gives link the addresses of assignments, and deletes the others that are marked as the agent's
// or are in formerAssignments. It adds before it deletes, because the kernel deletes an interface's routes with its
// last address. An address that fails does not keep the others from being replaced.
func replaceAssignments(link netlink.Link, formerAssignments, assignments []assignment) error {
	demoteAdvertisedRoute(link)
	errs := []error{enableAddressPromotion(link)}
	for _, added := range assignments {
		if err := addAddress(link, added.prefix); err != nil {
			errs = append(errs, fmt.Errorf("address %s: %w", added.prefix.Addr(), err))
		}
	}
	isMarked, err := listAddresses(link)
	if err != nil {
		return fmt.Errorf("list addresses: %w", err)
	}
	var staleAssignments []assignment
	resizedPrefixes := map[netip.Prefix]netip.Prefix{}
	for prefix := range isMarked {
		hasAddress := func(a assignment) bool { return a.prefix.Addr() == prefix.Addr() }
		switch index := slices.IndexFunc(assignments, hasAddress); {
		case index >= 0 && assignments[index].prefix == prefix:
		case index >= 0 && prefix.Addr().Is6():
			resizedPrefixes[prefix] = assignments[index].prefix
		case isMarked[prefix] || slices.ContainsFunc(formerAssignments, func(a assignment) bool {
			return a.prefix == prefix || hasAddress(a) && prefix.Addr().Is6()
		}):
			staleAssignments = append(staleAssignments, deriveAssignment(prefix))
		}
	}
	errs = append(errs, changePrefixLengths(link, resizedPrefixes),
		replaceDefaultRoute(link, netlink.FAMILY_V4, staleAssignments, assignments),
		replaceDefaultRoute(link, netlink.FAMILY_V6, staleAssignments, assignments))
	for _, stale := range staleAssignments {
		errs = append(errs, deleteAddress(link, stale.prefix))
	}
	return errors.Join(errs...)
}

// deriveAssignment returns the assignment of an address whose port is no longer known.
func deriveAssignment(prefix netip.Prefix) assignment {
	if prefix.Addr().Is6() {
		return assignment{prefix, guest.LinkLocalRouter}
	}
	return assignment{prefix, prefix.Masked().Addr().Next()}
}
