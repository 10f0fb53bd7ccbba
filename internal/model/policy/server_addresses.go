package policy

import (
	"net/netip"
	"slices"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

// ServerAddresses is an immutable set of the IPs of controllers, frontends and gateways. The nil pointer is the empty set.
type ServerAddresses struct{ isServer map[[16]byte]bool }

// CollectServerAddresses returns the IPs in list and in membership, which may be nil. Only list keeps a stopped server, and only
// membership has the controllers and the feed addresses.
func CollectServerAddresses(list *model.ServerList, membership *feedv1.Membership) *ServerAddresses {
	texts := slices.Concat(membership.GetControllerFeedAddresses(), membership.GetOtherControllerAddresses())
	for _, member := range slices.Concat(membership.GetGateways(), membership.GetFrontends()) {
		texts = append(texts, member.GetInfo().GetAddress(), member.GetInfo().GetFeedAddress())
	}
	for _, server := range list.Servers {
		texts = append(texts, server.Address)
	}
	servers := &ServerAddresses{map[[16]byte]bool{}}
	for _, text := range texts {
		if address, err := netip.ParseAddrPort(text); err == nil {
			servers.isServer[address.Addr().As16()] = true
		}
	}
	return servers
}

func (s *ServerAddresses) contains(address netip.Addr) bool {
	return s != nil && s.isServer[address.As16()]
}
