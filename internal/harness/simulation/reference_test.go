package simulation

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestNextHopSucceedsAnOpenerThatNoLongerForwards(t *testing.T) {
	const serverID, nextHopID, openerID, hostID = 1, 2, 3, 1
	client, server := netip.MustParseAddrPort("198.51.100.130:40000"), netip.MustParseAddrPort("10.0.0.3:53")
	reply := &sentPacket{
		flowEnds: flowEnds{&vm{host: &host{id: hostID}, portID: serverID}, server.Addr(), client.Addr()},
		kind:     kindReply, connection: connectionKey{"udp", client, server},
	}
	for _, isOpenerDeleted := range []bool{false, true} {
		for deniedTag, isDeliveryExpected := range map[string]bool{"other": true, "server": false, "next-hop": false} {
			version := newTenantVersion()
			version.ports = map[uint64]*referencePort{
				serverID:  {&fathomv1.Port{Id: serverID, HostId: hostID, Tags: []string{"server"}}, []netip.Addr{server.Addr()}},
				nextHopID: {Port: &fathomv1.Port{Id: nextHopID, HostId: hostID, Tags: []string{"next-hop"}}},
			}
			if !isOpenerDeleted {
				version.ports[openerID] = &referencePort{Port: &fathomv1.Port{Id: openerID, HostId: hostID}}
			}
			version.routes["default"] = referenceRoute{netip.MustParsePrefix("0.0.0.0/0"), nextHopID}
			version.rules = map[string]referenceRule{
				"all":     convertRule(&fathomv1.FirewallRule{Id: 1, Direction: "ingress", Action: "allow", Priority: new(uint32(1))}),
				"egress":  convertRule(&fathomv1.FirewallRule{Id: 2, Direction: "egress", Action: "deny", TargetTags: []string{"server"}}),
				"ingress": convertRule(&fathomv1.FirewallRule{Id: 3, Direction: "ingress", Action: "deny", TargetTags: []string{deniedTag}}),
			}
			require.Nil(t, version.findReceiver(reply, nil), "the packet answers no connection")
			require.Equal(t, isDeliveryExpected, version.findReceiver(reply, []uint64{openerID}) != nil,
				"isOpenerDeleted %t, deniedTag %q", isOpenerDeleted, deniedTag)
		}
	}
}
