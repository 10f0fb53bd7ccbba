package catalog

import (
	"net/netip"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds/public"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/ruleset"
)

// findInternalBalancer returns the first internal load balancer that has address, or nil.
func findInternalBalancer(tenant *model.Tenant, address netip.Addr) *model.Balancer {
	for _, record := range tenant.ListBalancersByAddress(address) {
		if !record.IsPublic() {
			return record
		}
	}
	return nil
}

// describeAddressUsers names what can have an address of a subnet. A stored refusal of feature version 4 names only ports.
func (w *write) describeAddressUsers() string {
	if getBalancers(w.tenant).Len() > 0 {
		return "ports or load balancers"
	}
	return "ports"
}

// sharesAddress reports whether another load balancer has the address of record.
func (w *write) sharesAddress(record *model.Balancer) bool {
	return slices.ContainsFunc(w.tenant.ListBalancersByAddress(record.Address), func(other *model.Balancer) bool { return other.ID != record.ID })
}

// changeBalancerAddressUse adds (delta 1) or removes (delta -1) the use of its address by record.
func (w *write) changeBalancerAddressUse(record *model.Balancer, delta int32) {
	if record.IsPublic() {
		w.CountReference(record.PublicAddressID, delta)
	} else if !w.sharesAddress(record) {
		w.changeAddressUse(record.Address, delta)
	}
}

// claimBalancerAddress gives record, which has its other fields, the address that the normalized message selects.
func (w *write) claimBalancerAddress(record *model.Balancer, message *fathomv1.LoadBalancer) (err error) {
	field, value := "address", message.Address
	switch {
	case message.PublicAddress != "":
		field, value = "public_address", message.PublicAddress
		err = w.selectPublicAddress(record, message)
	case message.Address != "":
		record.Address = netip.MustParseAddr(message.Address)
		err = w.checkBalancerAddress(record.Address, message.Subnet)
	default:
		record.Address, err = w.findFreeAddress(message.Subnet)
		value = record.Address.String()
	}
	if err != nil {
		return err
	}
	for _, other := range w.tenant.ListBalancersByAddress(record.Address) {
		if other.ID != record.ID && (other.IsPublic() != record.IsPublic() || hasCommonService(record, other)) {
			return input.NewError(input.AlreadyExists, field, value,
				"is in use by load balancer %s; to share an address, both must be internal or both public, with different protocols or ports",
				w.getBalancerName(other))
		}
	}
	w.changeBalancerAddressUse(record, 1)
	return nil
}

func hasCommonService(first, second *model.Balancer) bool {
	return (first.Protocol == 0 || second.Protocol == 0 || first.Protocol == second.Protocol) &&
		(len(first.PortRanges) == 0 || len(second.PortRanges) == 0 || haveCommonPort(first.PortRanges, second.PortRanges))
}

// haveCommonPort takes ascending ranges. It is linear, because a write can compare a million pairs of load balancers.
func haveCommonPort(first, second []uint32) bool {
	for len(first) > 0 && len(second) > 0 {
		firstLow, firstHigh := ruleset.UnpackPortRange(first[0])
		secondLow, secondHigh := ruleset.UnpackPortRange(second[0])
		switch {
		case firstHigh < secondLow:
			first = first[1:]
		case secondHigh < firstLow:
			second = second[1:]
		default:
			return true
		}
	}
	return false
}

func (w *write) selectPublicAddress(record *model.Balancer, message *fathomv1.LoadBalancer) (err error) {
	const field = "public_address"
	if record.PublicAddressID, err = w.FindReference(external.PublicAddressKind, field, message.PublicAddress); err != nil {
		return err
	}
	reserved, _ := external.GetPublicAddresses(w.tenant.GenericTables()).Get(record.PublicAddressID)
	record.ReservationID, record.Address = reserved.ReservationID, reserved.Prefix.Addr()
	if record.Address.Is6() {
		record.Address = record.Address.Next() // In a port's /64, this interface identifier is the router's.
	}
	if message.Address != "" && message.Address != record.Address.String() {
		return input.NewInvalidError("address", message.Address, "must be empty or %s if public_address is set", record.Address)
	}
	if user := public.FindTranslationUser(w, record.PublicAddressID, record.Address); user != "" {
		return input.NewError(input.AlreadyExists, field, message.PublicAddress, "%s is in use by %s", record.Address, user)
	}
	return nil
}

// checkBalancerAddress checks a requested address, which must be in the subnet with subnetName unless that is empty.
func (w *write) checkBalancerAddress(address netip.Addr, subnetName string) error {
	if subnetName != "" {
		subnetID, err := w.FindReference(resource.Subnet, "subnet", subnetName)
		if err != nil {
			return err
		}
		if prefix := w.getSubnet(subnetID).Prefix; !prefix.Contains(address) {
			return input.NewInvalidError("address", address, "is not in subnet %s (%s)", subnetName, prefix)
		}
	}
	return w.checkRequestedAddress("address", address, 0)
}

// findFreeAddress returns the lowest free address of the subnet with subnetName or, if that is empty, of any subnet.
func (w *write) findFreeAddress(subnetName string) (netip.Addr, error) {
	subnets := w.usage.subnets
	if subnetName != "" {
		subnetID, err := w.FindReference(resource.Subnet, "subnet", subnetName)
		if err != nil {
			return netip.Addr{}, err
		}
		subnets = subnets[w.usage.findSubnet(w.getSubnet(subnetID).Prefix):][:1]
	}
	if len(subnets) == 0 {
		return netip.Addr{}, input.NewError(input.FailedPrecondition, "address", "", "the tenant has no subnet to allocate from")
	}
	for _, subnet := range subnets {
		// A full IPv4 subnet is an error, as for a port, and does not select the other family.
		if subnet.prefix.Addr().Is4() != subnets[0].prefix.Addr().Is4() {
			break
		}
		if address := w.findLowestUnusedAddress(subnet.id, subnet.prefix); IsAssignable(subnet.prefix, address) {
			return address, nil
		}
	}
	return netip.Addr{}, input.NewError(input.QuotaExceeded, "subnet", subnetName, "subnet %s has no free address", subnets[0].prefix)
}

// findLowestUnusedAddress skips the addresses of public load balancers, which a subnet may contain but the allocator omits.
func (w *write) findLowestUnusedAddress(subnetID uint64, prefix netip.Prefix) netip.Addr {
	for {
		index := w.usage.allocator.findLowestFree(subnetID)
		address := computeAddress(prefix, index)
		if w.featureVersion < feature.Version6 || len(w.tenant.ListBalancersByAddress(address)) == 0 || !IsAssignable(prefix, address) {
			return address
		}
		w.usage.allocator.setUsed(subnetID, index, true)
		defer w.usage.allocator.setUsed(subnetID, index, false)
	}
}
