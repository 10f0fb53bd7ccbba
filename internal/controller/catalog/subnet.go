package catalog

import (
	"net/netip"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/route"
)

// minSubnetHostBits leaves at least one address after the reserved ones.
const minSubnetHostBits = 2

// nonUnicastPrefixes are ranges whose addresses cannot identify a port.
var nonUnicastPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("127.0.0.0/8"),
	netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("::/8"),
	netip.MustParsePrefix("fe80::/10"),
	netip.MustParsePrefix("ff00::/8"),
}

func (w *write) parseSubnetPrefix(field, value string) (netip.Prefix, error) {
	prefix, err := input.ParsePrefix(field, value)
	if err != nil {
		return prefix, err
	}
	if longest := prefix.Addr().BitLen() - minSubnetHostBits; prefix.Bits() > longest {
		return prefix, input.NewInvalidError(
			field, value, "is too small for a subnet; the prefix length must be at most %d", longest,
		)
	}
	for _, reserved := range nonUnicastPrefixes {
		if prefix.Overlaps(reserved) {
			return prefix, input.NewInvalidError(field, value, "overlaps the reserved range %s", reserved)
		}
	}
	other, overlaps := w.tenant.RoutingTable().FindWithin(prefix)
	if !overlaps {
		other, _ = w.tenant.MatchRoute(prefix.Addr())
		overlaps = other.Subnet
	}
	switch {
	case !overlaps:
		return prefix, nil
	case other.Subnet:
		return prefix, input.NewError(
			input.AlreadyExists, field, value, "overlaps subnet %s (%s)", w.GetName(other.GetKind(), other.ID), other.Prefix,
		)
	default:
		return prefix, input.NewError(
			input.FailedPrecondition, field, value,
			"contains route %s (%s), which would have no effect inside a subnet", w.GetName(other.GetKind(), other.ID),
			other.Prefix,
		)
	}
}

// createSubnet reports an invalid prefix under the name field.
func (w *write) createSubnet(subnet *fathomv1.Subnet, field string) (*fathomv1.Subnet, error) {
	if subnet.GetRouterAddress() != "" {
		return nil, input.NewInvalidError(
			"router_address", subnet.RouterAddress,
			"is output only; the router has the address after the network address",
		)
	}
	entry, err := w.registerResource(resource.Subnet, subnet.GetName())
	if err != nil {
		return nil, err
	}
	prefix, err := w.parseSubnetPrefix(field, subnet.Prefix)
	if err != nil {
		return nil, err
	}
	dns, err := w.parseDNSSettings(prefix, subnet.DnsServers, subnet.SearchDomain)
	if err != nil {
		return nil, err
	}
	w.insertSubnet(model.Route{ID: entry.id, Prefix: prefix, Subnet: true, DNS: dns}, addressCounts{})
	w.recordSubnetAddresses(prefix, netip.Prefix{})
	return w.describeSubnet(entry.export()), nil
}

func (w *write) updateSubnet(operation *fathomv1.UpdateSubnet) (*fathomv1.Subnet, error) {
	entry, err := w.findResource(resource.Subnet, operation.GetName())
	if err != nil {
		return nil, err
	}
	subnet := w.getSubnet(entry.id)
	servers := formatDNSServers(subnet.DNS)
	searchDomain := subnet.DNS.GetSearchDomain()
	err = kinds.ReplaceFields(operation.UpdateFields, []kinds.Field{
		kinds.NewField("prefix", operation.Prefix != "", func() error { return w.replaceSubnetPrefix(entry, operation.Prefix) }),
		kinds.NewField("dns_servers", len(operation.DnsServers) > 0, kinds.AssignValue(&servers, operation.DnsServers)),
		kinds.NewField("search_domain", operation.SearchDomain != "", kinds.AssignValue(&searchDomain, operation.SearchDomain)),
		kinds.NewField("new_name", operation.NewName != "", func() error { return w.renameResource(&entry, operation.NewName) }),
	})
	if err != nil {
		return nil, err
	}
	if err := w.replaceDNSSettings(entry, servers, searchDomain); err != nil {
		return nil, err
	}
	return w.describeSubnet(entry.export()), nil
}

// replaceDNSSettings also validates unchanged settings, because the subnet's address family may have changed.
func (w *write) replaceDNSSettings(entry nameEntry, servers []string, searchDomain string) error {
	subnet := w.getSubnet(entry.id)
	dns, err := w.parseDNSSettings(subnet.Prefix, servers, searchDomain)
	if err == nil && !dns.EqualVT(subnet.DNS) {
		subnet.DNS = dns
		w.Mutate(route.NewPut(subnet))
	}
	return err
}

func (w *write) replaceSubnetPrefix(entry nameEntry, value string) error {
	previous := w.getSubnet(entry.id)
	prefix, _ := input.ParsePrefix("prefix", value) // parseSubnetPrefix reports the error.
	isGrowth := prefix.Addr() == previous.Prefix.Addr() && prefix.Bits() <= previous.Prefix.Bits()
	// A port whose addresses this write has cleared may return to the subnet.
	keepsGuests := isGrowth && (w.usage.getCounts(previous).usedCount > 0 || len(w.clearedPortIDs) > 0)
	if !keepsGuests {
		w.removeFormerBroadcasts(previous)
	}
	counts := w.removeSubnet(previous)
	prefix, err := w.parseSubnetPrefix("prefix", value)
	if err != nil {
		return err
	}
	// Guests keep their router address, and allocated offsets keep their meaning.
	if counts.usedCount > 0 && !isGrowth {
		return input.NewError(input.FailedPrecondition, "prefix", prefix,
			"subnet %s (%s) has %s, so it can only grow and must keep its network address", entry.name,
			previous.Prefix, w.describeAddressUsers())
	}
	w.insertSubnet(model.Route{ID: entry.id, Prefix: prefix, Subnet: true, DNS: previous.DNS}, counts)
	w.recordSubnetAddresses(prefix, previous.Prefix)
	if keepsGuests && prefix != previous.Prefix {
		w.recordFormerBroadcast(previous)
	}
	return nil
}

func (w *write) deleteSubnet(name string) (*fathomv1.Subnet, error) {
	entry, err := w.findResource(resource.Subnet, name)
	if err != nil {
		return nil, err
	}
	if count := w.usage.findSubnetByID(entry.id).usedCount; count > 0 {
		return nil, input.NewError(
			input.FailedPrecondition, "name", entry.name, "%s still use %d of the subnet's addresses", w.describeAddressUsers(), count,
		)
	}
	description := w.describeSubnet(entry.export())
	subnet := w.getSubnet(entry.id)
	w.removeFormerBroadcasts(subnet)
	w.removeSubnet(subnet)
	return description, w.unregisterResource(entry)
}

func (v *tenantView) describeSubnet(entry kinds.Entry) *fathomv1.Subnet {
	subnet := v.getSubnet(entry.ID)
	return &fathomv1.Subnet{
		Id:               entry.ID,
		Name:             entry.Name,
		Prefix:           subnet.Prefix.String(),
		RouterAddress:    model.RouterAddress(subnet.Prefix).String(),
		UsedAddressCount: uint32(v.usage.getCounts(subnet).usedCount),
		DnsServers:       formatDNSServers(subnet.DNS),
		SearchDomain:     subnet.DNS.GetSearchDomain(),
	}
}
