package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
