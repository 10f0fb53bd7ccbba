package guest

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// A guest picks up a changed address within renewalTime, and keeps its address for leaseTime without an agent.
const (
	renewalTime   = 5 * time.Minute
	rebindingTime = 10 * time.Minute
	leaseTime     = 24 * time.Hour
)

var limitedBroadcast = netip.MustParseAddr("255.255.255.255")

// answerDHCPv4 leases the port's first IPv4 address (RFC 2131). It keeps no state.
func answerDHCPv4(port *core.Port, _ *packet.Info, body []byte) []byte {
	index := slices.IndexFunc(port.Addresses, netip.Addr.Is4)
	request, err := dhcpv4.FromBytes(body)
	if index < 0 || err != nil || request.OpCode != dhcpv4.OpcodeBootRequest {
		return nil
	}
	address, router := net.IP(port.Addresses[index].AsSlice()), net.IP(port.Routers[index].AsSlice())
	replyType := selectDHCPv4Reply(request, address, router)
	if replyType == dhcpv4.MessageTypeNone {
		return nil
	}
	reply, err := dhcpv4.NewReplyFromRequest(request, dhcpv4.WithMessageType(replyType), dhcpv4.WithOption(dhcpv4.OptServerIdentifier(router)))
	if err != nil {
		return nil
	}
	destination := limitedBroadcast
	if replyType != dhcpv4.MessageTypeNak {
		reply.ClientIPAddr = request.ClientIPAddr
		reply.UpdateOption(dhcpv4.OptSubnetMask(net.CIDRMask(port.Subnets[index].Bits(), 32)))
		reply.UpdateOption(dhcpv4.OptRouter(router))
		reply.UpdateOption(dhcpv4.Option{Code: dhcpv4.OptionInterfaceMTU, Value: dhcpv4.Uint16(geneve.TenantMTU)})
		if request.MessageType() != dhcpv4.MessageTypeInform {
			reply.YourIPAddr = address
			reply.UpdateOption(dhcpv4.OptIPAddressLeaseTime(leaseTime))
			reply.UpdateOption(dhcpv4.OptRenewTimeValue(renewalTime))
			reply.UpdateOption(dhcpv4.OptRebindingTimeValue(rebindingTime))
		}
		if !request.IsBroadcast() {
			destination = port.Addresses[index]
		}
	}
	return packet.AppendUDP(nil, netip.AddrPortFrom(port.Routers[index], dhcpv4.ServerPort), netip.AddrPortFrom(destination, dhcpv4.ClientPort), reply.ToBytes())
}

func selectDHCPv4Reply(request *dhcpv4.DHCPv4, address, router net.IP) dhcpv4.MessageType {
	switch request.MessageType() {
	case dhcpv4.MessageTypeDiscover:
		return dhcpv4.MessageTypeOffer
	case dhcpv4.MessageTypeInform:
		return dhcpv4.MessageTypeAck
	case dhcpv4.MessageTypeRequest:
		if server := request.ServerIdentifier(); server != nil && !server.Equal(router) {
			return dhcpv4.MessageTypeNone
		}
		if requested := request.RequestedIPAddress(); address.Equal(requested) || requested == nil && address.Equal(request.ClientIPAddr) {
			return dhcpv4.MessageTypeAck
		}
		return dhcpv4.MessageTypeNak
	}
	return dhcpv4.MessageTypeNone
}
