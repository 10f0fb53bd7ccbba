// Package e2e tests whole clusters of real processes with simulated VMs.
//
// Each test has its own cluster, and records every write, version report and packet. A test asserts
// the result that it is about; when it ends, the checker also judges the whole record against
// docs/guarantees.md. A failed test keeps its logs and record if `go test` has the flag -artifacts.
package e2e

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/vishvananda/netlink"

	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/bench/faults"
)

// namespaceErr is nil if the tests run in their own network namespace, where they may filter packets.
var namespaceErr error

// TestMain lets the test binary act as the fathom command, and runs the tests in a new network namespace if it can.
func TestMain(m *testing.M) {
	installPanicInjector()
	clitest.RunSubcommandIfPresent()
	exitCode, err := runInNamespace(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

func runInNamespace(m *testing.M) (exitCode int, err error) {
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return 0, err
	}
	// Only a new namespace has its loopback device down.
	if loopback.Attrs().Flags&net.FlagUp == 0 {
		if err := netlink.LinkSetUp(loopback); err != nil {
			return 0, err
		}
		return runTests(m)
	}
	command, err := faults.NewNamespaceCommand(os.Args[1:]...)
	if err != nil {
		return 0, err
	}
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	namespaceErr = command.Start()
	if namespaceErr != nil {
		return runTests(m)
	}
	return 0, command.Wait()
}

func runTests(m *testing.M) (exitCode int, err error) {
	const maxDaemonCoreCount = 4
	coreCount := runtime.GOMAXPROCS(0)
	// Each parallel test is one cluster, which mostly needs a fraction of a core. The command line overrides the flag.
	err = errors.Join(flag.Set("test.parallel", strconv.Itoa(2+coreCount/4)),
		os.Setenv("GOMAXPROCS", strconv.Itoa(min(coreCount, maxDaemonCoreCount))))
	if err != nil {
		return 0, err
	}
	return m.Run(), nil
}
