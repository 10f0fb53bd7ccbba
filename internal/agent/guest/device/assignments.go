package device

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
)

// UnknownPort stands for a port that the agent may have applied, and has no record of.
var UnknownPort = new(core.Port)

// assignment is an address of a guest's interface, with the next hop of its default route.
type assignment struct {
	prefix netip.Prefix
	router netip.Addr
	// omitsRoute is true if replaceAssignments must not give the namespace a default route that it lacks.
	omitsRoute bool
}

func (a assignment) getFamily() int { return nl.GetIPFamily(a.prefix.Addr().AsSlice()) }

// findRouter returns the router of the first of assignments in family, or the zero value.
func findRouter(assignments []assignment, family int) netip.Addr {
	for _, a := range assignments {
		if a.getFamily() == family {
			return a.router
		}
	}
	return netip.Addr{}
}

// listAssignments accepts a nil port.
func listAssignments(port *core.Port) (assignments []assignment) {
	if port == nil {
		return nil
	}
	for index, address := range port.Addresses {
		prefix := netip.PrefixFrom(address, port.Subnets[index].Bits())
		assignments = append(assignments, assignment{prefix: prefix, router: guest.GetDefaultRouter(port, index)})
	}
	return assignments
}

func findAssignment(assignments []assignment, address netip.Addr) int {
	return slices.IndexFunc(assignments, func(a assignment) bool { return a.prefix.Addr() == address })
}

// replaceAssignments gives link the addresses of assignments, and deletes the others that are marked as the agent's
// or belong to former, which may be nil. It adds before it deletes, because the kernel deletes an interface's routes with its
// last address. An address that fails does not keep the others from being replaced.
func replaceAssignments(link netlink.Link, former *core.Port, assignments []assignment) error {
	demoteAdvertisedRoute(link)
	existing, err := listAddresses(link)
	if err != nil {
		return err
	}
	formerAssignments := listAssignments(former)
	errs := []error{enableAddressPromotion(link), addAssignments(link, existing, assignments)}
	var staleAssignments []assignment
	resizedPrefixes := map[netip.Prefix]netip.Prefix{}
	for _, address := range existing {
		prefix := address.prefix
		formerIndex := findAssignment(formerAssignments, prefix.Addr())
		switch index := findAssignment(assignments, prefix.Addr()); {
		case index >= 0 && assignments[index].prefix == prefix:
		case index >= 0 && prefix.Addr().Is6():
			resizedPrefixes[prefix] = assignments[index].prefix
		case address.isMarked || formerIndex >= 0 && address.matches(formerAssignments[formerIndex].prefix):
			staleAssignments = append(staleAssignments, deriveAssignment(prefix))
		}
	}
	errs = append(errs, changePrefixLengths(link, resizedPrefixes),
		replaceDefaultRoute(link, netlink.FAMILY_V4, staleAssignments, assignments),
		replaceDefaultRoute(link, netlink.FAMILY_V6, staleAssignments, assignments),
		setDefaultRouteSources(link, assignments, false)) // The kernel would delete an IPv4 route with its stale source.
	// The kernel lists secondary addresses last. They are deleted first, so that none of them is promoted.
	for _, stale := range slices.Backward(staleAssignments) {
		errs = append(errs, deleteStaleAddress(link, stale.prefix, assignments))
	}
	return errors.Join(errs...)
}

// addAssignments adds or marks each address. A primary address gets its new prefix length first, and so stays primary.
func addAssignments(link netlink.Link, existing []interfaceAddress, assignments []assignment) (err error) {
	var primaries, others []assignment
	for _, added := range assignments {
		if slices.ContainsFunc(existing, func(a interfaceAddress) bool { return a.isPrimary() && a.prefix.Addr() == added.prefix.Addr() }) {
			primaries = append(primaries, added)
		} else {
			others = append(others, added)
		}
	}
	for _, added := range slices.Concat(primaries, others) {
		var addErr error
		if current := findAddress(existing, added.prefix); current == nil || current.isInherited || current.flags&unix.IFA_F_PERMANENT == 0 {
			addErr = addAddress(link, added.prefix)
		} else if !current.isMarked {
			addErr = current.addAgain(buildMark())
		}
		if addErr != nil {
			err = errors.Join(err, fmt.Errorf("address %s: %w", added.prefix.Addr(), addErr))
		}
	}
	return err
}

// deleteStaleAddress deletes prefix so that an address of the port remains the source address of its subnet. The kernel
// promotes the first secondary of a deleted IPv4 address. If that would replace an assigned address, prefix stays.
func deleteStaleAddress(link netlink.Link, prefix netip.Prefix, assignments []assignment) error {
	addresses, err := listAddresses(link)
	stale := findAddress(addresses, prefix)
	if stale == nil {
		return err
	}
	secondaries := slices.DeleteFunc(slices.Clone(addresses), func(a interfaceAddress) bool {
		return a.isPrimary() || a.prefix.Masked() != prefix.Masked()
	})
	index := slices.IndexFunc(assignments, func(a assignment) bool { return prefix.Contains(a.prefix.Addr()) })
	if !stale.isPrimary() || len(secondaries) == 0 || index < 0 {
		return deleteAddress(link, prefix)
	}
	if findAssignment(assignments, prefix.Addr()) >= 0 {
		return stale.addAgain(buildMark())
	}
	successor := netip.PrefixFrom(assignments[index].prefix.Addr(), prefix.Bits())
	if findAddress(addresses, successor) == nil {
		err = addAddress(link, successor)
	}
	for _, secondary := range secondaries {
		if secondary.prefix == successor {
			break
		}
		err = errors.Join(err, moveToEnd(link, &secondary, addresses))
	}
	return errors.Join(err, deleteAddress(link, prefix))
}

// moveToEnd makes secondary the last of addresses. A copy holds it meanwhile, so that its routes and sockets stay.
func moveToEnd(link netlink.Link, secondary *interfaceAddress, addresses []interfaceAddress) (err error) {
	if held := makeHostPrefix(secondary.prefix); findAddress(addresses, held) == nil {
		if err := addAddress(link, held); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, deleteAddress(link, held)) }()
	}
	return errors.Join(deleteAddress(link, secondary.prefix), secondary.addAgain())
}

// deriveAssignment returns the assignment of an address whose port is no longer known.
func deriveAssignment(prefix netip.Prefix) assignment {
	if prefix.Addr().Is6() {
		return assignment{prefix: prefix, router: guest.LinkLocalRouter}
	}
	return assignment{prefix: prefix, router: prefix.Masked().Addr().Next()}
}
