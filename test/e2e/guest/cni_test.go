package guest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// cniRuntime runs fathom-cni through cnitool, with one network for each host of a cluster.
type cniRuntime struct {
	namespace
	directory string
}

func newCNIRuntime(c *cluster) *cniRuntime {
	r := &cniRuntime{namespace{t: c.t}, c.t.TempDir()}
	build := exec.Command("go", "build", "-o", r.directory+"/", "../../../cmd/fathom-cni",
		"github.com/containernetworking/cni/cnitool")
	output, err := build.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	for _, h := range c.hosts {
		r.writeNetwork(h.Name, h.Name, h)
	}
	return r
}

// writeNetwork defines a network whose ports are bound to hostName, and attached through the agent of local.
func (r *cniRuntime) writeNetwork(name, hostName string, local *host) {
	config := fmt.Sprintf(`{"cniVersion": "1.1.0", "name": %q, "plugins": [{"type": "fathom-cni", "tenant": "acme",
		"host": %q, "tags": ["pod"], "config": %q, "socket": %q, "capabilities": {"ips": true}}]}`,
		name, hostName, local.cluster.GetClientConfigPath(), local.socketPath)
	require.NoError(r.t, os.WriteFile(filepath.Join(r.directory, name+".conflist"), []byte(config), 0o644))
}

// buildCommandLine returns a script that runs cnitool with its cache, /var/lib/cni, in the test's directory.
func (r *cniRuntime) buildCommandLine(action, network string, container namespace) string {
	const script = "unshare --mount sh -c 'mount --bind %[1]s /var/lib && CNI_PATH=%[1]s NETCONFPATH=%[1]s %[1]s/cnitool %s %s /run/netns/%s'"
	return fmt.Sprintf(script, r.directory, action, network, container.name)
}

func (r *cniRuntime) runAction(action, network string, container namespace) string {
	r.t.Helper()
	return r.run("%s", r.buildCommandLine(action, network, container))
}

func (r *cniRuntime) requireFailure(action, network string, container namespace, expectedMessage string) {
	r.t.Helper()
	output, err := r.try("%s", r.buildCommandLine(action, network, container))
	require.Error(r.t, err)
	require.Contains(r.t, output, expectedMessage)
}

func TestCNIPluginConnectsContainers(t *testing.T) {
	c := startCluster(t, "")
	r := newCNIRuntime(c)
	clientNetwork := c.hosts[0].Name
	serverNetwork := c.hosts[1].Name
	client := createNamespace(t)
	server := createNamespace(t)
	requirePortCount := func(expected int) {
		t.Helper()
		require.EqualValues(t, expected, c.runFathom("tenant get acme")["port_count"])
	}

	r.runAction("status", clientNetwork, client)
	r.runAction("add", clientNetwork, client)
	var result current.Result
	output := r.run(`CAP_ARGS='{"ips": ["10.0.1.7/24", "fd00::7"]}' %s`, r.buildCommandLine("add", serverNetwork,
		server))
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Len(t, result.IPs, 2)
	require.Len(t, result.Routes, 2)
	require.Equal(t, "10.0.1.7/24 10.0.1.1", fmt.Sprint(&result.IPs[0].Address, result.IPs[0].Gateway))
	client.run("ping -c 1 -W 20 10.0.1.7 && ping -c 1 -W 20 fd00::7")

	r.runAction("check", serverNetwork, server)
	server.run("ip address flush dev eth0")
	r.requireFailure("check", serverNetwork, server, "lacks the address 10.0.1.7")
	r.requireFailure("add", clientNetwork, client, "already")
	requirePortCount(2)

	r.runAction("del", serverNetwork, server)
	r.runAction("del", serverNetwork, server)
	server.run("! ip link show eth0")
	requirePortCount(1)

	r.writeNetwork("wrong-host", c.hosts[2].Name, c.hosts[1])
	r.requireFailure("add", "wrong-host", server, "not bound")
	requirePortCount(1)

	// Without its cache the runtime does not know the container, so only the plugin can find its port.
	require.NoError(t, os.RemoveAll(filepath.Join(r.directory, "cni")))
	r.runAction("gc", clientNetwork, client)
	requirePortCount(0)
}

func BenchmarkCNI(b *testing.B) {
	c := startCluster(b, "")
	c.runFathom("tenant delete acme --force")
	c.runFathom("tenant create acme --subnet 10.0.0.0/16 --subnet fd00::/64")
	r := newCNIRuntime(c)
	for _, containerCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(containerCount), func(b *testing.B) {
			var containers []namespace
			for range containerCount {
				containers = append(containers, createNamespace(b))
			}
			measureAction := func(action string) {
				var group errgroup.Group
				group.SetLimit(10)
				startTime := time.Now()
				for index, container := range containers {
					group.Go(func() error {
						if output, err := r.try("%s", r.buildCommandLine(action, c.hosts[index%len(c.hosts)].Name,
							container)); err != nil {
							return fmt.Errorf("%w: %s", err, output)
						}
						return nil
					})
				}
				require.NoError(b, group.Wait())
				b.ReportMetric(time.Since(startTime).Seconds(), action+"-s")
			}
			for b.Loop() {
				measureAction("add")
				measureAction("del")
			}
		})
	}
}
