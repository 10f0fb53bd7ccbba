package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
)

// runBursts sends one packet for each of payloadLengths per interval, all of one flow.
func (u *testUnderlay) runBursts(duration, interval time.Duration, payloadLengths []int) {
	for range duration / interval {
		for _, length := range payloadLengths {
			u.clientHost.send(client, client.BuildUDP(40000, server, 53, length))
		}
		u.runFlows(interval, interval, 0)
	}
}

func TestLongPacketsLeaveANextHopThatPassesOnlyShortOnes(t *testing.T) {
	for name, newUnderlay := range map[string]func(*testing.T) *testUnderlay{"gateway": newTestUnderlay, "direct": newOffloadedUnderlay} {
		for _, interval := range []time.Duration{30 * time.Millisecond, 120 * time.Millisecond, time.Second} {
			for _, lengths := range [][]int{{1300}, {0, 1300}, {1300, 0}, {0, 1300, 0, 0}} {
				t.Run(fmt.Sprint(name, interval, lengths), func(t *testing.T) {
					u := newUnderlay(t)
					pool := agenttest.BuildGatewayPool(gateways...)
					pool.CheckIntervalMs = 250
					u.clientHost.apply(&sessionv1.Update{Gateways: pool})
					u.runBursts(5*time.Second, interval, lengths)

					nextHop := u.data[len(u.data)-1].destination
					u.isLost = func(datagram transit) bool {
						return datagram.source == clientHostAddress && datagram.destination == nextHop && len(datagram.data) > 1300
					}
					failedAt := u.clientHost.now
					u.runBursts(20*time.Second, interval, lengths)
					require.NotEmpty(t, u.lostData)
					require.Less(t, u.lostData[len(u.lostData)-1].arrivesAt-failedAt, 500*time.Millisecond+4*interval)
				})
			}
		}
	}
}
