package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/slowlink"
)

// buildLinkArguments returns those of a link command for 60 hosts.
func buildLinkArguments(t *testing.T, flags ...string) []string {
	skipWithoutTUNDevice(t)
	base, err := filepath.Abs("../../workloads/slow-link.yaml")
	require.NoError(t, err)
	path := writeFile(t, fmt.Sprintf("extends: %q\ncluster: {controllers: 1, frontends: 2, gateways: 2}", base))
	return append([]string{"link", path, "--scale", "0.0003", "--output-dir", t.TempDir()}, flags...)
}

// The simulation has the whole curve, but neither the agents' dials nor the kernel's TCP. The limits are not relative to the
// step without delay, whose counts would fall on a machine that lacks CPU time.
func TestHostsAddLittleTrafficToASlowLink(t *testing.T) {
	const hostCount, stepSeconds = 60, 10
	stdout, stderr, exitCode := runBench(t, buildLinkArguments(t, "--round-trips", "2s", "--step-duration", fmt.Sprint(stepSeconds, "s"), "-o", "json")...)
	require.Zero(t, exitCode, stderr)
	var points []slowlink.Point
	require.NoError(t, json.Unmarshal(stdout, &points))
	require.Len(t, points, 2)
	counts := slowlink.SumSamples(points[1].Samples)
	t.Log(counts)
	require.Positive(t, counts[slowlink.KindData][slowlink.Inbound])
	segmentCount := 0
	for kind, kindCounts := range counts {
		if strings.HasPrefix(kind, "tcp") {
			segmentCount += kindCounts[slowlink.Outbound] + kindCounts[slowlink.Inbound]
		}
	}
	// Without delay, a host has 0.3 outbound checks and 7 added packets per second. The limit of segments allows for the
	// kernel's retransmissions and for one move of each host, which a starved frontend may ask for.
	assert.Less(t, segmentCount, 5*hostCount*stepSeconds)
	assert.Less(t, counts["underlay check"][slowlink.Outbound], hostCount*stepSeconds)
	assert.Less(t, counts.CountAdded(), 14*hostCount*stepSeconds)
}

func TestLinkRefusesBadFlags(t *testing.T) {
	for flag, expectedError := range map[string]string{
		"--process=simhost-2":  `process "simhost-2": expected one of`,
		"--process=follower":   "the cluster has only one controller",
		"--round-trips=1s,-2s": "-2s must not be negative",
		"--packet-rate=-1":     "--packet-rate: -1 must not be negative",
		"--step-duration=1s":   "--step-duration: 1s must be at least 2s",
	} {
		_, stderr, exitCode := runBench(t, buildLinkArguments(t, flag)...)
		require.Equal(t, exitError, exitCode, flag)
		require.Contains(t, stderr, expectedError)
	}
}
