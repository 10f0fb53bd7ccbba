package udpprobe

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyProbesOfRunningMachinesHaveARoundTrip(t *testing.T) {
	machines := []netip.Addr{
		netip.MustParseAddr("127.70.99.1"), netip.MustParseAddr("127.70.99.2"), netip.MustParseAddr("127.70.99.3"),
	}
	var probers sync.WaitGroup
	t.Cleanup(probers.Wait)
	for _, machine := range machines[:2] {
		probers.Go(func() { assert.NoError(t, Run(t.Context(), netip.AddrPortFrom(machine, Port), machines)) })
	}
	var samples []Sample
	require.Eventually(t, func() bool {
		samples, _, _ = Fetch(t.Context(), netip.AddrPortFrom(machines[0], Port), time.Minute)
		return slices.ContainsFunc(samples, func(sample Sample) bool { return sample.RoundTrip > 0 }) &&
			slices.ContainsFunc(samples, func(sample Sample) bool { return sample.Peer == machines[2] })
	}, time.Minute, Interval)
	for _, sample := range samples {
		require.NotEqual(t, machines[0], sample.Peer)
		require.True(t, sample.RoundTrip == 0 || sample.Peer == machines[1], sample)
	}
}
