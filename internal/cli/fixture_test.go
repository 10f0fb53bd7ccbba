package cli

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
)

// daemonVariable makes the test binary run as the fathom command, so that a local cluster can start it.
const daemonVariable = "FATHOM_TEST_RUN_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(daemonVariable) != "" {
		os.Exit(Main())
	}
	os.Exit(m.Run())
}

// startCluster starts a cluster with one process per role and points FATHOM_CONFIG at it.
func startCluster(t *testing.T) *devcluster.Cluster {
	t.Setenv(daemonVariable, "1")
	cluster, err := devcluster.Create(t.TempDir(), devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 3})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cluster.Up(ctx))
	t.Setenv(client.ConfigVariable, cluster.GetClientConfigPath())
	return cluster
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// runCommand runs a command line that is split at white space.
func runCommand(t *testing.T, line, stdin string) commandResult {
	var stdout, stderr strings.Builder
	root := NewRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	exitCode := Execute(t.Context(), root)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

// requireFields checks the exit code, and that the JSON output has the fields of the object expectedFields.
func (r commandResult) requireFields(t *testing.T, exitCode int, expectedFields string) map[string]any {
	t.Helper()
	require.Equal(t, exitCode, r.exitCode, r.stderr)
	var expected, actual map[string]any
	require.NoError(t, json.Unmarshal([]byte(expectedFields), &expected))
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &actual), r.stdout)
	for field, value := range expected {
		require.Equal(t, value, actual[field], "field %s of %s", field, r.stdout)
	}
	return actual
}

func requireSuccess(t *testing.T, line, expectedFields string) map[string]any {
	t.Helper()
	return runCommand(t, line+" -o json", "").requireFields(t, 0, expectedFields)
}

func requireFailure(t *testing.T, line string, exitCode int, message string) {
	t.Helper()
	result := runCommand(t, line, "")
	require.Equal(t, exitCode, result.exitCode, "%s: %s", line, result.stderr)
	require.Contains(t, result.stderr, message, line)
}

func requireTable(t *testing.T, line, pattern string) {
	t.Helper()
	result := runCommand(t, line, "")
	require.Zero(t, result.exitCode, result.stderr)
	require.Regexp(t, pattern, result.stdout)
}
