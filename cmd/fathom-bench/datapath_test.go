package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func runDatapath(t *testing.T, arguments ...string) (stdout []byte, stderr string, exitCode int) {
	return runBench(t, append([]string{
		"datapath", filepath.Join(binaryDirectory, "fathom"), "--ports=2000", "--runs=1", "--duration=500ms",
		"--cases=few-full-8", "--flood-threads=1",
	}, arguments...)...)
}

func TestDatapathPrintsEveryTable(t *testing.T) {
	stdout, stderr, exitCode := runDatapath(t)
	require.Zero(t, exitCode, stderr)
	for _, expected := range []string{
		`\| few-full-8 \| \S+/fathom \| \d`, `\| 10 x 1000 \| -?\d`, `Added latency p50`, `\| 1 \| \S+/fathom \| \d`,
	} {
		require.Regexp(t, expected, string(stdout))
	}
}

func TestDatapathForwardsOverVeth(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	for _, argument := range []string{"--xdp=false", "--xdp=true"} {
		stdout, stderr, exitCode := runDatapath(t, "--veth", argument)
		require.Zero(t, exitCode, stderr)
		require.Regexp(t, `\| few-full-8 \| \S+/fathom \| \d`, string(stdout))
	}
}

func TestDatapathRefusesInvalidFlags(t *testing.T) {
	for argument, expected := range map[string]string{
		"--ports=1":      "ports 1:",
		"--cases=huge":   `cases has "huge"`,
		"--tables=speed": "tables [speed]:",
		"--ovs":          "ovs with veth false",
	} {
		_, stderr, exitCode := runDatapath(t, argument)
		require.Equal(t, exitError, exitCode)
		require.Contains(t, stderr, expected)
	}
}
