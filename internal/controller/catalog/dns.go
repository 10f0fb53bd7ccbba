package catalog

import (
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/input"
)

// parseDNSSettings returns nil if there is neither a server nor a search domain.
func (w *write) parseDNSSettings(subnet netip.Prefix, servers []string, searchDomain string) (*statev1.DnsSettings, error) {
	addresses, err := input.ParseDNSServers(subnet, servers)
	if err != nil {
		return nil, err
	}
	domain, err := input.NormalizeSearchDomain(searchDomain, w.featureVersion)
	if err != nil || len(addresses) == 0 && domain == "" {
		return nil, err
	}
	settings := &statev1.DnsSettings{SearchDomain: domain}
	for _, address := range addresses {
		settings.Servers = append(settings.Servers, address.AsSlice())
	}
	return settings, nil
}

func formatDNSServers(settings *statev1.DnsSettings) []string {
	return input.FormatList(settings.GetServers(), func(encoded []byte) string {
		address, _ := netip.AddrFromSlice(encoded) // parseDNSSettings has encoded it.
		return address.String()
	})
}
