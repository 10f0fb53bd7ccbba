package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousRelease has feature version 4.
const previousRelease = "563cfc69"

// buildPreviousRelease returns a directory with the programs of previousRelease.
var buildPreviousRelease = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(temporaryDirectory, previousRelease)
	archivePath := directory + ".tar"
	if err := runProgram("..", "git", "archive", "--prefix", previousRelease+"/", "--output", archivePath, previousRelease); err != nil {
		return "", fmt.Errorf("this test needs the git history; run 'git fetch --unshallow': %w", err)
	}
	if err := runProgram(temporaryDirectory, "tar", "--extract", "--file", archivePath); err != nil {
		return "", err
	}
	// With -trimpath, the build cache does not depend on the directory.
	return filepath.Join(directory, "bin"), buildPrograms(directory, filepath.Join(directory, "bin"), "-trimpath")
})

// getPreviousPrograms precedes t.Parallel, so that the build does not starve the other tests' clusters.
func getPreviousPrograms(t *testing.T) (directory string) {
	directory, err := buildPreviousRelease()
	require.NoError(t, err)
	return directory
}

func TestStateOfThePreviousReleaseHasAnEmptyPlan(t *testing.T) {
	previousDirectory := getPreviousPrograms(t)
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

func TestRenameReplacesAPortUntilTheClusterIsFinalized(t *testing.T) {
	previousDirectory := getPreviousPrograms(t)
	t.Parallel()
	w := openWorkspace(t, startCluster(t, previousDirectory)).withDualStackTenant()
	configure := func(name, host, subnet string) string {
		return editText(dualStackPort, `= "db"`, `= "`+name+`"`, "host-1", host, "subnet-2", subnet) + egressRoute
	}
	w.runCommand("fathom subnet create other -t acme --prefix 10.1.0.0/24")
	w.applyConfiguration(configure("db", "host-1", "subnet-2"))
	checkUnfinalizedCluster := func(name, newName, host, subnet string) {
		w.applyInPlace(configure(name, host, subnet))
		require.Equal(t, host, w.getPort(name).Host)
		w.requireRefusal(configure(newName, "absent", subnet), "no such host")

		w.writeFile("main.tf", configure(newName, host, subnet))
		w.useToken("reader-"+name, "--read-only --operator")
		require.Contains(t, w.runCommand("tofu plan"), "1 to add, 1 to change, 1 to destroy")
		w.useToken("scheduler-"+name, "--scheduler")
		require.Contains(t, w.runCommand("tofu plan -target fathom_port.db"), "1 to add, 0 to change, 1 to destroy")
		w.configureProvider("")
		output := w.applyConfiguration(configure(newName, host, subnet))
		require.Contains(t, output, fmt.Sprintf(`%q -> %q # forces replacement`, name, newName))
		require.Contains(t, output, "fathom cluster finalize")
	}
	checkUnfinalizedCluster("db", "sql", "host-2", "other")

	t.Log("the processes are upgraded")
	require.NoError(t, w.cluster.stop())
	w.cluster.binaryDirectory = binaryDirectory
	w.restartHosts()
	checkUnfinalizedCluster("sql", "postgres", "host-3", "subnet-2")

	w.runCommand("fathom cluster finalize")
	w.applyInPlace(configure("db", "host-1", "subnet-2"))
}
