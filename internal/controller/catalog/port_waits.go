package catalog

// The rule of a wait for ports. An earlier version can deliver a packet of a port only at a host that lags, and that had
// either the port itself or another receiver of one of the port's destinations. So a write releases everything that a port
// received before it changes that port, and a wait needs the releases that concern its ports. Where the host cannot be
// named, a release has AnyHostID. spec/port_wait.pml models the rule.

import (
	"iter"
	"math"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/route"
	"fathom.example/fathom/internal/network/netipcodec"
)

// maxWriteReleaseCount bounds the releases of one write. One release of everything on any host replaces more.
const maxWriteReleaseCount = 1 << 15

// Destination is a set of addresses with a range of port numbers. The zero value is every destination.
type Destination struct {
	Prefix netip.Prefix
	// PortCount is 0 for every port number.
	FirstPort, PortCount uint16
	// IsRouted restricts the set to public destinations, whose packets from the tenant's own ports a route may have taken.
	IsRouted bool
}

// routedDestination overlaps no port's destination. Its release says only that the tenant had routed destinations.
var routedDestination = Destination{Prefix: makeDestination(netip.IPv4Unspecified()).Prefix, IsRouted: true}

func makeDestination(address netip.Addr) Destination {
	return Destination{Prefix: netip.PrefixFrom(address, address.BitLen())}
}

func (d Destination) overlapsPorts(other Destination) bool {
	return d.PortCount == 0 || other.PortCount == 0 || other.FirstPort-d.FirstPort < d.PortCount || d.FirstPort-other.FirstPort < other.PortCount
}

// iterateDestinations yields the destinations whose packets port may receive, apart from those of routes. Each has one address.
func iterateDestinations(tenant *model.Tenant, port model.Port) iter.Seq[Destination] {
	return func(yield func(Destination) bool) {
		var addresses [model.MaxAddressesPerPort]netip.Addr
		for _, address := range port.AppendAddresses(addresses[:0]) {
			if !yield(makeDestination(address)) {
				return
			}
		}
		if access := tenant.GetAccess(port.ID()); access != nil {
			for _, mapping := range access.Mappings {
				if !yield(Destination{Prefix: makeDestination(mapping.Public).Prefix, FirstPort: mapping.FirstPort, PortCount: mapping.PortCount}) {
					return
				}
			}
		}
		for selector := range tenant.BalancersOfPort(port) {
			if !yield(makeDestination(selector.Address)) {
				return
			}
		}
	}
}

// FindReleases returns what a wait for the existing ports with portIDs needs besides their own hosts' reports. A release is
// settled once its host has the lower of its version and the wait's, or once that version is in force for the whole tenant.
func (s *Shard) FindReleases(tenant *model.Tenant, portIDs []uint64) (releases []AddressRelease) {
	receiverIDs := map[uint64]bool{}
	isTagListed := map[model.TagID]bool{}
	destinations := destinationSet{byAddress: map[netip.Addr][]Destination{}}
	for _, portID := range portIDs {
		port, _ := tenant.Port(portID)
		receiverIDs[portID] = true
		for selector := range tenant.BalancersOfPort(port) {
			receiverIDs[selector.ID] = true
		}
		for destination := range iterateDestinations(tenant, port) {
			if address := destination.Prefix.Addr(); !slices.Contains(destinations.byAddress[address], destination) {
				destinations.byAddress[address] = append(destinations.byAddress[address], destination)
				for _, selector := range tenant.ListBalancersByAddress(address) {
					if !isTagListed[selector.BackendTag] {
						isTagListed[selector.BackendTag] = true
						releases = appendBackendReleases(releases, tenant, selector)
					}
				}
			}
		}
	}
	for address, listed := range destinations.byAddress {
		if _, isInternal := tenant.SubnetOf(address); !isInternal {
			destinations.public = append(destinations.public, listed[0])
		}
	}
	// The packets of a route may have gone to any other next hop, port or the outside before.
	for entry := range tenant.RoutingTable().All() {
		if receiverIDs[entry.NextHopPortID] || !entry.Subnet && destinations.overlapsRoute(entry.Prefix) {
			return []AddressRelease{NewTenantRelease(tenant.ID(), tenant.Version(), math.MaxUint64)}
		}
	}
	for _, release := range s.addressReleases.Capture() {
		if release.TenantID == tenant.ID() && (receiverIDs[release.PortID] || release.overlapsAny(destinations)) {
			releases = append(releases, release)
		}
	}
	return releases
}

// appendBackendReleases appends a release of the current version for each host of a backend. A load balancer's address has
// several receivers at once, and any change of the rules may concern its packets.
func appendBackendReleases(releases []AddressRelease, tenant *model.Tenant, selector *model.Balancer) []AddressRelease {
	for _, portID := range tenant.ListBackendIDs(selector) {
		if port, _ := tenant.Port(portID); port.HostID() != 0 {
			release := NewTenantRelease(tenant.ID(), tenant.Version(), math.MaxUint64)
			release.PortID, release.HostID, release.Destination = portID, port.HostID(), makeDestination(selector.Address)
			releases = append(releases, release)
		}
	}
	return releases
}

// destinationSet holds those of a wait's ports.
type destinationSet struct {
	byAddress map[netip.Addr][]Destination
	// public has one for each address beyond the subnets.
	public []Destination
}

// overlapsRoute reports whether a route with prefix, which is invalid for any, can take packets for a public destination. A NAT
// block gets only replies from ports with outside access, and those follow no default route.
func (s destinationSet) overlapsRoute(prefix netip.Prefix) bool {
	return slices.ContainsFunc(s.public, func(destination Destination) bool {
		return !prefix.IsValid() || prefix.Overlaps(destination.Prefix) && (prefix.Bits() > 0 || destination.PortCount == 0)
	})
}

func (d Destination) overlapsAny(destinations destinationSet) bool {
	if d.IsRouted {
		return destinations.overlapsRoute(d.Prefix)
	}
	if d.Prefix.IsSingleIP() {
		return slices.ContainsFunc(destinations.byAddress[d.Prefix.Addr()], d.overlapsPorts)
	}
	for address := range destinations.byAddress {
		if d.Prefix.Contains(address) {
			return true
		}
	}
	return !d.Prefix.IsValid()
}

// recordReleases must precede every change of an existing port. isDeparture is true if the port leaves its host.
func (w *write) recordReleases(port model.Port, isDeparture bool) {
	for destination := range iterateDestinations(w.tenant, port) {
		w.recordRelease(port, destination, isDeparture)
	}
}

// recordBalancerReleases must precede the first change of an existing load balancer in a write. The records of backends
// are then those from before the write, and a port that the write has changed already has released the address.
func (w *write) recordBalancerReleases(previous *model.Balancer) {
	for _, portID := range w.tenant.ListBackendIDs(previous) {
		if len(w.releases) > maxWriteReleaseCount {
			return
		}
		if port, exists := w.tenant.Port(portID); exists {
			w.recordRelease(port, makeDestination(previous.Address), false)
		}
	}
}

func (w *write) recordRelease(port model.Port, destination Destination, isDeparture bool) {
	if port.HostID() != 0 {
		w.releases = append(w.releases, AddressRelease{
			TenantID: w.tenant.ID(), Version: w.tenant.Version(), PortID: port.ID(), HostID: port.HostID(),
			Destination: destination, IsDeparture: isDeparture,
		})
	}
}

// recordSubnetAddresses notes the addresses that a subnet gains with prefix. previous is invalid for a new subnet.
func (w *write) recordSubnetAddresses(prefix, previous netip.Prefix) {
	if !prefix.Overlaps(previous) {
		w.addedPrefixes = append(w.addedPrefixes, prefix)
		return
	}
	for length := prefix.Bits() + 1; length <= previous.Bits(); length++ {
		sibling := previous.Addr().AsSlice()
		sibling[(length-1)/8] ^= 0x80 >> ((length - 1) % 8)
		address, _ := netip.AddrFromSlice(sibling)
		w.addedPrefixes = append(w.addedPrefixes, netip.PrefixFrom(address, length).Masked())
	}
}

// hasRoutedDestinations reports whether a packet for an address beyond the subnets can reach a next hop or the outside.
func (v *tenantView) hasRoutedDestinations() bool {
	return kindsByID[route.Kind].Count(v) > 0 || external.GetPublicAddresses(v.tenant.GenericTables()).Len() > 0
}

// commitReleases adds the releases of a write that has succeeded with mutations.
func (w *write) commitReleases(mutations []*statev1.Mutation) {
	release := NewTenantRelease(w.tenant.ID(), w.tenant.Version(), 0)
	addRelease := func(destination Destination) {
		w.releases = append(w.releases, release)
		w.releases[len(w.releases)-1].Destination = destination
	}
	if w.hadRoutedDestinations && !w.hasRoutedDestinations() {
		addRelease(routedDestination)
	}
	for _, mutation := range mutations {
		if encoded := mutation.GetDeleteRoutePrefix(); encoded != nil && w.hadRoutedDestinations {
			prefix, _ := netipcodec.DecodePrefix(encoded) // An invalid one stands for every prefix.
			addRelease(Destination{Prefix: prefix, IsRouted: true})
		}
	}
	isRoutedRelease := func(listed AddressRelease) bool {
		return listed.TenantID == release.TenantID && listed.IsRouted
	}
	if len(w.addedPrefixes) > 0 && (w.hadRoutedDestinations || slices.ContainsFunc(w.addressReleases.Capture(), isRoutedRelease)) {
		for _, prefix := range w.addedPrefixes {
			addRelease(Destination{Prefix: prefix})
		}
	}
	if len(w.releases) > maxWriteReleaseCount {
		w.releases = append(w.releases[:0], release)
	}
	w.addressReleases.add(w.releases)
}
