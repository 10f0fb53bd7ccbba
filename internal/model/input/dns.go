package input

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"fathom.example/fathom/internal/model/feature"
)

const (
	maxDNSServersPerSubnet = 8
	maxDomainLength        = 253
)

// domainPattern matches labels of 1 to 63 characters (RFC 1123), with an optional final dot.
var domainPattern = regexp.MustCompile(`^([[:alnum:]]([[:alnum:]-]{0,61}[[:alnum:]])?(\.|$))+$`)

// ParseDNSServers parses the DNS servers of subnet. It keeps their order and removes repetitions.
func ParseDNSServers(subnet netip.Prefix, values []string) ([]netip.Addr, error) {
	const field = "dns_servers"
	if err := CheckListLength(field, len(values), maxDNSServersPerSubnet); err != nil {
		return nil, err
	}
	var servers []netip.Addr
	for _, value := range values {
		server, err := ParseAddress(field, value)
		switch {
		case err != nil:
			return nil, err
		case server.Is4() != subnet.Addr().Is4():
			// DHCP carries only IPv4 servers, and DHCPv6 only IPv6 servers.
			return nil, NewInvalidError(field, value, "must have the address family of the subnet %s", subnet)
		case !server.IsGlobalUnicast() && !server.IsLinkLocalUnicast() && !server.IsLoopback():
			return nil, NewInvalidError(field, value, "must be a unicast address")
		case !slices.Contains(servers, server):
			servers = append(servers, server)
		}
	}
	return servers, nil
}

// NormalizeSearchDomain returns a domain name in lowercase and without a final dot. An empty value means none.
func NormalizeSearchDomain(value string, version feature.Version) (string, error) {
	if trimForVersion(value, version) == "" {
		return "", nil
	}
	return parseDomainOfVersion("search_domain", value, version)
}

// ParseDomain returns a domain name in lower case and without a trailing dot.
func ParseDomain(field, value string) (string, error) {
	return parseDomainOfVersion(field, value, feature.Latest)
}

func parseDomainOfVersion(field, value string, version feature.Version) (string, error) {
	trimmed := trimForVersion(value, version)
	domain := strings.ToLower(strings.TrimSuffix(trimmed, "."))
	if len(domain) > maxDomainLength || !domainPattern.MatchString(trimmed) {
		return "", NewInvalidError(field, value, "must be one domain name of at most %d characters, "+
			"such as corp.example, with labels of 1 to 63 ASCII letters, digits or inner hyphens", maxDomainLength)
	}
	return domain, nil
}
