package manifest

import (
	"cmp"
	"net/netip"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// Subnet is an element of Manifest.Subnets.
type Subnet struct {
	Name         string     `yaml:"name"`
	Prefix       string     `yaml:"prefix"`
	DNSServers   stringList `yaml:"dns_servers,flow,omitempty"`
	SearchDomain string     `yaml:"search_domain,omitempty"`
}

func convertSubnet(s *fathomv1.Subnet) Subnet {
	return Subnet{Name: s.Name, Prefix: s.Prefix, DNSServers: s.DnsServers, SearchDomain: s.SearchDomain}
}

func (s Subnet) normalize() (Subnet, error) {
	name, nameErr := input.NormalizeName("name", s.Name)
	prefix, prefixErr := input.ParsePrefix("prefix", s.Prefix)
	servers, serversErr := input.ParseDNSServers(prefix, s.DNSServers)
	domain, domainErr := input.NormalizeSearchDomain(s.SearchDomain)
	normalized := Subnet{
		Name: name, Prefix: prefix.String(), DNSServers: convertEach(servers, netip.Addr.String), SearchDomain: domain,
	}
	return normalized, cmp.Or(nameErr, prefixErr, serversErr, domainErr)
}

func (s Subnet) buildCreation() *fathomv1.Operation {
	subnet := &fathomv1.Subnet{Name: s.Name, Prefix: s.Prefix, DnsServers: s.DNSServers, SearchDomain: s.SearchDomain}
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
		update.SearchDomain = s.SearchDomain
		update.UpdateFields = fields
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}
}
