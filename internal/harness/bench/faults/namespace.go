package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netlink"
)

// ErrNeedsNamespace means that the process must be repeated by NewNamespaceCommand.
var ErrNeedsNamespace = errors.New("faults of a process's packets or disk need private network and mount namespaces")

// namespaceVariable is set for a process that NewNamespaceCommand started.
const namespaceVariable = "FATHOM_BENCH_NAMESPACE"

// NewNamespaceCommand returns a command that runs this binary with arguments in new network and
// mount namespaces, and in a new user namespace unless the user is root.
func NewNamespaceCommand(arguments ...string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		Pdeathsig:    syscall.SIGTERM,
	}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return command, nil
}

// enableLoopback brings up the loopback device of a new namespace. Every namespace in use has that
// device up already, so the check keeps a Network from changing the machine's own routing.
func enableLoopback() error {
	if os.Getenv(namespaceVariable) == "" {
		return ErrNeedsNamespace
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if loopback.Attrs().RawFlags&syscall.IFF_UP != 0 {
		return fmt.Errorf("%s is set, but the network namespace is already in use", namespaceVariable)
	}
	return netlink.LinkSetUp(loopback)
}
