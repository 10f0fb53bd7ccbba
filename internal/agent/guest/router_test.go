package guest

import (
	"net"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestARP(t *testing.T) {
	reply := getReply(t, buildARPRequest(guestMAC, "10.0.0.10", "10.0.0.77")).Layer(layers.LayerTypeARP).(*layers.ARP)
	require.EqualValues(t, layers.ARPReply, reply.Operation)
	require.Equal(t, [][]byte{routerMAC[:], {10, 0, 0, 77}, guestMAC[:], {10, 0, 0, 10}},
		[][]byte{reply.SourceHwAddress, reply.SourceProtAddress, reply.DstHwAddress, reply.DstProtAddress})
	for _, pair := range [][2]string{{"0.0.0.0", "10.0.0.10"}, {"0.0.0.0", "10.0.0.77"}, {"10.0.0.77", "10.0.0.77"}, {"10.0.0.77", "10.0.0.10"}} {
		require.Nil(t, getReply(t, buildARPRequest(guestMAC, pair[0], pair[1])), "sender and target %v", pair)
	}
}

func buildDiscoveryFrame(source netip.Addr, messageType ipv6.ICMPType, target string) []byte {
	return buildGuestFrame(offloadHeader{}, buildDiscoveryPacket(source, parseAddress("ff02::2"), messageType, 0, parseAddress(target).AsSlice()))
}

func TestNeighborSolicitation(t *testing.T) {
	for target, isRouter := range map[string]bool{"fe80::1": true, "fd00::1": true, "fd00::77": false} {
		reply := getReply(t, buildDiscoveryFrame(guestIPv6, ipv6.ICMPTypeNeighborSolicitation, target))
		advertisement := reply.Layer(layers.LayerTypeICMPv6NeighborAdvertisement).(*layers.ICMPv6NeighborAdvertisement)
		require.Equal(t, target, advertisement.TargetAddress.String())
		require.Equal(t, isRouter, advertisement.Router())
		require.Equal(t, routerMAC[:], advertisement.Options[0].Data)
	}
	require.Nil(t, getReply(t, buildDiscoveryFrame(netip.IPv6Unspecified(), ipv6.ICMPTypeNeighborSolicitation, "fd00::77")))
	for _, target := range []string{"fd00::10", "fe80::77", "ff02::1", "::ffff:10.0.0.1"} {
		require.Nil(t, getReply(t, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeNeighborSolicitation, target)), target)
	}
}

func TestRouterAdvertisement(t *testing.T) {
	reply := getReply(t, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterSolicitation, "::"))
	advertisement := reply.Layer(layers.LayerTypeICMPv6RouterAdvertisement).(*layers.ICMPv6RouterAdvertisement)
	require.True(t, advertisement.ManagedAddressConfig())
	require.Greater(t, float64(advertisement.RouterLifetime), 3*AnnouncementInterval.Seconds())
	require.Contains(t, advertisement.Options[1].String(), "MTU:1340")
	require.Contains(t, advertisement.Options[2].String(), "fd00::/64:true:false")
	require.Nil(t, getReply(t, buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterAdvertisement, "::")), "a guest's own advertisement")
}

func TestMACLearning(t *testing.T) {
	link := newActiveLink()
	requireMAC := func(expected MAC) {
		t.Helper()
		actual, _ := link.GetGuestMAC()
		require.Equal(t, expected, actual)
	}
	requireMAC(testPort.MAC)
	require.Len(t, link.BuildAnnouncements(), 3)
	link.Decode(buildARPRequest(guestMAC, "0.0.0.0", "10.0.0.10"), new(Batch))
	requireMAC(guestMAC)
	require.Len(t, link.BuildAnnouncements(), 1)
	otherMAC := MAC{2, 1}
	link.Decode(buildARPRequest(otherMAC, "10.0.0.77", "10.0.0.1"), new(Batch))
	requireMAC(guestMAC)
	link.Decode(buildARPRequest(otherMAC, "10.0.0.10", "10.0.0.1"), new(Batch))
	requireMAC(otherMAC)
}

func buildDHCPv4Frame(messageType dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) []byte {
	request, _ := dhcpv4.New(append(modifiers, dhcpv4.WithMessageType(messageType))...)
	return buildGuestFrame(offloadHeader{}, packet.AppendUDP(nil, netip.MustParseAddrPort("0.0.0.0:68"), netip.AddrPortFrom(limitedBroadcast, 67), request.ToBytes()))
}

func TestDHCPv4(t *testing.T) {
	own, other := net.IP{10, 0, 0, 10}, net.IP{10, 0, 0, 77}
	for _, test := range []struct {
		frame           []byte
		expectedType    dhcpv4.MessageType
		expectedAddress string
	}{
		{buildDHCPv4Frame(dhcpv4.MessageTypeDiscover, dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(other))), dhcpv4.MessageTypeOffer, "10.0.0.10"},
		{buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(own))), dhcpv4.MessageTypeAck, "10.0.0.10"},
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

func buildDHCPv6Frame(messageType dhcpv6.MessageType, heldAddress string) []byte {
	request, _ := dhcpv6.NewMessage(dhcpv6.WithClientID(&dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: guestMAC[:]}),
		dhcpv6.WithIANA(dhcpv6.OptIAAddress{IPv6Addr: net.ParseIP(heldAddress)}))
	request.MessageType = messageType
	return buildGuestFrame(offloadHeader{}, packet.AppendUDP(nil, netip.AddrPortFrom(guestLocal, 546), netip.AddrPortFrom(allDHCPv6Servers, 547), request.ToBytes()))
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
