package guest

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

// A guest picks up a changed address within renewalTime, and keeps its address for leaseTime without an agent.
const (
	renewalTime   = 5 * time.Minute
	rebindingTime = 10 * time.Minute
	leaseTime     = 24 * time.Hour
)

var (
	limitedBroadcast = netip.MustParseAddr("255.255.255.255")
	// fallbackDHCPServer identifies the server of a port without an IPv4 subnet.
	fallbackDHCPServer = netip.MustParseAddr("169.254.0.1")
)

// isForDHCPv4Server reports whether the virtual router answers a datagram for the DHCP server port. A guest sends the
// renewal of its lease to the router that granted it, which the port may no longer have. Only the messages of other
// clients, which the guest relays or routes, are forwarded.
func isForDHCPv4Server(port *core.Port, sourceMAC MAC, info *packet.Info, body []byte) bool {
	if !info.Source.Is4() {
		return false
	}
	if info.Destination == limitedBroadcast || isRouterAddress(port, info.Destination) {
		return true
	}
	message, err := dhcpv4.FromBytes(body)
	if err != nil || info.SourcePort != dhcpv4.ClientPort || !message.ClientIPAddr.Equal(info.Source.AsSlice()) {
		return false
	}
	isSourcePermitted := port.Message.IpForwarding || slices.Contains(port.Addresses, info.Source)
	return !isSourcePermitted || bytes.Equal(message.ClientHWAddr, sourceMAC[:])
}

// answerDHCPv4 leases the port's first IPv4 address, unless another station of the guest has it, and refuses any other
// (RFC 2131). It keeps no leases.
func answerDHCPv4(r *request) ([]byte, packet.DropReason) {
	message, err := dhcpv4.FromBytes(r.body)
	if err != nil || message.OpCode != dhcpv4.OpcodeBootRequest {
		return nil, packet.DropMalformed
	}
	var address netip.Addr
	server := fallbackDHCPServer
	index := selectDHCPv4Address(r.port, message)
	if index >= 0 {
		address = r.port.Addresses[index]
		server = r.port.Routers[index]
	}
	replyType := selectDHCPv4Reply(message, address, server)
	isLease := message.MessageType() != dhcpv4.MessageTypeInform &&
		(replyType == dhcpv4.MessageTypeOffer || replyType == dhcpv4.MessageTypeAck)
	if isLease && !r.claimLease(address) {
		replyType = selectDHCPv4Reply(message, netip.Addr{}, server)
	}
	if replyType == dhcpv4.MessageTypeNone {
		return nil, packet.DropNone
	}
	reply, err := dhcpv4.NewReplyFromRequest(message, dhcpv4.WithMessageType(replyType))
	if err != nil {
		return nil, packet.DropMalformed
	}
	destination := limitedBroadcast
	if replyType != dhcpv4.MessageTypeNak {
		addDHCPv4Configuration(reply, message, r.port, index)
		if client := getClientAddress(message); !client.IsUnspecified() {
			destination = client
		} else if !message.IsBroadcast() {
			destination = address
		}
	} else if r.info.Destination != limitedBroadcast {
		server = r.info.Destination // A client accepts a NAK only from the server of its lease.
	}
	reply.UpdateOption(dhcpv4.OptServerIdentifier(server.AsSlice()))
	fitDHCPv4Reply(reply, message, r.port.MTU)
	return packet.AppendUDP(nil, netip.AddrPortFrom(server, dhcpv4.ServerPort),
		netip.AddrPortFrom(destination, dhcpv4.ClientPort), reply.ToBytes()), packet.DropNone
}

// getClientAddress returns the address that the client already uses, which is unspecified until it has one.
func getClientAddress(message *dhcpv4.DHCPv4) netip.Addr {
	return netip.AddrFrom4([4]byte(message.ClientIPAddr.To4()))
}

// selectDHCPv4Address returns the index of the port's address whose configuration answers message, or -1. A DHCPINFORM
// asks for that of the subnet in which its client has configured an address itself.
func selectDHCPv4Address(port *core.Port, message *dhcpv4.DHCPv4) int {
	if client := getClientAddress(message); message.MessageType() == dhcpv4.MessageTypeInform && !client.IsUnspecified() {
		return slices.IndexFunc(port.Subnets, func(subnet netip.Prefix) bool { return subnet.Contains(client) })
	}
	return slices.IndexFunc(port.Addresses, netip.Addr.Is4)
}

// addDHCPv4Configuration adds the configuration of port.Addresses[index] to the reply to message.
func addDHCPv4Configuration(reply, message *dhcpv4.DHCPv4, port *core.Port, index int) {
	reply.ClientIPAddr = message.ClientIPAddr
	reply.UpdateOption(dhcpv4.OptSubnetMask(net.CIDRMask(port.Subnets[index].Bits(), 32)))
	reply.UpdateOption(dhcpv4.OptRouter(port.Routers[index].AsSlice()))
	reply.UpdateOption(dhcpv4.Option{Code: dhcpv4.OptionInterfaceMTU, Value: dhcpv4.Uint16(port.MTU)})
	dns := collectDNSSettings(port, netip.Addr.Is4)
	if len(dns.servers) > 0 {
		reply.UpdateOption(dhcpv4.OptDNS(dns.servers...))
	}
	if len(dns.searchDomains) > 0 {
		reply.UpdateOption(dhcpv4.OptDomainName(dns.searchDomains[0]))
		reply.UpdateOption(dhcpv4.OptGeneric(dhcpv4.OptionDNSDomainSearchList, encodeDomains(dns.searchDomains...)))
	}
	if message.MessageType() != dhcpv4.MessageTypeInform {
		reply.YourIPAddr = port.Addresses[index].AsSlice()
		reply.UpdateOption(dhcpv4.OptIPAddressLeaseTime(leaseTime))
		reply.UpdateOption(dhcpv4.OptRenewTimeValue(renewalTime))
		reply.UpdateOption(dhcpv4.OptRebindingTimeValue(rebindingTime))
	}
}

// fitDHCPv4Reply removes the options that hold domains while the reply is longer than its client accepts. All others
// always fit. A resolver searches the domain name if there is no search list, so that one stays longer.
func fitDHCPv4Reply(reply, message *dhcpv4.DHCPv4, mtu int) {
	// Every client accepts an IP packet of this length (RFC 2131, section 2).
	const minPacketLimit = 576
	declaredLimit, _ := message.MaxMessageSize() // It is 0 if the option is absent.
	maxLength := min(max(int(declaredLimit), minPacketLimit), mtu) - packet.IPv4HeaderLength - packet.UDPHeaderLength
	removable := []dhcpv4.OptionCode{dhcpv4.OptionDNSDomainSearchList, dhcpv4.OptionDomainName}
	if !message.IsOptionRequested(dhcpv4.OptionDomainName) {
		slices.Reverse(removable)
	}
	for _, code := range removable {
		if len(reply.ToBytes()) > maxLength {
			reply.DeleteOption(code)
		}
	}
}

// selectDHCPv4Reply returns the type of the reply to message. address is invalid if the port has none to lease.
func selectDHCPv4Reply(message *dhcpv4.DHCPv4, address, server netip.Addr) dhcpv4.MessageType {
	switch messageType := message.MessageType(); {
	case messageType == dhcpv4.MessageTypeDiscover && address.IsValid():
		return dhcpv4.MessageTypeOffer
	case messageType == dhcpv4.MessageTypeInform && address.IsValid():
		return dhcpv4.MessageTypeAck
	case messageType != dhcpv4.MessageTypeRequest:
		return dhcpv4.MessageTypeNone
	}
	selected := message.ServerIdentifier()
	if selected != nil && !selected.Equal(server.AsSlice()) && message.ClientIPAddr.IsUnspecified() {
		return dhcpv4.MessageTypeNone // The client has no lease yet, and accepts the offer of another server.
	}
	requested := message.RequestedIPAddress()
	if requested == nil {
		requested = message.ClientIPAddr
	}
	if requested.Equal(address.AsSlice()) {
		return dhcpv4.MessageTypeAck
	}
	return dhcpv4.MessageTypeNak
}
