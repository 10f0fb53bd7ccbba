package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// controlPartition silences a host's session in both directions.
var controlPartition = &simv1.HostFault{CutControlIn: true, CutControlOut: true}

// setHostFault replaces the fault of hosts; nil ends it.
func (c *cluster) setHostFault(fault *simv1.HostFault, hosts ...uint32) {
	c.t.Helper()
	for _, host := range hosts {
		require.NoError(c.t, getError(c.getSimulator(host).SetHostFault(c.t.Context(),
			&simv1.SetHostFaultRequest{Hosts: []uint32{host}, Fault: fault})))
	}
}

// recordFault tells the checker of a fault of the named processes, which have one role, until recordEnd is called.
func (c *cluster) recordFault(kind simv1.FaultKind, names ...string) (recordEnd func()) {
	role := simv1.Role(simv1.Role_value["ROLE_"+strings.ToUpper(string(c.getProcess(names[0]).Role))])
	fault := &simv1.Fault{Kind: kind, Role: role, Targets: names, StartTime: history.Now()}
	c.recording.AddFault(fault)
	return func() {
		fault.EndTime = history.Now()
		c.recording.AddFault(fault)
	}
}

func (c *cluster) injectFault(kind simv1.FaultKind, apply, revert func(...string) error, names []string) (undo func()) {
	recordEnd := c.recordFault(kind, names...)
	require.NoError(c.t, apply(names...))
	return func() {
		c.t.Helper()
		require.NoError(c.t, revert(names...))
		c.waitForReadiness(names...)
		recordEnd()
	}
}

func (c *cluster) waitForReadiness(names ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(c.t, c.WaitUntilReady(ctx, names...))
}

// kill sends SIGKILL. restart returns when the processes are ready again.
func (c *cluster) kill(names ...string) (restart func()) {
	return c.injectFault(simv1.FaultKind_FAULT_KIND_KILL, c.Kill, c.Start, names)
}

// terminate sends SIGTERM and waits for the exit. restart returns when the processes are ready again.
func (c *cluster) terminate(names ...string) (restart func()) {
	return c.injectFault(simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP, c.Stop, c.Start, names)
}

// pause sends SIGSTOP. resume returns when the processes are ready again.
func (c *cluster) pause(names ...string) (resume func()) {
	return c.injectFault(simv1.FaultKind_FAULT_KIND_PAUSE, c.Pause, c.Resume, names)
}

// dialedInput matches what a process receives on the connections that it opened: for a replica, its
// feed and member links.
const dialedInput = "ip daddr $process tcp dport >= 32768"

// dropPackets silently drops the packets that match any of the nftables expressions, in which $process is the
// address of the named process. It skips the test if there is no private network namespace or no nft.
func (c *cluster) dropPackets(name string, expressions ...string) (heal func()) {
	c.t.Helper()
	if _, err := exec.LookPath("nft"); err != nil || namespaceErr != nil {
		c.t.Skipf("packet filters are unavailable: nft: %v; network namespace: %v", err, namespaceErr)
	}
	runScript := func(script string) {
		command := exec.Command("nft", "--file", "-")
		command.Stdin = strings.NewReader(script)
		output, err := command.CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
	table := "fault_" + rand.Text()
	recordEnd := c.recordFault(simv1.FaultKind_FAULT_KIND_PARTITION, name)
	runScript(fmt.Sprintf("define process = %s\ntable ip %s {\nchain input {\ntype filter hook input priority 0\n%s drop\n}\n}\n",
		c.getProcess(name).IP, table, strings.Join(expressions, " drop\n")))
	return func() {
		runScript("delete table ip " + table + "\n")
		recordEnd()
	}
}
