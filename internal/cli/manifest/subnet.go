package manifest

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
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

// subnetMatch tells which subnet of a tenant becomes which of a file.
type subnetMatch struct {
	deleted, created []Subnet
	// withSameAddress has the pairs with the same network address, and withSameName the remaining ones.
	withSameAddress, withSameName []kinds.Revision[Subnet]
}

// matchSubnets identifies a subnet by its network address before its name, because ports may be using its addresses.
func matchSubnets(subnets kinds.Diff[Subnet]) subnetMatch {
	match := subnetMatch{deleted: slices.Clone(subnets.Deleted), created: slices.Clone(subnets.Created)}
	for _, subnet := range subnets.Updated {
		match.deleted, match.created = append(match.deleted, subnet.Current), append(match.created, subnet.Desired)
	}
	match.withSameAddress = pairSubnets(&match.deleted, &match.created, func(subnet Subnet) string {
		return netip.MustParsePrefix(subnet.Prefix).Addr().String()
	})
	match.withSameName = pairSubnets(&match.deleted, &match.created, Subnet.GetName)
	return match
}

// listNewNames returns the names after the write by the current ones.
func (m subnetMatch) listNewNames() map[string]string {
	newNames := map[string]string{}
	for _, subnet := range m.withSameAddress {
		newNames[subnet.Current.Name] = subnet.Desired.Name
	}
	return newNames
}

// changeSubnets frees names first, and then prefixes.
func (p *Plan) changeSubnets(match subnetMatch) {
	for _, subnet := range match.deleted {
		p.add(kinds.BuildSubnetDeletion(subnet.Name))
	}
	var renamed []kinds.Revision[Subnet]
	resized := match.withSameName
	for _, subnet := range match.withSameAddress {
		intermediate := subnet.Desired
		if subnet.Desired.Prefix != subnet.Current.Prefix {
			intermediate = subnet.Current
			intermediate.Name = subnet.Desired.Name
			resized = append(resized, kinds.Revision[Subnet]{Current: intermediate, Desired: subnet.Desired})
		}
		if !reflect.DeepEqual(intermediate, subnet.Current) {
			renamed = append(renamed, kinds.Revision[Subnet]{Current: subnet.Current, Desired: intermediate})
		}
	}
	p.renameSubnets(renamed)
	for _, subnet := range slices.Concat(p.changePrefixes(resized), match.created) {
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
