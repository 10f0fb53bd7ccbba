package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// requireNewOffload adds a heavy flow to a tenant whose path was the gateways, and waits until it is direct.
func (n *tenant) requireNewOffload() {
	n.t.Helper()
	n.path = history.PathDirect
	definition := n.newServerFlow(80)
	definition.SourcePort++
	n.startFlow(definition).waitForPath(n.server, history.PathDirect)
}

func TestDiagnosticCommandsShowLiveStateWithoutAQuorum(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	l.kill("controller-1", "controller-2")
	l.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(l.getStatus(t, l.api).Problems), "no contact with a quorum")
	})

	// The flow is offloaded after the loss of the quorum, so only live answers of the frontends can show it.
	n := l.tenants[0]
	n.requireNewOffload()

	status := l.runCommand(0, "status")
	require.Subset(t, status["problems"], []any{
		"controller controller-1 is unreachable", "controller controller-2 is unreachable",
	})
	trace := []string{"trace", "--tenant", n.name, "--from", "client", "--to", "server", "--protocol", "tcp", "--port"}
	allowed := l.runCommand(0, append(trace, "80")...)
	require.Subset(t, allowed, map[string]any{"verdict": "deliver", "path": "direct"})
	require.Subset(t, l.runCommand(0, append(trace, "22")...),
		map[string]any{"verdict": "drop", "reason": "ingress_denied"})
	flows := l.runCommand(0, "flow", "list", "--host", formatHostName(n.clientHost))
	require.Len(t, flows["flows"], 1)
	require.Subset(t, flows["flows"].([]any)[0], map[string]any{
		"tenant":    n.name,
		"port":      "client",
		"peer_port": "server",
	})
	require.Len(t, l.runCommand(0, "flow", "list", "--tenant", l.tenants[1].name)["flows"], 1,
		"rows for a flow that is heavy in both directions")
	host := l.runCommand(0, "host", "get", formatHostName(n.clientHost))
	require.Equal(t, true, host["connected"])
	require.Len(t, host["direct_rules"], 1)
	for _, output := range []map[string]any{status, allowed, flows, host} {
		require.Positive(t, output["staleness_ms"], output)
	}
	l.requireNoLoss(0)
}

func TestReplicasRestartFromPeersWithoutControllers(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	restartControllers := l.kill(l.ListNames(inventory.Controller)...)
	for _, name := range l.ListNames(inventory.Gateway, inventory.Frontend) {
		l.terminate(name)()
	}
	l.waitForPortNames()
	l.tenants[0].requireNewOffload()

	restartControllers()
	l.requireNewVMsAnswer()
	l.requireNoLoss(0)
	l.requireEnforcement()
}
