package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildRelease returns a directory with the programs of commit.
func buildRelease(t *testing.T, commit string) string {
	directory := filepath.Join(temporaryDirectory, commit)
	if _, err := os.Stat(filepath.Join(directory, "bin")); err == nil {
		return filepath.Join(directory, "bin")
	}
	archivePath := directory + ".tar"
	require.NoError(t, runProgram("..", "git", "archive", "--prefix", commit+"/", "--output", archivePath, commit),
		"this test needs the git history; run 'git fetch --unshallow'")
	require.NoError(t, runProgram(temporaryDirectory, "tar", "--extract", "--file", archivePath))
	// With -trimpath, the build cache does not depend on the directory.
	require.NoError(t, buildPrograms(directory, filepath.Join(directory, "bin"), "-trimpath"))
	return filepath.Join(directory, "bin")
}

// The builds precede t.Parallel, so that they do not starve the other tests' clusters.
func TestStateOfAnEarlierReleaseHasAnEmptyPlan(t *testing.T) {
	for name, commit := range map[string]string{"release-4": "563cfc69", "release-5": "03af52c4"} {
		t.Run(name, func(t *testing.T) { checkEarlierState(t, buildRelease(t, commit)) })
	}
}

func checkEarlierState(t *testing.T, previousDirectory string) {
	w := newWorkspace(t)
	example, err := os.ReadFile("testdata/network.tf")
	require.NoError(t, err)
	const ports = `
	resource "fathom_port" "vm" {
		count     = 4
		tenant    = fathom_subnet.main.tenant
		name      = "vm-${count.index}"
		addresses = [null, ["10.0.0.21"], ["10.0.0.22"], [" 10.0.0.23"]][count.index]
		subnets   = [null, ["main"], null, [" main "]][count.index]
	}`
	configuration := string(example) + ports
	w.selectPrograms(previousDirectory)
	w.applyConfiguration(configuration)
	t.Log("one port is imported, and one is replaced, which leaves its check in the private state")
	w.runCommand("tofu state rm 'fathom_port.vm[3]' && tofu import 'fathom_port.vm[3]' acme/vm-3")
	w.runCommand("tofu apply -auto-approve -replace fathom_port.web")

	w.selectPrograms(binaryDirectory)
	w.runCommand("tofu plan -detailed-exitcode -refresh=false")
	w.requireEmptyPlan()

	t.Log("a port of that state gets its first subnets and another address")
	configuration = editText(configuration, "10.0.0.22", "10.0.0.32", `null, [" main "]`, `["main"], [" main "]`, `"vm-`, `"new-`)
	w.applyInPlace(configuration)
	require.Equal(t, []string{"10.0.0.32"}, w.getPort("new-2").Addresses)

	t.Log("the previous release reads the new state")
	w.selectPrograms(previousDirectory)
	w.requireEmptyPlan()
}
