package public

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

const (
	portKind = resource.Port
	// maxAddressesPerPort is one of each family.
	maxAddressesPerPort = 2
)

// getReferenceID returns the resource that mapping keeps from being deleted.
func getReferenceID(mapping *external.Mapping) uint64 {
	return cmp.Or(mapping.NATID, mapping.PublicAddressID)
}

// PortChange is the change of a port's fields public_addresses and nat. The zero value keeps both.
type PortChange struct {
	ReplacesAddresses, ReplacesNAT bool
	AddressNames                   []string
	NATName                        string
}

// ChangePort must follow each put of a port that may have changed its addresses, which the mappings repeat.
func ChangePort(w kinds.Write, portID uint64, change PortChange) error {
	previous := w.GetReplica().GetAccess(portID)
	if previous == nil && len(change.AddressNames) == 0 && change.NATName == "" {
		return nil
	}
	mappings, err := selectMappings(w, previous, change)
	if err != nil {
		return err
	}
	port, _ := w.GetReplica().Port(portID)
	addresses := port.AppendAddresses(nil)
	if len(addresses) == 0 && previous != nil && !change.ReplacesAddresses && !change.ReplacesNAT {
		// A later operation of the write must give the port addresses, which maps them.
		if w.GetFeatureVersion() < feature.Version6 {
			return nil
		}
		mappings = releaseInterfaceID(w, portID, previous.Mappings)
	} else {
		for index := range mappings {
			if err := mapAddress(w, portID, addresses, &mappings[index]); err != nil {
				return err
			}
		}
	}
	if previous != nil && slices.Equal(previous.Mappings, mappings) {
		return nil
	}
	RemovePort(w, portID)
	if len(mappings) > 0 {
		putRecord(w, external.AccessKind, portID, &external.Access{Mappings: mappings})
	}
	for index := range mappings {
		w.CountReference(getReferenceID(&mappings[index]), 1)
	}
	return nil
}

// releaseInterfaceID returns mappings with another interface identifier in a public IPv6 address, so that another port can
// take the former one. No version has the result.
func releaseInterfaceID(view kinds.View, portID uint64, mappings []external.Mapping) []external.Mapping {
	mappings = slices.Clone(mappings)
	for index, mapping := range mappings {
		if octets := mapping.Public.As16(); mapping.Public.Is6() {
			binary.BigEndian.PutUint64(octets[8:], portID)
			// The index of mappings cannot have an address twice.
			if _, user := external.FindMapping(getTables(view), netip.AddrFrom16(octets), 0); user == nil {
				mappings[index].Public = netip.AddrFrom16(octets)
			}
		}
	}
	return mappings
}

// selectMappings returns the port's public addresses and then its block, without their private addresses.
func selectMappings(w kinds.Write, previous *external.Access, change PortChange) (mappings []external.Mapping, err error) {
	var addressIDs []uint64
	var block external.Mapping
	for _, mapping := range cmp.Or(previous, &external.Access{}).Mappings {
		if mapping.IsBlock() {
			block = mapping
		} else {
			addressIDs = append(addressIDs, mapping.PublicAddressID)
		}
	}
	if change.ReplacesAddresses {
		if addressIDs, err = findAddressIDs(w, change.AddressNames, maxAddressesPerPort); err != nil {
			return nil, err
		}
	}
	for _, id := range addressIDs {
		address := getAddress(w, id)
		if len(mappings) > 0 && mappings[0].Public.Is4() == address.Prefix.Addr().Is4() {
			return nil, input.NewInvalidError("public_addresses", w.GetName(external.PublicAddressKind, id),
				"a port can have only one public address of each family")
		}
		mappings = append(mappings, external.Mapping{PublicAddressID: id, ReservationID: address.ReservationID, Public: address.Prefix.Addr()})
	}
	if change.ReplacesNAT {
		if block, err = selectBlock(w, block, change.NATName); err != nil {
			return nil, err
		}
	}
	if block.IsBlock() {
		mappings = append(mappings, block)
	}
	return mappings, nil
}

// selectBlock keeps the block of an unchanged NAT. It returns the zero value for an empty name.
func selectBlock(w kinds.Write, previous external.Mapping, name string) (external.Mapping, error) {
	if name == "" {
		return external.Mapping{}, nil
	}
	natID, err := w.FindReference(external.NATKind, "nat", name)
	if err != nil || natID == previous.NATID {
		return previous, err
	}
	return allocateBlock(w, natID)
}

// mapAddress completes mapping with the port's first address of its family. In IPv6 the public address has the reserved /64
// and the interface identifier of that address, so many ports can share one reservation.
func mapAddress(view kinds.View, portID uint64, addresses []netip.Addr, mapping *external.Mapping) error {
	field, name := "public_addresses", view.GetName(external.PublicAddressKind, mapping.PublicAddressID)
	if mapping.IsBlock() {
		field, name = "nat", view.GetName(external.NATKind, mapping.NATID)
	}
	index := slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Is4() == mapping.Public.Is4() })
	if index < 0 {
		return input.NewError(input.FailedPrecondition, field, name, "the port has no address of its family")
	}
	mapping.Private = addresses[index]
	if mapping.IsBlock() {
		return nil
	}
	if mapping.Public.Is6() {
		public, private := mapping.Public.As16(), mapping.Private.As16()
		copy(public[8:], private[8:])
		mapping.Public = netip.AddrFrom16(public)
	}
	if otherID, _ := external.FindMapping(getTables(view), mapping.Public, 0); otherID == portID {
		return nil
	}
	if user := findUser(view, mapping.PublicAddressID, mapping.Public); user != "" {
		return input.NewError(input.AlreadyExists, field, name, "%s is in use by %s", mapping.Public, user)
	}
	return nil
}

// RemovePort frees the public addresses and the block of a port.
func RemovePort(w kinds.Write, portID uint64) {
	if access := w.GetReplica().GetAccess(portID); access != nil {
		for index := range access.Mappings {
			w.CountReference(getReferenceID(&access.Mappings[index]), -1)
		}
		deleteRecord(w, external.AccessKind, portID)
	}
}

// DescribePort sets the fields of port that access determines. getName names a resource of the port's tenant.
func DescribePort(port *fathomv1.Port, access *external.Access, getName func(resource.KindID, uint64) string) {
	for _, mapping := range access.Mappings {
		if mapping.IsBlock() {
			port.Nat = getName(external.NATKind, mapping.NATID)
			port.NatBlock = fmt.Sprintf("%s:%d-%d", mapping.Public, mapping.FirstPort, mapping.FirstPort+(mapping.PortCount-1))
		} else {
			port.PublicAddresses = append(port.PublicAddresses, getName(external.PublicAddressKind, mapping.PublicAddressID))
			port.PublicIpAddresses = append(port.PublicIpAddresses, mapping.Public.String())
		}
	}
	slices.Sort(port.PublicAddresses)
	if ips := port.PublicIpAddresses; len(ips) == maxAddressesPerPort && access.Mappings[0].Public.Is6() {
		slices.Reverse(ips)
	}
}
