// Package guest tests real agents with the Linux network stack as the guest, and with the tools that users have:
// ping, curl, iperf3, DHCP clients and tshark. It needs root, and runs in its own network and mount namespaces.
package guest

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"fathom.example/fathom/internal/cli/clitest"
)

// isolatedVariable is set in the process that runs in the new namespaces.
const isolatedVariable = "FATHOM_GUEST_TEST_ISOLATED"

var requiredTools = []string{
	"ip", "nstat", "ping", "curl", "iperf3", "busybox", "udhcpc", "dhclient", "tshark", "nft", "ethtool", "bird", "sysctl",
	"dig", "unbound", "dnsmasq", "keepalived",
}

// skipReason says why the tests cannot run on this machine, or is nil.
var skipReason error

// TestMain lets the test binary act as the fathom command.
func TestMain(m *testing.M) {
	installPanicInjector()
	clitest.RunSubcommandIfPresent()
	if os.Getenv(isolatedVariable) != "" {
		os.Exit(m.Run())
	}
	const script = `mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /dev/shm && ip link set lo up && exec "$0" "$@"`
	command := exec.Command("sh", append([]string{"-c", script}, os.Args...)...)
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		Pdeathsig:    syscall.SIGKILL,
	}
	skipReason = startIsolated(command)
	if skipReason != nil {
		os.Exit(m.Run())
	}
	if command.Wait() != nil {
		os.Exit(1)
	}
}

func startIsolated(command *exec.Cmd) error {
	if os.Geteuid() != 0 {
		return fmt.Errorf("the tests of real guests need root to create namespaces and devices; the user ID is %d",
			os.Geteuid())
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("the tests of real guests need CAP_SYS_ADMIN to create namespaces: %w", err)
	}
	return nil
}
