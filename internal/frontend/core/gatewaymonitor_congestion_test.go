package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContinualReportsCauseFewSuspicions(t *testing.T) {
	const sessionCount = 4000
	gateways := make([]gateway, 9)
	for index := range gateways {
		gateways[index].hash = uint64(index + 1)
	}
	// One gateway is suspected at 0, 1, 3, 7 and 15 s. Of nine, only the first four are, once.
	for reportedCount, expectedCount := range map[int]uint64{1: 5, 9: 4} {
		var monitor gatewayMonitor
		for now := TimerInterval; now < 30*time.Second; now += TimerInterval {
			monitor.advanceTime(now, gateways, sessionCount)
			for _, reported := range gateways[:reportedCount] {
				monitor.addReport(gatewayReport{gatewayHash: reported.hash, hostID: uint64(now)}, gateways, sessionCount)
			}
		}
		require.Equal(t, expectedCount, monitor.suspicionCount)
	}
}
