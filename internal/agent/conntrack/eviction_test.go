package conntrack_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func buildUDPFlow(own, peer netip.AddrPort) outsideFlow {
	return outsideFlow{packet.AppendUDP(nil, peer, own, nil), packet.AppendUDP(nil, own, peer, nil)}
}

func TestFloodFromTheOutsideEvictsOnlyItsOwnEntries(t *testing.T) {
	const flowCount = 64
	local6, server6 := netip.MustParseAddrPort("[fd00::10]:80"), netip.MustParseAddrPort("[2001:db8:1::1]:443")
	for name, test := range map[string]struct {
		own, peer       netip.AddrPort
		isOutsideOpener bool
		getFloodSource  func(index uint16) netip.Addr
	}{
		"one client, outbound flows": {local, webServer, false, func(uint16) netip.Addr { return webServer.Addr().Next() }},
		"one client, inbound flows":  {local, webServer, true, func(uint16) netip.Addr { return webServer.Addr().Next() }},
		"one /64, inbound flows": {local6, server6, true, func(index uint16) netip.Addr {
			return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 14: byte(index >> 8), 15: byte(index)})
		}},
		"many clients, outbound flows": {local, webServer, false, func(index uint16) netip.Addr {
			return netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
		}},
	} {
		table := newTable(t)
		var flows []outsideFlow
		for index := range uint16(flowCount) {
			flows = append(flows, buildUDPFlow(netip.AddrPortFrom(test.own.Addr(), 1000+index), test.peer))
			table.exchangePackets(flows[index], test.isOutsideOpener)
		}
		for index := range uint16(20000) {
			table.exchangePackets(buildUDPFlow(test.own, netip.AddrPortFrom(test.getFloodSource(index), 1+index)), true)
		}
		for _, flow := range flows {
			require.False(t, table.LacksEntry(table.now, table.parse(flow.outbound)), name)
		}
	}
}
