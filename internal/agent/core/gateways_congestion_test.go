package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"fathom.example/fathom/internal/network/geneve"
)

// All hosts share the gateways, so the probes that a delay causes must not be enough to sustain it.
func TestDelayedGatewaysGetFewProbesFromSparseTraffic(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		u := newTestUnderlay(t)
		u.runFlows(2*time.Second, time.Second, 1)
		probeCount := 0
		u.getDelay = func(datagram transit) time.Duration {
			if !slices.Contains(gateways, datagram.destination) {
				return 0
			}
			if datagram.header.Control == geneve.ControlGatewayProbe {
				probeCount++
			}
			return delay
		}
		u.runFlows(20*time.Second, time.Second, 1)
		assert.LessOrEqual(t, probeCount, 30, "delay %s", delay)
	}
}
