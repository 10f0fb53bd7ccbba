package guest

import (
	"net/netip"
	"slices"

	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

var (
	allDHCPv6Servers = netip.MustParseAddr("ff02::1:2")
	serverDUID       = &dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: routerMAC[:]}
)

// answerDHCPv6 leases all IPv6 addresses of the port in the client's first identity association (RFC 8415). It keeps
// no state.
func answerDHCPv6(port *core.Port, info *packet.Info, body []byte) []byte {
	request, err := dhcpv6.MessageFromBytes(body)
	if err != nil || !slices.ContainsFunc(port.Addresses, netip.Addr.Is6) {
		return nil
	}
	if server := request.Options.ServerID(); server != nil && !serverDUID.Equal(server) {
		return nil
	}
	reply := &dhcpv6.Message{MessageType: dhcpv6.MessageTypeReply, TransactionID: request.TransactionID}
	reply.AddOption(dhcpv6.OptServerID(serverDUID))
	if client := request.Options.ClientID(); client != nil {
		reply.AddOption(dhcpv6.OptClientID(client))
	}
	association := request.Options.OneIANA()
	if association == nil && request.MessageType != dhcpv6.MessageTypeInformationRequest {
		return nil
	}
	switch request.MessageType {
	case dhcpv6.MessageTypeSolicit:
		if request.GetOneOption(dhcpv6.OptionRapidCommit) != nil {
			dhcpv6.WithRapidCommit(reply)
		} else {
			reply.MessageType = dhcpv6.MessageTypeAdvertise
			// With the highest preference the client does not wait for other servers.
			reply.AddOption(&dhcpv6.OptionGeneric{OptionCode: dhcpv6.OptionPreference, OptionData: []byte{255}})
		}
		reply.AddOption(buildAssociation(port, association))
	case dhcpv6.MessageTypeRequest, dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRebind:
		reply.AddOption(buildAssociation(port, association))
	case dhcpv6.MessageTypeConfirm:
		status := iana.StatusSuccess
		if len(listForeignAddresses(port, association)) > 0 {
			status = iana.StatusNotOnLink
		}
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: status})
	case dhcpv6.MessageTypeRelease, dhcpv6.MessageTypeDecline, dhcpv6.MessageTypeInformationRequest:
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: iana.StatusSuccess})
	default:
		return nil
	}
	return packet.AppendUDP(nil, netip.AddrPortFrom(LinkLocalRouter, dhcpv6.DefaultServerPort), netip.AddrPortFrom(info.Source, dhcpv6.DefaultClientPort), reply.ToBytes())
}

// buildAssociation grants the port's addresses, and revokes the others in requested with lifetimes of zero.
func buildAssociation(port *core.Port, requested *dhcpv6.OptIANA) *dhcpv6.OptIANA {
	granted := &dhcpv6.OptIANA{IaId: requested.IaId, T1: renewalTime, T2: rebindingTime}
	for _, address := range port.Addresses {
		if address.Is6() {
			granted.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: address.AsSlice(), PreferredLifetime: leaseTime, ValidLifetime: leaseTime})
		}
	}
	for _, address := range listForeignAddresses(port, requested) {
		granted.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: address.AsSlice()})
	}
	return granted
}

// listForeignAddresses returns the addresses in association that the port does not own.
func listForeignAddresses(port *core.Port, association *dhcpv6.OptIANA) (addresses []netip.Addr) {
	for _, option := range association.Options.Addresses() {
		if address, _ := netip.AddrFromSlice(option.IPv6Addr); !slices.Contains(port.Addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
