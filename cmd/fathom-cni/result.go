package main

import (
	"fmt"
	"net"
	"slices"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
)

// extendResult adds an attached port to the result of the previous plugins.
func extendResult(result *current.Result, port *agentv1.Port) error {
	result.Interfaces = append(result.Interfaces, &current.Interface{Name: port.Device},
		&current.Interface{Name: port.Interface, Mac: port.Mac, Mtu: int(port.Mtu), Sandbox: port.Netns})
	containerInterfaceIndex := len(result.Interfaces) - 1
	hasDefaultRoute := map[int]bool{}
	for _, configuration := range port.AddressConfigurations {
		address, err := types.ParseCIDR(configuration.Prefix)
		if err != nil {
			return fmt.Errorf("address of port %d: %w", port.PortId, err)
		}
		result.DNS.Nameservers = appendMissing(result.DNS.Nameservers, configuration.DnsServers...)
		result.DNS.Search = appendMissing(result.DNS.Search, configuration.SearchDomains...)
		router := net.ParseIP(configuration.Router)
		result.IPs = append(result.IPs, &current.IPConfig{
			Interface: current.Int(containerInterfaceIndex),
			Address:   *address,
			Gateway:   router,
		})
		addressLength := len(address.Mask)
		if !hasDefaultRoute[addressLength] {
			hasDefaultRoute[addressLength] = true
			destination := net.IPNet{IP: make(net.IP, addressLength), Mask: make(net.IPMask, addressLength)}
			result.Routes = append(result.Routes, &types.Route{Dst: destination, GW: router})
		}
	}
	return nil
}

// appendMissing appends those of values that are not empty and not in list.
func appendMissing(list []string, values ...string) []string {
	for _, value := range values {
		if value != "" && !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}
