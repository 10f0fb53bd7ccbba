// Package previousrelease gives tests the release from which this one upgrades. build.sh says where it comes from.
package previousrelease

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
)

// FeatureVersion is the highest version that the previous release supports.
const FeatureVersion = feature.Latest - 1

// Release is a built release.
type Release struct {
	// Program is the absolute path of its fathom command.
	Program string
	// Name is what its daemons declare.
	Name string
}

// Load returns the previous release, and builds it if no earlier call has. A test calls it after t.Parallel, so that the
// other tests do not wait for the build.
func Load(t testing.TB) Release {
	t.Helper()
	packageDirectory := runProgram(t, "go", "list", "-f", "{{.Dir}}", "fathom.example/fathom/test/previousrelease")
	program := filepath.Join(runProgram(t, filepath.Join(packageDirectory, "build.sh")), "fathom")
	name, _, _ := strings.Cut(strings.TrimPrefix(runProgram(t, program, "--version"), "fathom version "), " ")
	return Release{Program: program, Name: name}
}

func runProgram(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, program)
	return strings.TrimSpace(string(output))
}
