package main

import (
	"fmt"
	"net"
	"slices"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
)

// buildResult describes an attached port to the container runtime.
func buildResult(port *agentv1.Port) (*current.Result, error) {
	const containerInterfaceIndex = 1
	result := &current.Result{
		CNIVersion: current.ImplementedSpecVersion,
		Interfaces: []*current.Interface{
			{Name: port.Device},
			{Name: port.Interface, Mac: port.Mac, Mtu: int(port.Mtu), Sandbox: port.Netns},
		},
	}
	hasDefaultRoute := map[int]bool{}
	for _, configuration := range port.AddressConfigurations {
		address, err := types.ParseCIDR(configuration.Prefix)
		if err != nil {
			return nil, fmt.Errorf("address of port %d: %w", port.PortId, err)
		}
		result.DNS.Nameservers = append(result.DNS.Nameservers, configuration.DnsServers...)
		if domain := configuration.SearchDomain; domain != "" && !slices.Contains(result.DNS.Search, domain) {
			result.DNS.Search = append(result.DNS.Search, domain)
		}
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
	return result, nil
}

// checkAddresses returns an error unless the interface in the namespace has each of the expected addresses.
func checkAddresses(namespacePath, interfaceName string, expected []string) error {
	namespace, err := netns.GetFromPath(namespacePath)
	if err != nil {
		return fmt.Errorf("network namespace %q: %w", namespacePath, err)
	}
	defer namespace.Close()
	handle, err := netlink.NewHandleAt(namespace, unix.NETLINK_ROUTE)
	if err != nil {
		return fmt.Errorf("network namespace %q: %w", namespacePath, err)
	}
	defer handle.Close()
	link, err := handle.LinkByName(interfaceName)
	if err != nil {
		return fmt.Errorf("interface %q: %w", interfaceName, err)
	}
	actual, err := handle.AddrList(link, netlink.FAMILY_ALL)
	if err != nil {
		return fmt.Errorf("interface %q: %w", interfaceName, err)
	}
	for _, address := range expected {
		if !slices.ContainsFunc(actual, func(entry netlink.Addr) bool { return entry.IP.String() == address }) {
			return fmt.Errorf("interface %q lacks the address %s", interfaceName, address)
		}
	}
	return nil
}
