package guest

import (
	"net"
	"net/netip"
	"slices"

	"github.com/insomniacslk/dhcp/rfc1035label"

	"fathom.example/fathom/internal/agent/core"
)

// These limits keep a reply within the smallest MTU when a port has addresses in many subnets. The settings of its
// first subnet always fit.
const (
	maxDNSServerCount   = 8
	maxSearchListLength = 255
)

// dnsSettings is the resolver configuration of a port for one address family.
type dnsSettings struct {
	servers       []net.IP
	searchDomains []string
}

// collectDNSSettings joins the settings of the subnets of the port's addresses that match isInFamily, in their order.
func collectDNSSettings(port *core.Port, isInFamily func(netip.Addr) bool) (settings dnsSettings) {
	for index, address := range port.Addresses {
		if !isInFamily(address) {
			continue
		}
		servers, searchDomains := port.GetDNSSettings(index)
		for _, server := range servers {
			if len(settings.servers) < maxDNSServerCount && !slices.ContainsFunc(settings.servers, net.IP(server.AsSlice()).Equal) {
				settings.servers = append(settings.servers, server.AsSlice())
			}
		}
		for _, domain := range searchDomains {
			if !slices.Contains(settings.searchDomains, domain) &&
				len(encodeDomains(settings.searchDomains...))+len(encodeDomains(domain)) <= maxSearchListLength {
				settings.searchDomains = append(settings.searchDomains, domain)
			}
		}
	}
	return settings
}

// encodeDomains returns domains in the format of RFC 1035, without compression.
func encodeDomains(domains ...string) []byte {
	return (&rfc1035label.Labels{Labels: domains}).ToBytes()
}
