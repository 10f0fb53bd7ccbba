package guest

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

// maxAdvertisedLength keeps a router advertisement within the minimum MTU of IPv6.
const maxAdvertisedLength = 1200

// advertisedItem is an on-link prefix, a DNS server or a search domain.
type advertisedItem struct {
	optionType   byte
	prefixLength byte
	// value is the encoded address or domain.
	value string
}

// appendOption appends the option that makes a guest use the item for lifetimeSeconds.
func (item advertisedItem) appendOption(body []byte, lifetimeSeconds uint32) []byte {
	option := binary.BigEndian.AppendUint32([]byte{item.optionType, 0, item.prefixLength, 0}, lifetimeSeconds)
	if item.optionType == optionPrefix {
		// A prefix is not marked for autoconfiguration, because a port may send only from its own addresses.
		option[3] = prefixFlagOnLink
		option = append(binary.BigEndian.AppendUint32(option, lifetimeSeconds), 0, 0, 0, 0)
	}
	option = append(option, item.value...)
	option = append(option, make([]byte, -len(option)&7)...)
	option[1] = byte(len(option) / 8)
	return append(body, option...)
}

func listAdvertisedItems(port *core.Port) (items []advertisedItem) {
	for index, subnet := range port.Subnets {
		if subnet.Addr().Is6() && slices.Index(port.Subnets, subnet) == index {
			items = append(items, advertisedItem{optionPrefix, byte(subnet.Bits()), string(subnet.Addr().AsSlice())})
		}
	}
	dns := collectDNSSettings(port, netip.Addr.Is6)
	for _, server := range dns.servers {
		items = append(items, advertisedItem{optionType: optionDNSServer, value: string(server)})
	}
	for _, domain := range dns.searchDomains {
		items = append(items, advertisedItem{optionType: optionSearchList, value: string(encodeDomains(domain))})
	}
	return items
}

// advertiser builds a link's router advertisements. A guest keeps an item that an advertisement omits, so the items
// that the port has lost are advertised with a lifetime of zero. It is safe for concurrent use.
type advertiser struct {
	mutex   sync.Mutex
	port    *core.Port
	current []advertisedItem
	// withdrawn has the most recently lost item first.
	withdrawn []advertisedItem
}

func (a *advertiser) setPort(port *core.Port) {
	const maxWithdrawnCount = 32
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := listAdvertisedItems(port)
	withdrawn := slices.DeleteFunc(slices.Concat(a.current, a.withdrawn), func(item advertisedItem) bool {
		return slices.Contains(current, item)
	})
	a.port = port
	a.current = current
	a.withdrawn = withdrawn[:min(len(withdrawn), maxWithdrawnCount)]
}

// buildAdvertisement requires an earlier setPort. For a port without an IPv6 address the router's lifetime is zero,
// because the guest may have a default route from a time when the port had one.
func (a *advertiser) buildAdvertisement() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The reachable time and the retransmission timer are unspecified.
	body := appendMACOption(make([]byte, 8), optionSourceMAC)
	body = binary.BigEndian.AppendUint32(append(body, optionMTU, 1, 0, 0), uint32(a.port.MTU))
	for _, item := range a.current {
		body = item.appendOption(body, uint32(leaseTime.Seconds()))
	}
	for _, item := range a.withdrawn {
		if extended := item.appendOption(body, 0); len(extended) <= maxAdvertisedLength {
			body = extended
		}
	}
	parameter := uint32(packet.DefaultTTL << 24)
	if slices.ContainsFunc(a.port.Addresses, netip.Addr.Is6) {
		parameter |= routerFlagManaged | routerFlagOther | routerLifetimeSeconds
	}
	allNodes := netip.IPv6LinkLocalAllNodes()
	return buildDiscoveryPacket(LinkLocalRouter, allNodes, ipv6.ICMPTypeRouterAdvertisement, parameter, body)
}
