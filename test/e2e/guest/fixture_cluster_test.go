package guest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/internal/agent/agentclient"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	waitTimeout = time.Minute
	genevePort  = 6081

	// Frontend flags that keep flows on one path.
	offloadNever   = "--offload-policy off"
	offloadForever = "--offload-min-hold 1h --offload-max-hold 1h"
)

var lastNameNumber atomic.Int64

// generateName returns a name for a device, a namespace or a socket that no parallel test uses.
func generateName(prefix string) string { return fmt.Sprint(prefix, lastNameNumber.Add(1)) }

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// cluster is a local cluster with three real agents and the dual-stack tenant acme.
type cluster struct {
	*devcluster.Cluster
	t     testing.TB
	hosts []*host
}

type host struct {
	inventory.Process
	cluster    *cluster
	socketPath string
}

func startCluster(t testing.TB, frontendFlags string) *cluster {
	return startClusterWithMTU(t, frontendFlags, geneve.DefaultUnderlayMTU)
}

func startClusterWithMTU(t testing.TB, frontendFlags string, underlayMTU int) *cluster {
	test, isTest := t.(*testing.T)
	if skipReason != nil && isTest {
		t.Skip(skipReason)
	}
	require.NoError(t, skipReason) // A skipped benchmark prints no reason.
	missingTools := slices.DeleteFunc(slices.Clone(requiredTools), func(tool string) bool {
		_, err := exec.LookPath(tool)
		return err == nil
	})
	require.Empty(t, missingTools, "test/setup.sh installs these programs")
	if isTest {
		test.Parallel()
	}
	created, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 2, TenantShardCount: 1, UnderlayMTU: underlayMTU,
		ExtraArguments: map[inventory.Role][]string{inventory.Frontend: strings.Fields(frontendFlags)},
	})
	require.NoError(t, err)
	c := &cluster{Cluster: created, t: t}
	t.Cleanup(func() {
		names := c.ListNames(append([]inventory.Role{"agent"}, inventory.Roles...)...)
		if t.Failed() {
			c.printLogsOfStoppedProcesses(names)
		}
		assert.NoError(t, c.Kill(names...))
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, c.Up(ctx))
	for range 3 {
		c.addHost()
	}
	c.createTenant("acme")
	return c
}

func (c *cluster) createTenant(name string) {
	c.runFathom("tenant create %s --subnet 10.0.0.0/24 --subnet 10.0.1.0/24 --subnet fd00::/64 --subnet fd00:1::/64",
		name)
}

func (c *cluster) addHost() {
	ip := c.Processes[len(c.Processes)-1].IP.Next()
	name := generateName("agent-")
	h := &host{cluster: c, socketPath: "/run/" + name + ".sock", Process: inventory.Process{
		Name:           name,
		Role:           "agent",
		IP:             ip,
		Address:        netip.AddrPortFrom(ip, genevePort),
		MetricsAddress: netip.AddrPortFrom(ip, inventory.FirstPort),
		DataDirectory:  filepath.Join(c.Directory, "data", name),
	}}
	h.Arguments = []string{
		"agent", "--credentials", name, "--data-dir", h.DataDirectory, "--socket", h.socketPath, "--metrics-address",
		h.MetricsAddress.String(),
	}
	c.runFathom("host enroll %s --underlay-address %s --credentials %s", name, h.Address,
		filepath.Join(c.Directory, name))
	c.Processes = append(c.Processes, h.Process)
	c.hosts = append(c.hosts, h)
	c.startProcesses(name)
}

// startProcesses returns when the named processes are ready.
func (c *cluster) startProcesses(names ...string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(c.t, c.Start(names...))
	require.NoError(c.t, c.WaitUntilReady(ctx, names...))
}

// printLogsOfStoppedProcesses prints the end of each log, because the cluster's directory may not outlast the test.
func (c *cluster) printLogsOfStoppedProcesses(names []string) {
	const maxLogLength = 16 << 10
	for _, name := range names {
		if state, _ := c.GetState(name); state == devcluster.Stopped {
			content, err := os.ReadFile(c.GetLogPath(name))
			assert.NoError(c.t, err)
			c.t.Logf("%s is not running, and its log ends with:\n%s", name, content[max(0, len(content)-maxLogLength):])
		}
	}
}

// tryFathom runs a client command, and returns its JSON output or its standard error.
func tryFathom(ctx context.Context, commandLine string) (result map[string]any, err error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, os.Args[0], strings.Fields(commandLine+" --timeout 40s -o json")...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("fathom %s: %w: %s", commandLine, err, &stderr)
	}
	return result, json.Unmarshal(stdout.Bytes(), &result)
}

func (c *cluster) runFathom(format string, arguments ...any) map[string]any {
	c.t.Helper()
	result, err := tryFathom(c.t.Context(), fmt.Sprintf(format, arguments...)+" --config "+c.GetClientConfigPath())
	require.NoError(c.t, err)
	return result
}

// blockDirectPath drops the datagrams between two hosts until the returned function is called.
func (c *cluster) blockDirectPath(first, second *host) (unblock func()) {
	table := generateName("block")
	underlay := namespace{t: c.t}
	underlay.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }; "+
		"add rule ip %[1]s input ip saddr { %[2]s, %[3]s } ip daddr { %[2]s, %[3]s } udp dport %[4]d drop'", table,
		first.IP, second.IP, genevePort)
	return func() { underlay.run("nft delete table ip %s", table) }
}

func (h *host) tryFathom(format string, arguments ...any) (map[string]any, error) {
	return tryFathom(h.cluster.t.Context(), fmt.Sprintf(format, arguments...)+" --socket "+h.socketPath)
}

func (h *host) runFathom(format string, arguments ...any) map[string]any {
	h.cluster.t.Helper()
	result, err := h.tryFathom(format, arguments...)
	require.NoError(h.cluster.t, err)
	return result
}

func (h *host) getStatus() *agentv1.Status {
	status, err := agentclient.New(h.socketPath).GetStatus(h.cluster.t.Context(), &agentv1.GetStatusRequest{})
	require.NoError(h.cluster.t, err)
	return status
}

func (h *host) restartGracefully() {
	require.NoError(h.cluster.t, h.cluster.Stop(h.Name))
	h.cluster.startProcesses(h.Name)
}

// restartWithoutFrontend waits only for the local API, because the agent cannot become ready.
func (h *host) restartWithoutFrontend() {
	require.NoError(h.cluster.t, h.cluster.Stop(h.Name))
	require.NoError(h.cluster.t, h.cluster.Start(h.Name))
	waitUntil(h.cluster.t, "the local API answers", func() bool {
		_, err := h.tryFathom("agent status")
		return err == nil
	})
}
