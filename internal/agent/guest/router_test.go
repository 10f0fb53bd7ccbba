package guest

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
	"fathom.example/fathom/test/knownissues"
)

func TestARP(t *testing.T) {
	reply := getReply(t, buildARPRequest(guestMAC, "10.0.0.10", "10.0.0.77")).Layer(layers.LayerTypeARP).(*layers.ARP)
	require.EqualValues(t, layers.ARPReply, reply.Operation)
	require.Equal(t, [][]byte{routerMAC[:], {10, 0, 0, 77}, guestMAC[:], {10, 0, 0, 10}},
		[][]byte{reply.SourceHwAddress, reply.SourceProtAddress, reply.DstHwAddress, reply.DstProtAddress})
	for _, pair := range [][2]string{
		{"0.0.0.0", "10.0.0.10"}, {"0.0.0.0", "10.0.0.77"}, {"10.0.0.77", "10.0.0.77"}, {"10.0.0.77", "10.0.0.10"},
	} {
		require.Nil(t, getReply(t, buildARPRequest(guestMAC, pair[0], pair[1])), "sender and target %v", pair)
	}
}

func buildDiscoveryFrame(source netip.Addr, messageType ipv6.ICMPType, target string) []byte {
	return buildGuestFrame(virtio.Header{},
		buildDiscoveryPacket(source, parseAddress("ff02::2"), messageType, 0, parseAddress(target).AsSlice()))
}

func TestNeighborSolicitation(t *testing.T) {
	for target, isRouter := range map[string]bool{"fe80::1": true, "fd00::1": true, "fd00::77": false} {
		reply := getReply(t, buildDiscoveryFrame(guestIPv6, ipv6.ICMPTypeNeighborSolicitation, target))
		advertisement := reply.Layer(layers.LayerTypeICMPv6NeighborAdvertisement).(*layers.ICMPv6NeighborAdvertisement)
		require.Equal(t, target, advertisement.TargetAddress.String())
		require.Equal(t, isRouter, advertisement.Router())
		require.Equal(t, isRouter, advertisement.Override(), "a proxy's answer must not override that of the owner")
		require.Equal(t, routerMAC[:], advertisement.Options[0].Data)
	}
	require.Nil(t, getReply(t, buildDiscoveryFrame(netip.IPv6Unspecified(), ipv6.ICMPTypeNeighborSolicitation, "fd00::77")))
	for _, target := range []string{"fd00::10", "fe80::77", "ff02::1", "::ffff:10.0.0.1"} {
		require.Nil(t, getReply(t, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeNeighborSolicitation, target)), target)
	}
}

func TestAddressesOfAGuestsPrivateNetworkAreNotResolved(t *testing.T) {
	router := buildPort("10.0.0.10/24", "fd00::10/64")
	router.Message.IpForwarding = true
	for _, test := range []struct {
		port           *core.Port
		sender, target string
		isAnswered     bool
	}{
		{testPort, "172.30.0.1", "172.30.0.2", false}, {testPort, "fd30::1", "fd30::2", false},
		{testPort, "172.30.0.1", "10.0.0.1", true}, {testPort, "fd30::1", "fe80::1", true},
		{testPort, "10.0.0.10", "172.30.0.2", true}, {testPort, "fe80::99", "fd30::2", true},
		{testPort, "10.7.1.10", "10.7.0.1", true},
		{router, "172.30.0.1", "172.30.0.2", true}, {router, "fd30::1", "fd30::2", true},
	} {
		var link Link
		link.SetPort(test.port)
		frame := buildNeighborQuery(guestMAC, parseAddress(test.sender), parseAddress(test.target))
		require.Equal(t, test.isAnswered, getReplyOnLink(t, &link, frame) != nil, "%s asks for %s", test.sender, test.target)
	}
}

func TestRepliesForAllNodesHaveAGroupMAC(t *testing.T) {
	for expected, frame := range map[string][]byte{
		"33:33:00:00:00:01 ff02::1":         buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterSolicitation, "::"),
		"ff:ff:ff:ff:ff:ff 255.255.255.255": buildDHCPv4Frame(dhcpv4.MessageTypeDiscover, dhcpv4.WithBroadcast(true)),
		"02:00:00:00:00:99 10.0.0.10":       buildDHCPv4Frame(dhcpv4.MessageTypeDiscover),
	} {
		reply := getReply(t, frame)
		require.Equal(t, expected, fmt.Sprint(reply.LinkLayer().LinkFlow().Dst(), " ", reply.NetworkLayer().NetworkFlow().Dst()))
	}
}

func TestRouterAdvertisement(t *testing.T) {
	reply := getReply(t, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterSolicitation, "::"))
	advertisement := reply.Layer(layers.LayerTypeICMPv6RouterAdvertisement).(*layers.ICMPv6RouterAdvertisement)
	require.True(t, advertisement.ManagedAddressConfig())
	require.Greater(t, float64(advertisement.RouterLifetime), 3*AnnouncementInterval.Seconds())
	require.Contains(t, advertisement.Options[1].String(), "MTU:1340")
	require.Contains(t, advertisement.Options[2].String(), "fd00::/64:true:false")
	ownAdvertisement := buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterAdvertisement, "::")
	require.Equal(t, packet.DropUnsupported, newActiveLink().Decode(ownAdvertisement, new(Batch)))
}

func TestRouterAdvertisementWithdrawsPreviousConfiguration(t *testing.T) {
	link := newActiveLink()
	requireLifetimes := func(routerLifetime int, optionLifetime ...byte) {
		reply := getReplyOnLink(t, link, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterSolicitation, "::"))
		advertisement := reply.Layer(layers.LayerTypeICMPv6RouterAdvertisement).(*layers.ICMPv6RouterAdvertisement)
		require.EqualValues(t, routerLifetime, advertisement.RouterLifetime)
		require.Equal(t, optionLifetime, advertisement.Options[2].Data[2:6], "valid lifetime of the prefix")
		header := append([]byte{0, 0}, optionLifetime...)
		require.Equal(t, layers.ICMPv6Options{
			{Type: optionDNSServer, Data: slices.Concat(header, parseAddress("fd00::1").AsSlice())},
			{Type: optionSearchList, Data: slices.Concat(header, []byte("\x04corp\x07example\x00\x00\x00"))},
		}, advertisement.Options[3:])
	}
	requireLifetimes(routerLifetimeSeconds, 0, 1, 0x51, 0x80)
	link.SetPort(buildPort("10.0.0.10/24"))
	requireLifetimes(0, 0, 0, 0, 0)
	link.SetPort(testPort)
	requireLifetimes(routerLifetimeSeconds, 0, 1, 0x51, 0x80)
}

func TestInactiveLinkResolvesAddresses(t *testing.T) {
	require.NotNil(t, getReplyOnLink(t, new(Link), buildARPRequest(guestMAC, "10.0.0.10", "10.0.0.1")))
	solicitation := buildDiscoveryFrame(guestIPv6, ipv6.ICMPTypeNeighborSolicitation, "fe80::1")
	require.NotNil(t, getReplyOnLink(t, new(Link), solicitation))
}

func buildRenewalFrame(clientMAC MAC, server string) []byte {
	message, _ := dhcpv4.New(dhcpv4.WithMessageType(dhcpv4.MessageTypeRequest),
		dhcpv4.WithClientIP(guestIPv4.AsSlice()), dhcpv4.WithHwAddr(clientMAC[:]))
	return buildGuestFrame(virtio.Header{}, packet.AppendUDP(nil, netip.AddrPortFrom(guestIPv4, dhcpv4.ClientPort),
		netip.AddrPortFrom(parseAddress(server), dhcpv4.ServerPort), message.ToBytes()))
}

func TestDHCPv4RefusesRenewalOfRemovedAddress(t *testing.T) {
	for _, remainingAddress := range []string{"fd00::10/64", "10.0.0.11/24", "10.0.1.10/24"} {
		for _, server := range []string{"10.0.0.1", "255.255.255.255"} {
			port := buildPort(remainingAddress)
			port.Message.IpForwarding = true
			var link Link
			link.SetPort(port)
			frame := getReplyOnLink(t, &link, buildRenewalFrame(guestMAC, server))
			reply, err := dhcpv4.FromBytes(frame.TransportLayer().LayerPayload())
			require.NoError(t, err)
			require.Equal(t, dhcpv4.MessageTypeNak, reply.MessageType(), "port with %s, server %s", remainingAddress, server)
		}
	}
	require.Len(t, decodePackets(t, buildRenewalFrame(MAC{2, 7}, "10.0.0.67")), 1, "another client's message is forwarded")
}

func TestDHCPv6RevokesTheLastAddress(t *testing.T) {
	var link Link
	link.SetPort(buildPort("10.0.0.10/24"))
	sendRequest := func(messageType dhcpv6.MessageType) dhcpv6.MessageOptions {
		frame := getReplyOnLink(t, &link, buildDHCPv6Frame(messageType, "fd00::10"))
		reply, err := dhcpv6.MessageFromBytes(frame.TransportLayer().LayerPayload())
		require.NoError(t, err)
		return reply.Options
	}
	for _, messageType := range []dhcpv6.MessageType{dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRebind} {
		address := sendRequest(messageType).OneIANA().Options.OneAddress()
		require.Equal(t, "fd00::10", address.IPv6Addr.String())
		require.Zero(t, address.ValidLifetime)
	}
	require.Equal(t, iana.StatusNotOnLink, sendRequest(dhcpv6.MessageTypeConfirm).Status().StatusCode)
}

func TestMACsAreLearnedPerAddress(t *testing.T) {
	var link Link
	link.SetPort(buildPort("10.0.0.10/24", "10.0.0.11/24"))
	requireMAC := func(address string, expected MAC) {
		t.Helper()
		actual, isResolved := link.Neighbors.ResolveMAC(parseAddress(address))
		require.True(t, isResolved)
		require.Equal(t, expected, actual)
	}
	containerMAC := MAC{2, 1}
	link.Decode(buildARPRequest(guestMAC, "10.0.0.10", "10.0.0.1"), new(Batch))
	_, isResolved := link.Neighbors.ResolveMAC(parseAddress("10.0.0.11"))
	require.False(t, isResolved)
	require.Len(t, link.Neighbors.BuildQueries(), 1)
	link.Neighbors.ExpireQueries()
	requireMAC("10.0.0.11", guestMAC)

	link.Decode(buildARPRequest(containerMAC, "10.0.0.11", "10.0.0.1"), new(Batch))
	link.Decode(buildARPRequest(MAC{2, 2}, "10.0.0.77", "10.0.0.1"), new(Batch))
	requireMAC("10.0.0.10", guestMAC)
	requireMAC("10.0.0.11", containerMAC)
	requireMAC("192.0.2.1", guestMAC)
	require.Empty(t, link.Neighbors.BuildRefreshQueries())
	requireMAC("10.0.0.11", containerMAC)
	require.Len(t, link.Neighbors.BuildRefreshQueries(), 1)
}

func buildDHCPv4Frame(messageType dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) []byte {
	request, _ := dhcpv4.New(append(modifiers, dhcpv4.WithMessageType(messageType))...)
	return buildGuestFrame(virtio.Header{},
		packet.AppendUDP(nil, netip.MustParseAddrPort("0.0.0.0:68"), netip.AddrPortFrom(limitedBroadcast, 67), request.ToBytes()))
}

func TestDHCPv4(t *testing.T) {
	own, other := net.IP{10, 0, 0, 10}, net.IP{10, 0, 0, 77}
	for _, test := range []struct {
		frame           []byte
		expectedType    dhcpv4.MessageType
		expectedAddress string
	}{
		{
			buildDHCPv4Frame(dhcpv4.MessageTypeDiscover, dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(other))),
			dhcpv4.MessageTypeOffer, "10.0.0.10",
		},
		{
			buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(own))),
			dhcpv4.MessageTypeAck, "10.0.0.10",
		},
		{buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(own)), dhcpv4.MessageTypeAck, "10.0.0.10"},
		{buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(other)), dhcpv4.MessageTypeNak, "0.0.0.0"},
		{buildDHCPv4Frame(dhcpv4.MessageTypeInform, dhcpv4.WithClientIP(own)), dhcpv4.MessageTypeAck, "0.0.0.0"},
	} {
		reply, err := dhcpv4.FromBytes(getReply(t, test.frame).TransportLayer().LayerPayload())
		require.NoError(t, err)
		require.Equal(t, test.expectedType, reply.MessageType())
		require.Equal(t, test.expectedAddress, reply.YourIPAddr.String())
		if test.expectedType != dhcpv4.MessageTypeNak {
			require.Equal(t, "10.0.0.1 ffffff00", reply.Router()[0].String()+" "+reply.SubnetMask().String())
			require.Equal(t, dhcpv4.Uint16(geneve.TenantMTU).ToBytes(), reply.GetOneOption(dhcpv4.OptionInterfaceMTU))
		}
	}
	require.Nil(t, getReply(t, buildDHCPv4Frame(dhcpv4.MessageTypeRelease)))
	require.Nil(t, getReply(t, buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithOption(dhcpv4.OptServerIdentifier(other)))))
}

func TestDHCPInformIsAnsweredForTheSubnetOfItsClient(t *testing.T) {
	var link Link
	link.SetPort(buildPort("10.0.0.10/24", "10.1.0.10/16", "10.1.0.11/16"))
	sendInform := func(client string) gopacket.Packet {
		return getReplyOnLink(t, &link,
			buildDHCPv4Frame(dhcpv4.MessageTypeInform, dhcpv4.WithClientIP(net.ParseIP(client)), dhcpv4.WithBroadcast(true)))
	}
	for _, client := range []string{"10.1.0.10", "10.1.0.11"} {
		frame := sendInform(client)
		reply, err := dhcpv4.FromBytes(frame.TransportLayer().LayerPayload())
		require.NoError(t, err)
		require.Equal(t, client, frame.NetworkLayer().NetworkFlow().Dst().String())
		require.Equal(t, "10.1.0.1 ffff0000", reply.Router()[0].String()+" "+reply.SubnetMask().String())
	}
	require.Nil(t, sendInform("172.30.0.1"))
}

// BusyBox ignores the renewal time, and renews after half of the lease. See journal/bugs/guests/udhcpc-ignores-renewal-time.md.
func TestKnownIssueBusyBoxRenewsItsLeaseLate(t *testing.T) {
	request := buildDHCPv4Frame(dhcpv4.MessageTypeDiscover, dhcpv4.WithOption(dhcpv4.OptClassIdentifier("udhcp 1.35.0")))
	reply, err := dhcpv4.FromBytes(getReply(t, request).TransportLayer().LayerPayload())
	require.NoError(t, err)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, reply.IPAddressLeaseTime(0)/2, renewalTime) })
}

func TestDHCPv4ReplyFitsTheClientsLimit(t *testing.T) {
	const domainName, searchList = dhcpv4.OptionDomainName, dhcpv4.OptionDNSDomainSearchList
	for _, test := range []struct {
		domainLength, maxMessageSize int
		requested, expected          []dhcpv4.OptionCode
	}{
		{60, 0, nil, []dhcpv4.OptionCode{domainName, searchList}},
		{190, 1500, nil, []dhcpv4.OptionCode{domainName, searchList}},
		{190, 576, []dhcpv4.OptionCode{domainName, searchList}, []dhcpv4.OptionCode{domainName}},
		{190, 0, []dhcpv4.OptionCode{searchList}, []dhcpv4.OptionCode{searchList}},
		{253, 100, []dhcpv4.OptionCode{domainName}, nil},
	} {
		port := buildPort("10.0.0.10/24")
		port.Message.Addresses[0].SearchDomain = strings.Repeat("abcdefghij.", 24)[:test.domainLength-1] + "z"
		port.Message.Addresses[0].DnsServers = [][]byte{{10, 0, 0, 53}, {10, 0, 0, 54}, {10, 0, 0, 55}}
		var link Link
		link.SetPort(port)
		modifiers := []dhcpv4.Modifier{dhcpv4.WithRequestedOptions(test.requested...)}
		if test.maxMessageSize != 0 {
			modifiers = append(modifiers, dhcpv4.WithOption(dhcpv4.OptMaxMessageSize(uint16(test.maxMessageSize))))
		}
		frame := getReplyOnLink(t, &link, buildDHCPv4Frame(dhcpv4.MessageTypeDiscover, modifiers...))
		require.LessOrEqual(t, len(frame.LinkLayer().LayerPayload()), max(test.maxMessageSize, 576), test)
		reply, err := dhcpv4.FromBytes(frame.TransportLayer().LayerPayload())
		require.NoError(t, err)
		require.Len(t, reply.DNS(), 3)
		for _, code := range []dhcpv4.OptionCode{domainName, searchList} {
			require.Equal(t, slices.Contains(test.expected, code), reply.Options.Has(code), "%v: %v", test, code)
		}
	}
}

var (
	withClientID = dhcpv6.WithClientID(&dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: guestMAC[:]})
	withServerID = dhcpv6.WithServerID(serverDUID)
)

// buildDHCPv6Frame returns a valid message of a client that has heldAddress.
func buildDHCPv6Frame(messageType dhcpv6.MessageType, heldAddress string) []byte {
	modifiers := []dhcpv6.Modifier{withClientID, dhcpv6.WithIANA(dhcpv6.OptIAAddress{IPv6Addr: net.ParseIP(heldAddress)})}
	if messageType == dhcpv6.MessageTypeRequest || messageType == dhcpv6.MessageTypeRenew {
		modifiers = append(modifiers, withServerID)
	}
	return buildDHCPv6FrameTo(allDHCPv6Servers, messageType, modifiers...)
}

func buildDHCPv6FrameTo(destination netip.Addr, messageType dhcpv6.MessageType, modifiers ...dhcpv6.Modifier) []byte {
	request, _ := dhcpv6.NewMessage(modifiers...)
	request.MessageType = messageType
	return buildGuestFrame(virtio.Header{},
		packet.AppendUDP(nil, netip.AddrPortFrom(guestLocal, 546), netip.AddrPortFrom(destination, 547), request.ToBytes()))
}

func TestDHCPv6(t *testing.T) {
	exchange := func(messageType dhcpv6.MessageType, heldAddress string) *dhcpv6.Message {
		reply, err := dhcpv6.MessageFromBytes(getReply(t, buildDHCPv6Frame(messageType, heldAddress)).TransportLayer().LayerPayload())
		require.NoError(t, err)
		return reply
	}
	require.Equal(t, dhcpv6.MessageTypeAdvertise, exchange(dhcpv6.MessageTypeSolicit, "fd00::10").MessageType)
	isValid := map[string]bool{}
	for _, address := range exchange(dhcpv6.MessageTypeRenew, "fd00::77").Options.OneIANA().Options.Addresses() {
		isValid[address.IPv6Addr.String()] = address.ValidLifetime > 0
	}
	require.Equal(t, map[string]bool{"fd00::10": true, "fd00::77": false}, isValid)
	require.Equal(t, iana.StatusSuccess, exchange(dhcpv6.MessageTypeConfirm, "fd00::10").Options.Status().StatusCode)
	require.Equal(t, iana.StatusNotOnLink, exchange(dhcpv6.MessageTypeConfirm, "fd00::77").Options.Status().StatusCode)
}
