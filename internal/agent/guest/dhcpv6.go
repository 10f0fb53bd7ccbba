package guest

import (
	"io"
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

// answerDHCPv6 leases the IPv6 addresses of the port that no other station of the guest has, in the client's first
// identity association, and revokes any other address (RFC 8415). It keeps no leases.
func answerDHCPv6(r *request) ([]byte, packet.DropReason) {
	message, err := parseDHCPv6Message(r.body)
	if err != nil {
		return nil, packet.DropMalformed
	}
	if !isValidDHCPv6Request(message, r.info.Destination) {
		return nil, packet.DropNone
	}
	reply := buildDHCPv6Reply(r, message)
	if reply == nil {
		return nil, packet.DropNone
	}
	reply.AddOption(dhcpv6.OptServerID(serverDUID))
	if client := message.Options.ClientID(); client != nil {
		reply.AddOption(dhcpv6.OptClientID(client))
	}
	return packet.AppendUDP(nil, netip.AddrPortFrom(LinkLocalRouter, dhcpv6.DefaultServerPort),
		netip.AddrPortFrom(r.info.Source, dhcpv6.DefaultClientPort), reply.ToBytes()), packet.DropNone
}

// isValidDHCPv6Request reports whether this server may answer message, which was sent to destination (RFC 8415, section 16).
func isValidDHCPv6Request(message *dhcpv6.Message, destination netip.Addr) bool {
	hasClient := message.Options.ClientID() != nil
	server := message.Options.ServerID()
	switch message.MessageType {
	case dhcpv6.MessageTypeSolicit, dhcpv6.MessageTypeConfirm, dhcpv6.MessageTypeRebind:
		return hasClient && server == nil && destination.IsMulticast()
	case dhcpv6.MessageTypeRequest, dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRelease, dhcpv6.MessageTypeDecline:
		return hasClient && server != nil && serverDUID.Equal(server)
	case dhcpv6.MessageTypeInformationRequest:
		hasAssociation := slices.ContainsFunc(message.Options.Options, func(option dhcpv6.Option) bool {
			return slices.Contains([]dhcpv6.OptionCode{dhcpv6.OptionIANA, dhcpv6.OptionIATA, dhcpv6.OptionIAPD}, option.Code())
		})
		return !hasAssociation && (server == nil || serverDUID.Equal(server)) && destination.IsMulticast()
	}
	return false
}

// claimIPv6Leases returns the IPv6 addresses of the port that the sender of r may lease.
func claimIPv6Leases(r *request) (addresses []netip.Addr) {
	for _, address := range r.port.Addresses {
		if address.Is6() && r.claimLease(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// parseDHCPv6Message decodes only the options that the server uses. Others, such as a compressed domain list, can take
// far more time to decode than their length suggests.
func parseDHCPv6Message(body []byte) (*dhcpv6.Message, error) {
	const headerLength = 4
	message, err := dhcpv6.MessageFromBytes(body[:min(len(body), headerLength)])
	if err != nil {
		return nil, err
	}
	return message, message.Options.FromBytesWithParser(body[headerLength:], parseMessageOption)
}

func parseMessageOption(code dhcpv6.OptionCode, data []byte) (dhcpv6.Option, error) {
	const associationHeaderLength = 12
	switch {
	case code == dhcpv6.OptionClientID || code == dhcpv6.OptionServerID:
		return dhcpv6.ParseOption(code, data)
	case code != dhcpv6.OptionIANA:
		return &dhcpv6.OptionGeneric{OptionCode: code, OptionData: data}, nil
	case len(data) < associationHeaderLength:
		return nil, io.ErrUnexpectedEOF
	}
	association := &dhcpv6.OptIANA{IaId: [4]byte(data)}
	return association, association.Options.FromBytesWithParser(data[associationHeaderLength:], parseAssociationOption)
}

func parseAssociationOption(code dhcpv6.OptionCode, data []byte) (dhcpv6.Option, error) {
	const addressHeaderLength = 24
	if code != dhcpv6.OptionIAAddr {
		return &dhcpv6.OptionGeneric{OptionCode: code, OptionData: data}, nil
	}
	return dhcpv6.ParseOption(code, data[:min(len(data), addressHeaderLength)])
}

// buildDHCPv6Reply returns the reply to message, the valid content of r, without its identifiers, or nil.
func buildDHCPv6Reply(r *request, message *dhcpv6.Message) *dhcpv6.Message {
	reply := &dhcpv6.Message{MessageType: dhcpv6.MessageTypeReply, TransactionID: message.TransactionID}
	if !r.info.Destination.IsMulticast() { // This server never sends the option that permits unicast (section 18.4).
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: iana.StatusUseMulticast})
		return reply
	}
	associations := message.Options.IANA()
	if len(associations) == 0 && message.MessageType != dhcpv6.MessageTypeInformationRequest {
		return nil
	}
	switch message.MessageType {
	case dhcpv6.MessageTypeSolicit:
		leases := claimIPv6Leases(r)
		if len(leases) == 0 {
			return nil
		}
		if message.GetOneOption(dhcpv6.OptionRapidCommit) != nil {
			dhcpv6.WithRapidCommit(reply)
		} else {
			reply.MessageType = dhcpv6.MessageTypeAdvertise
			// With the highest preference the client does not wait for other servers.
			reply.AddOption(&dhcpv6.OptionGeneric{OptionCode: dhcpv6.OptionPreference, OptionData: []byte{255}})
		}
		addDHCPv6Configuration(reply, r.port, leases, associations)
	case dhcpv6.MessageTypeRequest, dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRebind:
		addDHCPv6Configuration(reply, r.port, claimIPv6Leases(r), associations)
	case dhcpv6.MessageTypeInformationRequest:
		addDHCPv6Configuration(reply, r.port, nil, nil)
		reply.AddOption(dhcpv6.OptInformationRefreshTime(rebindingTime))
	case dhcpv6.MessageTypeConfirm:
		held := listHeldAddresses(associations...)
		if len(held) == 0 {
			return nil // There is nothing to confirm (section 18.3.3).
		}
		status := iana.StatusSuccess
		for _, address := range held {
			if !slices.Contains(r.port.Addresses, address) || !r.claimLease(address) {
				status = iana.StatusNotOnLink
			}
		}
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: status})
	case dhcpv6.MessageTypeRelease, dhcpv6.MessageTypeDecline:
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: iana.StatusSuccess})
	}
	return reply
}

// addDHCPv6Configuration adds the port's DNS settings and the answer to each requested association. An address with
// lifetimes of zero is revoked.
func addDHCPv6Configuration(reply *dhcpv6.Message, port *core.Port, leases []netip.Addr, associations []*dhcpv6.OptIANA) {
	for index, requested := range associations {
		granted := &dhcpv6.OptIANA{IaId: requested.IaId, T1: renewalTime, T2: rebindingTime}
		for _, address := range leases {
			if index == 0 {
				granted.Options.Add(&dhcpv6.OptIAAddress{
					IPv6Addr: address.AsSlice(), PreferredLifetime: leaseTime, ValidLifetime: leaseTime,
				})
			}
		}
		for _, address := range listHeldAddresses(requested) {
			if !slices.Contains(leases, address) {
				granted.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: address.AsSlice()})
			}
		}
		if len(granted.Options.Options) == 0 {
			granted.Options.Add(&dhcpv6.OptStatusCode{StatusCode: iana.StatusNoAddrsAvail})
		}
		reply.AddOption(granted)
	}
	dns := collectDNSSettings(port, netip.Addr.Is6)
	if len(dns.servers) > 0 {
		reply.AddOption(dhcpv6.OptDNS(dns.servers...))
	}
	if len(dns.searchDomains) > 0 {
		dhcpv6.WithDomainSearchList(dns.searchDomains...)(reply)
	}
}

// listHeldAddresses returns the addresses that a client names in its associations.
func listHeldAddresses(associations ...*dhcpv6.OptIANA) (addresses []netip.Addr) {
	for _, association := range associations {
		for _, option := range association.Options.Addresses() {
			address, _ := netip.AddrFromSlice(option.IPv6Addr) // The parser accepts only 16 bytes.
			addresses = append(addresses, address)
		}
	}
	return addresses
}
