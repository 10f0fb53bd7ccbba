package sessioncodec

import (
	"bytes"
	"fmt"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// minCompactedPortCount is a number of ports below which no list exceeds sessionv1.MaxFrameSize.
const minCompactedPortCount = 4096

// subnetKey identifies a subnet by its tenant and its encoded router address.
type subnetKey struct {
	tenantID uint64
	router   string
}

// CompactPorts returns a long list of ports with each subnet's DNS settings only once, and a short one as it is.
// It does not modify ports.
func CompactPorts(ports []*sessionv1.Port) []*sessionv1.Port {
	if len(ports) < minCompactedPortCount {
		return ports
	}
	compacted := slices.Clone(ports)
	lastBySubnet := map[subnetKey]*sessionv1.PortAddress{}
	for portIndex, port := range ports {
		for index, address := range port.Addresses {
			if !hasDNSSettings(address) {
				continue
			}
			last := lastBySubnet[subnetKey{port.TenantId, string(address.Router)}]
			if last.GetSearchDomain() != address.SearchDomain || !slices.EqualFunc(last.GetDnsServers(), address.DnsServers, bytes.Equal) {
				lastBySubnet[subnetKey{port.TenantId, string(address.Router)}] = address
				continue
			}
			if compacted[portIndex] == port {
				compacted[portIndex] = copyPort(port)
			}
			compacted[portIndex].Addresses[index] = &sessionv1.PortAddress{Prefix: address.Prefix, Router: address.Router, RepeatsDns: true}
		}
	}
	return compacted
}

// copyPort shares everything with port but the array of its addresses. CloneVT would copy the DNS settings too.
func copyPort(port *sessionv1.Port) *sessionv1.Port {
	return &sessionv1.Port{
		TenantId: port.TenantId, PortId: port.PortId, Generation: port.Generation, BoundVersion: port.BoundVersion, Mac: port.Mac,
		Addresses: slices.Clone(port.Addresses), IpForwarding: port.IpForwarding, UnderlayMtu: port.UnderlayMtu,
		MaxBitsPerSecond: port.MaxBitsPerSecond, MaxPacketsPerSecond: port.MaxPacketsPerSecond, ExternalAccess: port.ExternalAccess,
		Balancers: port.Balancers, Draining: port.Draining,
	}
}

// ExpandPorts undoes CompactPorts in place. The addresses of a subnet then share the memory of its DNS settings.
func ExpandPorts(ports []*sessionv1.Port) error {
	lastBySubnet := map[subnetKey]*sessionv1.PortAddress{}
	for _, port := range ports {
		for _, address := range port.GetAddresses() {
			if address.GetRepeatsDns() {
				last := lastBySubnet[subnetKey{port.TenantId, string(address.Router)}]
				if last == nil {
					return fmt.Errorf("port %d has repeats_dns: expected an earlier address with router %x", port.PortId, address.Router)
				}
				address.DnsServers, address.SearchDomain, address.RepeatsDns = last.DnsServers, last.SearchDomain, false
			} else if hasDNSSettings(address) {
				lastBySubnet[subnetKey{port.TenantId, string(address.Router)}] = address
			}
		}
	}
	return nil
}

func hasDNSSettings(address *sessionv1.PortAddress) bool {
	return len(address.GetDnsServers()) > 0 || address.GetSearchDomain() != ""
}
