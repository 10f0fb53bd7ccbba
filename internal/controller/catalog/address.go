package catalog

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// reservedAddressCount counts the network and router addresses at the start of a subnet.
const reservedAddressCount = 2

func getLowBits(address netip.Addr) uint32 {
	octets := address.As16()
	return binary.BigEndian.Uint32(octets[12:])
}

// computeAddress returns the subnet's address with this allocator index. It may be outside the subnet.
func computeAddress(subnet netip.Prefix, index uint32) netip.Addr {
	octets := subnet.Addr().As16()
	binary.BigEndian.PutUint32(octets[12:], getLowBits(subnet.Addr())+reservedAddressCount+index)
	return netip.AddrFrom16(octets).Unmap()
}

// IsAssignable reports whether address is in subnet and not its network, router or broadcast address.
func IsAssignable(subnet netip.Prefix, address netip.Addr) bool {
	return subnet.Contains(address) && address != subnet.Addr() && address != model.RouterAddress(subnet) &&
		(address.Is6() || subnet.Contains(address.Next()))
}

// countAddressUse marks an address as used (delta 1) or free (delta -1). If isReserved, it is never allocated.
func (u *tenantUsage) countAddressUse(subnet model.Route, address netip.Addr, isReserved bool, delta int32) {
	u.getCounts(subnet).usedCount += delta
	if !isReserved {
		u.countAllocation(subnet, address, delta)
	}
}

// countAllocation makes an address unavailable (delta 1) or available (delta -1) for allocation.
func (u *tenantUsage) countAllocation(subnet model.Route, address netip.Addr, delta int32) {
	u.getCounts(subnet).allocatedCount += delta
	// Allocation never reaches a requested address beyond the allocator's capacity.
	index := getLowBits(address) - getLowBits(subnet.Prefix.Addr()) - reservedAddressCount
	if index < allocatorCapacity && computeAddress(subnet.Prefix, index) == address {
		u.allocator.setUsed(subnet.ID, index, delta > 0)
	}
}

func (w *write) changeAddressUse(address netip.Addr, delta int32) {
	subnet, _ := w.tenant.MatchRoute(address)
	isReserved := isFormerBroadcast(w.settings[w.tenant.ID()], address)
	w.usage.countAddressUse(subnet, address, isReserved, delta)
	w.addUndoRecord(undoRecord{kind: undoAddressUse, subnet: subnet, address: address, isReserved: isReserved, delta: delta})
}

func (w *write) releaseAddresses(port model.Port) {
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for _, address := range port.AppendAddresses(addresses[:0]) {
		w.changeAddressUse(address, -1)
	}
}

// These precede the name of an address's owner at the end of a refusal.
const (
	ownerPrefix         = " by port "
	balancerOwnerPrefix = " by load balancer "
)

// RedactRefusal returns the message of a refusal for a host token, which may not learn the names of other ports. The
// request log retains the whole message, as in every feature version.
func RedactRefusal(message string) string {
	if redacted, _, found := strings.Cut(message, ownerPrefix); found {
		return redacted + " by another port"
	}
	if redacted, _, found := strings.Cut(message, balancerOwnerPrefix); found {
		return redacted + " by a load balancer"
	}
	return message
}

// claimAddresses validates the addresses requested for a port, and marks them as used.
func (w *write) claimAddresses(portID uint64, values []string) ([]netip.Addr, error) {
	const field = "addresses"
	addresses, err := input.ParseList(field, values, model.MaxAddressesPerPort, input.ParseAddress)
	if err != nil {
		return nil, err
	}
	for i, address := range addresses {
		if slices.Contains(addresses[:i], address) {
			return nil, input.NewInvalidError(field, address, "is listed twice")
		}
		if err := w.checkRequestedAddress(field, address, portID); err != nil {
			return nil, err
		}
		if owner := findInternalBalancer(w.tenant, address); owner != nil {
			return nil, input.NewError(input.AlreadyExists, field, address, "is in use"+balancerOwnerPrefix+"%s", w.getBalancerName(owner))
		}
		w.changeAddressUse(address, 1)
	}
	return addresses, nil
}

// checkRequestedAddress refuses an address that no subnet can assign, or that a port other than portID has.
func (w *write) checkRequestedAddress(field string, address netip.Addr, portID uint64) error {
	subnet, isInSubnet := w.tenant.SubnetOf(address)
	switch owner, isOwned := w.tenant.PortByAddress(address); {
	case !isInSubnet:
		return input.NewError(input.FailedPrecondition, field, address, "is not in any subnet of the tenant")
	case !IsAssignable(subnet, address):
		return input.NewError(input.FailedPrecondition, field, address, "is reserved as the network, router or broadcast address of %s", subnet)
	case isOwned && owner.ID() != portID:
		return input.NewError(input.AlreadyExists, field, address, "is in use"+ownerPrefix+"%s", w.PortName(owner.ID()))
	}
	return nil
}

// allocateAddress marks the subnet's lowest free address as used, unless the subnet is full.
func (w *write) allocateAddress(subnet model.Route) (netip.Addr, bool) {
	address := computeAddress(subnet.Prefix, w.usage.allocator.findLowestFree(subnet.ID))
	if !IsAssignable(subnet.Prefix, address) {
		return netip.Addr{}, false
	}
	w.changeAddressUse(address, 1)
	return address, true
}

// allocateInSubnets allocates one address from each named subnet.
func (w *write) allocateInSubnets(names []string) ([]netip.Addr, error) {
	return input.ParseList("subnets", names, model.MaxAddressesPerPort, func(field, name string) (netip.Addr, error) {
		entry, err := w.names.find(w.getScope(resource.Subnet), field, name)
		if err != nil {
			return netip.Addr{}, err
		}
		subnet := w.getSubnet(entry.id)
		address, ok := w.allocateAddress(subnet)
		if !ok {
			return address, input.NewError(
				input.QuotaExceeded, field, entry.name, "subnet %s has no free address", subnet.Prefix,
			)
		}
		return address, nil
	})
}

// allocatePerFamily allocates one address of each family that has a subnet, from
// the lowest subnet with a free address.
func (w *write) allocatePerFamily() ([]netip.Addr, error) {
	if len(w.usage.subnets) == 0 {
		return nil, input.NewError(input.FailedPrecondition, "addresses", "",
			"the tenant has no subnet to allocate from")
	}
	var addresses []netip.Addr
	ipv4Count := w.usage.findSubnet(netip.PrefixFrom(netip.IPv6Unspecified(), 0))
	for _, subnets := range [][]indexedSubnet{w.usage.subnets[:ipv4Count], w.usage.subnets[ipv4Count:]} {
		if len(subnets) == 0 {
			continue
		}
		for len(subnets) > 1 && subnets[0].isFull() {
			subnets = subnets[1:]
		}
		address, ok := w.allocateAddress(model.Route{ID: subnets[0].id, Prefix: subnets[0].prefix})
		if !ok {
			return nil, input.NewError(
				input.QuotaExceeded, "subnets", subnets[0].prefix, "no subnet of this address family has a free address",
			)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
