package device

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/geneve"
)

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
	if d.AddressesHash == 0 && d.IsConfigured { // Nor did it record the default routes. A failure only leaves that so.
		_ = d.runOnGuestInterface(func(link netlink.Link) error {
			d.UnroutedFamilies = findUnroutedFamilies(link)
			return nil
		})
	}
	if former != nil {
		d.MACHash = cmp.Or(d.MACHash, computeHash(former.MAC[:]))
		d.AddressesHash = cmp.Or(d.AddressesHash, hashAddresses(former))
	}
	err = errors.Join(err, d.applyChange(&d.MACHash, computeHash(port.MAC[:]), func(link netlink.Link) error {
		return configureLink(link, port, replaceMAC)
	}))
	if d.IsConfigured {
		err = errors.Join(err, d.applyChange(&d.AddressesHash, hashAddresses(port), func(link netlink.Link) error {
			err := replaceAssignments(link, former, listAssignments(port))
			d.UnroutedFamilies = findUnroutedFamilies(link)
			return err
		}), d.restoreAfterLinkDown(port, carrierUpCount))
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

// restoreAfterLinkDown adds the IPv6 addresses and the routes that the kernel deleted if the guest has set its
// interface down and up. A guest that has bridged the interface or deleted an IPv4 address configures it itself.
func (d *Device) restoreAfterLinkDown(port *core.Port, carrierUpCount uint32) (err error) {
	if d.CarrierUpCount != 0 && d.CarrierUpCount != carrierUpCount {
		err = d.runOnGuestInterface(func(link netlink.Link) error {
			addresses, err := listAddresses(link)
			assignments := listAssignments(port)
			isDeleted := func(a assignment) bool { return a.prefix.Addr().Is4() && findAddress(addresses, a.prefix) == nil }
			if err != nil || link.Attrs().MasterIndex != 0 || slices.ContainsFunc(assignments, isDeleted) {
				return err
			}
			if links, _ := netlink.LinkList(); !slices.ContainsFunc(links, func(other netlink.Link) bool {
				return other.Attrs().Index != link.Attrs().Index && other.Attrs().EncapType == "ether"
			}) {
				d.UnroutedFamilies = 0 // The other interface is gone.
			}
			for index, restored := range assignments {
				if d.UnroutedFamilies&familyBits[nl.GetIPFamily(restored.router.AsSlice())] != 0 {
					assignments[index].router = netip.Addr{}
				}
			}
			return replaceAssignments(link, nil, assignments)
		})
	}
	if err == nil {
		d.CarrierUpCount = carrierUpCount
	}
	return err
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
