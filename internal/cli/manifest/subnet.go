package manifest

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// Subnet is an element of Manifest.Subnets.
type Subnet struct {
	Name         string         `yaml:"name"`
	Prefix       string         `yaml:"prefix"`
	DNSServers   stringList     `yaml:"dns_servers,flow,omitempty"`
	SearchDomain nonEmptyString `yaml:"search_domain,omitempty"`
}

func convertSubnet(s *fathomv1.Subnet) Subnet {
	return Subnet{Name: s.Name, Prefix: s.Prefix, DNSServers: s.DnsServers, SearchDomain: nonEmptyString(s.SearchDomain)}
}

func (s Subnet) normalize() (Subnet, error) {
	name, nameErr := input.NormalizeName("name", s.Name)
	prefix, prefixErr := input.ParsePrefix("prefix", s.Prefix)
	servers, serversErr := input.ParseDNSServers(prefix, s.DNSServers)
	domain, domainErr := input.NormalizeSearchDomain(string(s.SearchDomain), feature.Latest)
	normalized := Subnet{
		Name: name, Prefix: prefix.String(), DNSServers: convertEach(servers, netip.Addr.String),
		SearchDomain: nonEmptyString(domain),
	}
	return normalized, cmp.Or(nameErr, prefixErr, serversErr, domainErr)
}

func (s Subnet) buildCreation() *fathomv1.Operation {
	subnet := &fathomv1.Subnet{Name: s.Name, Prefix: s.Prefix, DnsServers: s.DNSServers, SearchDomain: string(s.SearchDomain)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}}
}

// buildUpdate returns the operation that turns current into s. It uses update_fields only for DNS settings, because a
// cluster that is being upgraded accepts neither.
func (s Subnet) buildUpdate(current Subnet) *fathomv1.Operation {
	update := &fathomv1.UpdateSubnet{Name: current.Name}
	fields := []string{"dns_servers", "search_domain"}
	if s.Name != current.Name {
		update.NewName = s.Name
		fields = append(fields, "new_name")
	}
	if s.Prefix != current.Prefix {
		update.Prefix = s.Prefix
		fields = append(fields, "prefix")
	}
	if !slices.Equal(s.DNSServers, current.DNSServers) || s.SearchDomain != current.SearchDomain {
		update.DnsServers = s.DNSServers
		update.SearchDomain = string(s.SearchDomain)
		update.UpdateFields = fields
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}
}

// pairSubnets moves each subnet of previous and the first one of next with the same key to the result.
func pairSubnets(previous, next *[]Subnet, getKey func(Subnet) string) (pairs []revision[Subnet]) {
	*previous = slices.DeleteFunc(*previous, func(current Subnet) bool {
		index := slices.IndexFunc(*next, func(desired Subnet) bool { return getKey(desired) == getKey(current) })
		if index >= 0 {
			pairs = append(pairs, revision[Subnet]{current, (*next)[index]})
			*next = slices.Delete(*next, index, index+1)
		}
		return index >= 0
	})
	return pairs
}

// changeSubnets identifies a subnet by its prefix before its name, because ports may be using the prefix.
func (p *Plan) changeSubnets(subnets sectionDiff[Subnet]) {
	deleted, created := subnets.deleted, subnets.created
	for _, subnet := range subnets.updated {
		deleted, created = append(deleted, subnet.current), append(created, subnet.desired)
	}
	withSamePrefix := pairSubnets(&deleted, &created, func(subnet Subnet) string { return subnet.Prefix })
	withSameName := pairSubnets(&deleted, &created, Subnet.getName)
	for _, subnet := range deleted {
		p.add(&fathomv1.Operation{
			Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: subnet.Name}},
		})
	}
	p.renameSubnets(withSamePrefix)
	// A subnet grows last, because another one may be leaving its new prefix.
	for _, isGrowthPass := range []bool{false, true} {
		for _, subnet := range withSameName {
			current, desired := netip.MustParsePrefix(subnet.current.Prefix), netip.MustParsePrefix(subnet.desired.Prefix)
			if isGrowthPass == (desired.Overlaps(current) && desired.Bits() < current.Bits()) {
				p.add(subnet.desired.buildUpdate(subnet.current))
			}
		}
	}
	for _, subnet := range created {
		p.add(subnet.buildCreation())
	}
}

// renameSubnets gives a temporary name to a subnet whose name an earlier element of subnets takes.
func (p *Plan) renameSubnets(subnets []revision[Subnet]) {
	for index := range subnets {
		subnet, remaining := subnets[index], subnets[index+1:]
		holdsName := func(other revision[Subnet]) bool { return other.current.Name == subnet.desired.Name }
		if holderIndex := slices.IndexFunc(remaining, holdsName); holderIndex >= 0 {
			holder := &remaining[holderIndex].current
			previous := *holder
			holder.Name = fmt.Sprint("renamed-", p.current.resourceIDs[resourceKey{"subnet", holder.Name}])
			p.add(holder.buildUpdate(previous))
		}
		p.add(subnet.desired.buildUpdate(subnet.current))
	}
}
