package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// waitTimeout bounds a wait for something that must happen. It is not a performance limit.
	waitTimeout  = client.MaxTimeout
	pollInterval = 100 * time.Millisecond
	// offloadThreshold is in bytes per second. It is far from the rates of both light and heavy flows.
	offloadThreshold = 100_000
	// defaultHostCount gives each packetPath two hosts in each of two simulators.
	defaultHostCount = 24
)

// cluster is a running cluster with an operator's client, bound to one test or subtest.
type cluster struct {
	*devcluster.Cluster
	t          *testing.T
	api        *client.Client
	simulators map[string]*simclient.Client
	recording  *recording
}

// startCluster marks t as parallel and starts a cluster.
func startCluster(t *testing.T, size devcluster.Size) *cluster {
	t.Parallel()
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(size))
	require.NoError(t, err)
	return startCreatedCluster(t, processes)
}

// addSizeDefaults makes the zero size 3 controllers, 2 frontends, 2 gateways and 2 tenant shards.
// The hosts are always divided between 2 simulators.
func addSizeDefaults(size devcluster.Size) devcluster.Size {
	size.Controllers = cmp.Or(size.Controllers, 3)
	size.Frontends = cmp.Or(size.Frontends, 2)
	size.Gateways = cmp.Or(size.Gateways, 2)
	size.Hosts = cmp.Or(size.Hosts, defaultHostCount)
	size.TenantShardCount = cmp.Or(size.TenantShardCount, 2)
	size.HostsPerSimhost = size.Hosts / 2
	size.ExtraArguments = map[inventory.Role][]string{
		inventory.Controller: size.ExtraArguments[inventory.Controller],
		inventory.Gateway:    size.ExtraArguments[inventory.Gateway],
		inventory.Frontend: slices.Concat(size.ExtraArguments[inventory.Frontend],
			[]string{"--offload-threshold", strconv.Itoa(offloadThreshold)}),
	}
	return size
}

func startCreatedCluster(t *testing.T, processes *devcluster.Cluster) *cluster {
	c := &cluster{Cluster: processes, t: t, simulators: map[string]*simclient.Client{}}
	t.Cleanup(c.killProcesses)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, c.Up(ctx))

	c.connectClients()
	c.startRecording()
	return c
}

// connectClients creates the clients of the API and of the simulators from the current client.yaml.
func (c *cluster) connectClients() {
	c.api = c.newClient(func(*client.Config) {})
	trust, err := auth.ParseTrust([]byte(c.api.Config().CACertificate))
	require.NoError(c.t, err)
	for _, process := range c.ListByRole(inventory.Simhost) {
		c.simulators[process.Name] = simclient.New(process.Address.String(), trust, c.api.Config().Token)
	}
}

// bindTo returns the same cluster with its failures reported to t.
func (c *cluster) bindTo(t *testing.T) *cluster {
	bound := *c
	bound.t = t
	return &bound
}

// startProcesses starts the named processes, and waits until they are ready.
func (c *cluster) startProcesses(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Start(names...))
	c.waitForReadiness(names...)
}

// addProcess adds a stopped controller or gateway without credentials on a new address.
// Its flags are those of the role's
// first process, except that a controller has the ports that `fathom cluster add` assigns.
func (c *cluster) addProcess(role inventory.Role) inventory.Process {
	template := c.ListByRole(role)[0]
	ip := c.Processes[len(c.Processes)-1].IP.Next()
	getAddress := func(offset uint16) netip.AddrPort { return netip.AddrPortFrom(ip, inventory.FirstPort+offset) }
	added := inventory.Process{
		Name:           fmt.Sprint(role, "-", len(c.ListByRole(role))+1),
		Role:           role,
		IP:             ip,
		Address:        getAddress(0),
		MetricsAddress: getAddress(3),
	}
	// The last occurrence of a flag wins.
	added.Arguments = slices.Concat(template.Arguments, []string{
		"--credentials", added.Name, "--metrics-address", added.MetricsAddress.String(),
	})
	if role == inventory.Gateway {
		added.Arguments = append(added.Arguments, "--underlay-address", added.Address.String())
	} else {
		added.DataDirectory = filepath.Join("data", added.Name)
		added.Arguments = append(added.Arguments, "--data-dir", added.DataDirectory,
			"--api-address", added.Address.String(), "--peer-address", getAddress(1).String(), "--feed-address",
			getAddress(2).String())
	}
	c.Processes = append(c.Processes, added)
	return added
}

// killProcesses also fails the test if a process has panicked, and prints the end of each log of a failed test.
func (c *cluster) killProcesses() {
	const printedByteCount = 1500
	names := c.ListNames(inventory.Roles...)
	assert.NoError(c.t, c.Kill(names...))
	for _, name := range names {
		log, _ := os.ReadFile(c.GetLogPath(name)) // A process that never started has no log.
		markers := []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE"}
		if !slices.ContainsFunc(c.ExtraEnvironment[inventory.Gateway], isPanicDirectory) {
			markers = append(markers, "contained an internal error")
		}
		for _, marker := range markers {
			if index := bytes.Index(log, []byte(marker)); index >= 0 {
				c.t.Errorf("%s: %s", name, log[index:min(len(log), index+4*printedByteCount)])
			}
		}
		if c.t.Failed() {
			c.t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-printedByteCount):])
		}
	}
}

func (c *cluster) getProcess(name string) inventory.Process {
	process, err := c.GetProcess(name)
	require.NoError(c.t, err)
	return process
}

func (c *cluster) getDataDirectory(name string) string {
	return filepath.Join(c.Directory, c.getProcess(name).DataDirectory)
}

func (c *cluster) getSimulator(host uint32) *simclient.Client {
	process, err := c.FindSimhost(int(host))
	require.NoError(c.t, err)
	return c.simulators[process.Name]
}

func (c *cluster) newClient(modify func(*client.Config)) *client.Client {
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(c.t, err)
	config.Timeout = waitTimeout
	modify(&config)
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

// newPinnedClient returns a client that knows only the named controller.
func (c *cluster) newPinnedClient(name string, timeout time.Duration) *client.Client {
	return c.newClient(func(config *client.Config) {
		config.Endpoints = []string{c.getProcess(name).Address.String()}
		config.Timeout = timeout
		config.FailoverTimeout = timeout
	})
}

// runCommand runs fathom in the cluster's directory, requires expectedExitCode, and returns the JSON output.
func (c *cluster) runCommand(expectedExitCode int, arguments ...string) (object map[string]any) {
	c.t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(c.t.Context(), c.Command[0], append(arguments, "-o", "json")...)
	command.Dir = c.Directory
	command.Stderr = &stderr
	command.Env = []string{client.ConfigVariable + "=" + c.GetClientConfigPath()}
	stdout, err := command.Output()
	require.Equal(c.t, expectedExitCode, command.ProcessState.ExitCode(), "fathom %s: %v: %s%s", arguments, err, stdout,
		&stderr)
	if expectedExitCode != cli.ExitNotSaved && expectedExitCode != cli.ExitFailure {
		require.NoError(c.t, json.Unmarshal(stdout, &object))
	}
	return object
}

// waitUntil repeats check until it passes.
func (c *cluster) waitUntil(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, waitTimeout, pollInterval)
}

func getError[Response any](_ Response, err error) error { return err }
