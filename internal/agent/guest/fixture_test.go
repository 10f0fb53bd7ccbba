package guest

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv6"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

var (
	parseAddress = netip.MustParseAddr
	guestMAC     = MAC{2, 0, 0, 0, 0, 0x99}
	guestIPv4    = parseAddress("10.0.0.10")
	guestIPv6    = parseAddress("fd00::10")
	guestLocal   = parseAddress("fe80::99")
	testPort     = buildPort("10.0.0.10/24", "fd00::10/64")
)

// buildPort returns a port with the given addresses. The router of each subnet is also its DNS server.
func buildPort(addresses ...string) *core.Port {
	message := &sessionv1.Port{PortId: 1, Mac: []byte{2, 0, 0, 0, 0, 1}}
	for _, address := range addresses {
		prefix := netip.MustParsePrefix(address)
		router := prefix.Masked().Addr().Next().AsSlice()
		message.Addresses = append(message.Addresses, &sessionv1.PortAddress{
			Prefix: netipcodec.Encode(prefix), Router: router, DnsServers: [][]byte{router}, SearchDomain: "corp.example",
		})
	}
	port, err := core.DecodePort(message)
	if err != nil {
		panic(err)
	}
	return port
}

func newActiveLink() *Link {
	link := new(Link)
	link.SetPort(testPort)
	return link
}

func buildGuestFrame(offload virtio.Header, ipPacket []byte) []byte {
	return append(frameHeader{offload, routerMAC, guestMAC, getEtherType(ipPacket)}.appendTo(nil), ipPacket...)
}

func buildARPRequest(source MAC, sender, target string) []byte {
	header := frameHeader{destination: broadcastMAC, source: source, etherType: etherTypeARP}.appendTo(nil)
	return slices.Concat(header, arpPrefix, []byte{arpRequest}, source[:], parseAddress(sender).AsSlice(),
		make([]byte, 6), parseAddress(target).AsSlice())
}

// setSourceMAC returns a copy of frame that mac has sent.
func setSourceMAC(frame []byte, mac MAC) []byte {
	header := parseFrameHeader(frame)
	header.source = mac
	return append(header.appendTo(nil), frame[frameHeaderLength:]...)
}

// buildNeighborQuery returns an ARP request or a neighbor solicitation.
func buildNeighborQuery(source MAC, sender, target netip.Addr) []byte {
	if sender.Is4() {
		return buildARPRequest(source, sender.String(), target.String())
	}
	return setSourceMAC(buildDiscoveryFrame(sender, ipv6.ICMPTypeNeighborSolicitation, target.String()), source)
}

// decodeIndependently parses a frame for the guest with gopacket.
func decodeIndependently(t *testing.T, frame Frame) gopacket.Packet {
	decoded := gopacket.NewPacket(slices.Concat(frame...)[virtio.HeaderLength:], layers.LayerTypeEthernet, gopacket.Default)
	require.Nil(t, decoded.ErrorLayer())
	return decoded
}

// getReply returns the virtual router's reply to frame, or nil. The frame must not be forwarded.
func getReply(t *testing.T, frame []byte) gopacket.Packet {
	t.Helper()
	return getReplyOnLink(t, newActiveLink(), frame)
}

func getReplyOnLink(t *testing.T, link *Link, frame []byte) gopacket.Packet {
	t.Helper()
	var batch Batch
	require.Equal(t, packet.DropNone, link.Decode(frame, &batch))
	require.Empty(t, batch.Packets)
	if len(batch.Replies) == 0 {
		return nil
	}
	return decodeIndependently(t, batch.Replies[0])
}
