package guest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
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
		c.runFathom("token create %[1]s --host %[1]s --tenant acme --write-config %s", h.Name, r.getConfigPath(h.Name))
		r.writeNetwork(h.Name, h.Name, h)
	}
	return r
}

func (r *cniRuntime) getConfigPath(hostName string) string {
	return filepath.Join(r.directory, hostName+".yaml")
}

// invokePlugin runs one command for the network of h without a runtime. keys are added to the configuration.
// It returns the CNI error code, or 0, and the output.
func (r *cniRuntime) invokePlugin(command string, h *host, container namespace, keys string) (uint, string) {
	r.t.Helper()
	config := fmt.Sprintf(`{"cniVersion": "1.1.0", "name": %[1]q, "type": "fathom-cni", "tenant": "acme", "host": %[1]q,
		"config": %q, "socket": %q%s}`, h.Name, r.getConfigPath(h.Name), h.socketPath, keys)
	output, err := r.try("echo '%s' | CNI_COMMAND=%s CNI_CONTAINERID=%[3]s CNI_NETNS=/run/netns/%[3]s CNI_IFNAME=eth0 "+
		"CNI_PATH=%[4]s %[4]s/fathom-cni", config, command, container.name, r.directory)
	var failure types.Error
	if err != nil {
		require.NoError(r.t, json.Unmarshal([]byte(output), &failure), output)
	}
	return failure.Code, output
}

func (r *cniRuntime) requireCode(expected uint, command string, h *host, container namespace, keys string) string {
	r.t.Helper()
	code, output := r.invokePlugin(command, h, container, keys)
	require.Equal(r.t, expected, code, "%s: %s", command, output)
	return output
}

func (c *cluster) requirePortCount(expected int) {
	c.t.Helper()
	require.EqualValues(c.t, expected, c.runFathom("tenant get acme")["port_count"])
}

// writeNetwork defines a network whose ports are bound to hostName, and attached through the agent of local.
func (r *cniRuntime) writeNetwork(name, hostName string, local *host) {
	config := fmt.Sprintf(`{"cniVersion": "1.1.0", "name": %q, "plugins": [{"type": "fathom-cni", "tenant": "acme",
		"host": %q, "tags": ["pod"], "config": %q, "socket": %q, "capabilities": {"ips": true, "bandwidth": true}}]}`,
		name, hostName, r.getConfigPath(hostName), local.socketPath)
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
	requirePortCount := c.requirePortCount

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
	server.run("ip route delete default")
	r.requireFailure("check", serverNetwork, server, "lacks the route to 0.0.0.0/0")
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

	output = r.run(`CNI_ARGS='IP=10.0.1.8;MAC=02:00:00:00:01:08' %s`, r.buildCommandLine("add", serverNetwork, server))
	require.Contains(t, output, "10.0.1.8/24")
	require.Contains(t, server.run("ip link show eth0"), "02:00:00:00:01:08")

	t.Log("the DEL that follows a refused ADD spares the interface of another network")
	r.requireFailure("add", clientNetwork, server, "already exists")
	r.runAction("del", clientNetwork, server)
	r.runAction("check", serverNetwork, server)
	requirePortCount(2)
}

func TestCNIPluginCollectsOnlyGarbage(t *testing.T) {
	c := startCluster(t, "")
	r, h := newCNIRuntime(c), c.hosts[0]
	listed, unlisted, dead := createNamespace(t), createNamespace(t), createNamespace(t)
	for _, container := range []namespace{listed, unlisted, dead} {
		r.requireCode(0, "ADD", h, container, "")
	}
	dead.run("ip link delete eth0")
	waitUntil(t, "the agent notices the deletion", func() bool {
		return slices.ContainsFunc(h.getStatus().Ports, func(port *agentv1.Port) bool { return port.Device == "" })
	})
	r.requireCode(0, "GC", h, listed, "")
	c.requirePortCount(2)
	r.requireCode(0, "GC", h, listed, fmt.Sprintf(`, "cni.dev/valid-attachments": [{"containerID": %q, "ifname": "eth0"}]`,
		listed.name))
	c.requirePortCount(1)
	r.requireCode(0, "CHECK", h, listed, "")

	t.Log("DEL after the port was deleted")
	port := c.runFathom("port list --tenant acme")["ports"].([]any)[0].(map[string]any)
	c.runFathom("port delete %s --tenant acme --wait", port["name"])
	r.requireCode(types.ErrInternal, "CHECK", h, listed, "")
	r.requireCode(0, "DEL", h, listed, "")
	listed.run("! ip link show eth0")
}

func TestCNIPluginWithoutItsAgent(t *testing.T) {
	c := startCluster(t, "")
	r, h := newCNIRuntime(c), c.hosts[0]
	running, added := createNamespace(t), createNamespace(t)
	r.requireCode(0, "ADD", h, running, "")
	require.NoError(t, c.Stop(h.Name))
	r.requireCode(types.ErrTryAgainLater, "ADD", h, added, "")
	c.requirePortCount(1)
	r.requireCode(51, "STATUS", h, added, "")
	r.requireCode(types.ErrTryAgainLater, "GC", h, added, "")
	r.requireCode(0, "DEL", h, running, "")
	running.run("! ip link show eth0")
	c.requirePortCount(0)
	c.startProcesses(h.Name)
	r.requireCode(0, "ADD", h, added, "")
}

func TestCNIPluginWithoutAQuorum(t *testing.T) {
	c := startCluster(t, "")
	r, h := newCNIRuntime(c), c.hosts[0]
	r.run("sed -i 's/^timeout:.*/timeout: 2s/' %s", r.getConfigPath(h.Name))
	container := createNamespace(t)
	r.requireCode(0, "ADD", h, container, "")
	require.NoError(t, c.Stop("controller-1"))
	r.requireCode(50, "STATUS", h, container, "")
	r.requireCode(0, "CHECK", h, container, "")
	r.requireCode(types.ErrTryAgainLater, "DEL", h, container, "")
	container.run("! ip link show eth0")
	r.requireCode(types.ErrTryAgainLater, "ADD", h, container, "")
	c.startProcesses("controller-1")

	t.Log("ADD replaces the port that the failed DEL left")
	waitUntil(t, "the plugin is ready", func() bool {
		code, _ := r.invokePlugin("STATUS", h, container, "")
		return code == 0
	})
	r.requireCode(0, "ADD", h, container, "")
	c.requirePortCount(1)
}

func TestCNIPluginInAChain(t *testing.T) {
	c := startCluster(t, "")
	r, h := newCNIRuntime(c), c.hosts[0]
	output := r.requireCode(0, "ADD", h, createNamespace(t), `, "prevResult": {"cniVersion": "1.1.0", "interfaces": [{"name": "lo"}]},
		"runtimeConfig": {"bandwidth": {"ingressRate": 8000000, "egressRate": 4000000}}`)
	var result current.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, "lo", result.Interfaces[0].Name)
	require.Equal(t, "eth0", result.Interfaces[*result.IPs[0].Interface].Name)
	require.Contains(t, r.run("tc qdisc show dev %s", result.Interfaces[1].Name), "rate 8Mbit")
	port := c.runFathom("port list --tenant acme")["ports"].([]any)[0].(map[string]any)
	require.EqualValues(t, 4_000_000, port["max_bits_per_second"])

	// This is the first step of the bandwidth plugin's egress limit, which the agent would not enforce.
	output, err := r.try("tc qdisc add dev %s ingress", result.Interfaces[1].Name)
	require.Error(t, err)
	require.Regexp(t, "Exclusivity flag on|File exists", output)
}

func TestCNIPluginFollowsAReplacedCA(t *testing.T) {
	c := startCluster(t, "")
	r := newCNIRuntime(c)
	for _, step := range []string{"add", "activate", "retire"} {
		c.runFathom("certificate ca %s --timeout 2m", step)
	}
	r.requireCode(0, "ADD", c.hosts[0], createNamespace(t), "")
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

func TestCNIPluginMatchesTheInterface(t *testing.T) {
	c := startCluster(t, "")
	r, h := newCNIRuntime(c), c.hosts[0]
	runCase := func(name string, check func(r *cniRuntime, container namespace)) {
		t.Run(name, func(t *testing.T) { check(&cniRuntime{namespace{t: t}, r.directory}, createNamespace(t)) })
	}
	runCase("RequestedAddressIsInTheSubnets", func(r *cniRuntime, container namespace) {
		const keys = `, "subnets": ["subnet-1", "subnet-3"], "runtimeConfig": {"ips": [%q]}`
		r.requireCode(types.ErrInvalidNetworkConfig, "ADD", h, container, fmt.Sprintf(keys, "10.0.1.7"))
		c.requirePortCount(0)
		require.Contains(r.t, r.requireCode(0, "ADD", h, container, fmt.Sprintf(keys, "10.0.0.7")), "fd00::")
	})
	runCase("ResultHasOnlyInstalledRoutes", func(r *cniRuntime, container namespace) {
		container.run("ip link set lo up && ip route add default dev lo")
		result := r.requireCode(0, "ADD", h, container, "")
		r.requireCode(0, "CHECK", h, container, `, "prevResult": `+result)
	})
	runCase("DELRemovesTheInterfaceOfAnInterruptedADD", func(r *cniRuntime, container namespace) {
		const mac = "02:00:00:00:01:09"
		r.requireCode(0, "ADD", h, container, fmt.Sprintf(`, "runtimeConfig": {"mac": %q}`, mac))
		container.run("ip link delete eth0 && ip link add eth0 address %s type veth", mac)
		r.requireCode(0, "DEL", h, container, "")
		container.run("! ip link show eth0")
	})
	require.NoError(t, c.Pause(c.ListNames(inventory.Frontend)...))
	waitUntil(t, "STATUS fails without a responsive frontend", func() bool {
		code, _ := r.invokePlugin("STATUS", h, namespace{}, "")
		return code == 50
	})
}
