package core_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestCutDirectPathFallsBackSoonWhileAGatewayCannotReachOneOfItsHosts(t *testing.T) {
	for _, host := range []netip.AddrPort{clientHostAddress, serverHostAddress} {
		for round := range 20 {
			u := newOffloadedUnderlay(t)
			u.runFlows(time.Duration(round)*35*time.Millisecond, 5*time.Millisecond, 1)
			u.isLost = func(datagram transit) bool {
				return datagram.isDirect() || datagram.source == gateways[round%2] && datagram.destination == host
			}
			require.Less(t, u.measureOutage(1), 700*time.Millisecond, "host %v, round %d", host, round)
		}
	}
}

// The gateways pass data packets to a peer that reaches the host, but no relayed probes.
func TestCutDirectPathFallsBackSoonWhileBothActiveGatewaysNeedADetour(t *testing.T) {
	for _, host := range []netip.AddrPort{clientHostAddress, serverHostAddress} {
		for round := range 20 {
			u := newOffloadedUnderlay(t)
			u.runFlows(time.Duration(round)*35*time.Millisecond, 5*time.Millisecond, 1)
			cutGateways := []netip.AddrPort{gateways[0], gateways[1], gateways[round%4]}
			u.isLost = func(datagram transit) bool {
				return datagram.isDirect() ||
					datagram.header.Control == geneve.ControlRelay && slices.Contains(cutGateways, datagram.source) && datagram.destination == host
			}
			require.Less(t, u.measureOutage(1), time.Second, "host %v, round %d", host, round)
		}
	}
}
