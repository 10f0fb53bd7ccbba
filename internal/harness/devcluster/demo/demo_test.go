package demo_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/devcluster/demo"
)

func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	m.Run()
}

func TestDemoPrintsItsResultsAndRemovesItsCluster(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var output strings.Builder
	require.NoError(t, demo.Run(t.Context(), &output), &output)
	_, outageOutput, hasOutageStep := strings.Cut(output.String(), "\n5. ")
	require.True(t, hasOutageStep)
	require.Contains(t, outageOutput, "(globex/db): 20 sent, 20 answered")
	require.Contains(t, outageOutput, "(acme/db): 1000 sent, 0 answered")
	remainingEntries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remainingEntries)
}
