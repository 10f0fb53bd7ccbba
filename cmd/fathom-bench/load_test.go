package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadPrintsEveryFigure(t *testing.T) {
	directory := t.TempDir()
	stdout, stderr, exitCode := runBench(t, "load", "--controllers=1", "--connected-hosts=5", "--hosts=50", "--ports=1000",
		"--large-ports=1500", "--large-share=0.5", "--rates=0,200", "--warm-up=0s", "--duration=1s", "--memory", "--restart",
		"--output-dir", directory)
	require.Zero(t, exitCode, stderr)
	for _, expected := range []string{
		`loaded 25\d\d ports of 30 tenants`, `rate=0 saved=0 `, `rate=200 saved=\d+ failed=0 write=\S+ port=\S+ .*controller=\d`,
		`after ports, live/resident MB: gateway=\d`, `restart of controller-1: \d`,
	} {
		require.Regexp(t, expected, string(stdout))
	}
	require.FileExists(t, filepath.Join(directory, "controller-1-ports.heap"))
}

func TestLoadRefusesInvalidFlags(t *testing.T) {
	for argument, expected := range map[string]string{
		"--ports=1":         "ports 1:",
		"--rates=-1":        "rates -1:",
		"--large-share=2":   "large-share 2:",
		"--argument=host=x": `--argument: "host=x"`,
	} {
		_, stderr, exitCode := runBench(t, "load", argument)
		require.Equal(t, exitError, exitCode)
		require.Contains(t, stderr, expected)
	}
}
