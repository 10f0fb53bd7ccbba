package manifest

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// Subnet is an element of Manifest.Subnets.
type Subnet struct {
	Name         string               `yaml:"name"`
	Prefix       string               `yaml:"prefix"`
	DNSServers   kinds.StringList     `yaml:"dns_servers,flow,omitempty"`
	SearchDomain kinds.NonEmptyString `yaml:"search_domain,omitempty"`
}

func convertSubnet(s *fathomv1.Subnet) Subnet {
	return Subnet{Name: s.Name, Prefix: s.Prefix, DNSServers: s.DnsServers, SearchDomain: kinds.NonEmptyString(s.SearchDomain)}
}

// Normalize returns the resource with the spellings that the API returns.
func (s Subnet) Normalize() (Subnet, error) {
	name, nameErr := input.NormalizeName("name", s.Name)
	prefix, prefixErr := input.ParsePrefix("prefix", s.Prefix)
	servers, serversErr := input.ParseDNSServers(prefix, s.DNSServers)
	domain, domainErr := input.NormalizeSearchDomain(string(s.SearchDomain), feature.Latest)
	normalized := Subnet{
		Name: name, Prefix: prefix.String(), DNSServers: convertEach(servers, netip.Addr.String),
		SearchDomain: kinds.NonEmptyString(domain),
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
func pairSubnets(previous, next *[]Subnet, getKey func(Subnet) string) (pairs []kinds.Revision[Subnet]) {
	*previous = slices.DeleteFunc(*previous, func(current Subnet) bool {
		index := slices.IndexFunc(*next, func(desired Subnet) bool { return getKey(desired) == getKey(current) })
		if index >= 0 {
			pairs = append(pairs, kinds.Revision[Subnet]{Current: current, Desired: (*next)[index]})
			*next = slices.Delete(*next, index, index+1)
		}
		return index >= 0
	})
	return pairs
}

// changeSubnets identifies a subnet by its prefix before its name, because ports may be using the prefix.
func (p *Plan) changeSubnets(subnets kinds.Diff[Subnet]) {
	deleted, created := subnets.Deleted, subnets.Created
	for _, subnet := range subnets.Updated {
		deleted, created = append(deleted, subnet.Current), append(created, subnet.Desired)
	}
	withSamePrefix := pairSubnets(&deleted, &created, func(subnet Subnet) string { return subnet.Prefix })
	withSameName := pairSubnets(&deleted, &created, Subnet.GetName)
	for _, subnet := range deleted {
		p.add(kinds.BuildSubnetDeletion(subnet.Name))
	}
	p.renameSubnets(withSamePrefix)
	for _, subnet := range slices.Concat(p.changePrefixes(withSameName), created) {
		p.add(subnet.buildCreation())
	}
}

// changePrefixes updates each subnet after those that are leaving its new prefix. It breaks a cycle by deleting a subnet,
// which it returns. That subnet does not grow, so its update too would require it to be empty.
func (p *Plan) changePrefixes(subnets []kinds.Revision[Subnet]) (recreated []Subnet) {
	// The zero prefix, which overlaps none, replaces that of a subnet that is updated or deleted.
	occupied := convertEach(subnets, func(r kinds.Revision[Subnet]) netip.Prefix { return netip.MustParsePrefix(r.Current.Prefix) })
	isVisited := make([]bool, len(subnets))
	var releasePrefix func(index int)
	releasePrefix = func(index int) {
		subnet := subnets[index]
		if isVisited[index] {
			p.add(kinds.BuildSubnetDeletion(subnet.Current.Name))
			recreated, occupied[index] = append(recreated, subnet.Desired), netip.Prefix{}
			return
		}
		isVisited[index] = true
		desired := netip.MustParsePrefix(subnet.Desired.Prefix)
		for otherIndex := range subnets {
			if otherIndex != index && occupied[otherIndex].Overlaps(desired) {
				releasePrefix(otherIndex)
			}
		}
		if occupied[index].IsValid() {
			p.add(subnet.Desired.buildUpdate(subnet.Current))
			occupied[index] = netip.Prefix{}
		}
	}
	for index := range subnets {
		if !isVisited[index] {
			releasePrefix(index)
		}
	}
	return recreated
}

// renameSubnets gives a temporary name to a subnet whose name an earlier element of subnets takes.
func (p *Plan) renameSubnets(subnets []kinds.Revision[Subnet]) {
	for index := range subnets {
		subnet, remaining := subnets[index], subnets[index+1:]
		holdsName := func(other kinds.Revision[Subnet]) bool { return other.Current.Name == subnet.Desired.Name }
		if holderIndex := slices.IndexFunc(remaining, holdsName); holderIndex >= 0 {
			holder := &remaining[holderIndex].Current
			previous := *holder
			holder.Name = fmt.Sprint("renamed-", p.current.resourceIDs[resourceKey{"subnet", holder.Name}])
			p.add(holder.buildUpdate(previous))
		}
		p.add(subnet.Desired.buildUpdate(subnet.Current))
	}
}
