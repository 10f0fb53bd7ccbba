// Package formats opens the files that released builds wrote. testdata/generate.sh records them.
package formats

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent"
	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model/feature"
)

// getFixturePath returns a file of the release that introduced the feature version release.
func getFixturePath(release feature.Version, name string) string {
	return fmt.Sprintf("testdata/release-%d/%s", release, name)
}

func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	os.Exit(m.Run())
}

func extractArchive(t *testing.T, release feature.Version, name string) string {
	directory := t.TempDir()
	output, err := exec.Command("tar", "-xzf", getFixturePath(release, name), "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

type storedCluster struct {
	*devcluster.Cluster
	t       *testing.T
	release feature.Version
}

func runForEachRelease(t *testing.T, test func(t *testing.T, c storedCluster)) {
	for release := feature.Version1; release < feature.Latest; release++ {
		t.Run(fmt.Sprint("release-", release), func(t *testing.T) { test(t, openStoredCluster(t, release)) })
	}
}

func openStoredCluster(t *testing.T, release feature.Version) storedCluster {
	// The stored addresses are fixed, so concurrent test processes take turns.
	lock, err := os.OpenFile(filepath.Join(os.TempDir(), "fathom-formats.lock"), os.O_CREATE|os.O_RDONLY, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { lock.Close() })
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))

	directory := extractArchive(t, release, "cluster.tar.gz")
	extendCertificates(t, directory)
	cluster, err := devcluster.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Kill(cluster.ListNames(inventory.Roles...)...)) })
	return storedCluster{Cluster: cluster, t: t, release: release}
}

func (c storedCluster) start() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	require.NoError(c.t, c.Up(ctx))
}

func (c storedCluster) runCommand(commandLine string) map[string]any {
	c.t.Helper()
	command := exec.Command(c.Command[0], strings.Fields(commandLine+" -o json")...)
	command.Dir = c.Directory
	command.Env = []string{client.ConfigVariable + "=" + c.GetClientConfigPath()}
	command.Stderr = c.t.Output()
	output, err := command.Output()
	require.NoError(c.t, err, "fathom %s: %s", commandLine, output)
	return decodeJSON(c.t, output)
}

func (c storedCluster) requireOutput(commandLine, expected string) {
	c.t.Helper()
	requireIncluded(c.t, decodeJSON(c.t, []byte(expected)), c.runCommand(commandLine), commandLine+": ")
}

func (c storedCluster) connectToController(process inventory.Process) *client.Client {
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(c.t, err)
	config.Endpoints = []string{process.Address.String()}
	api, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { api.Close() })
	return api
}

// waitForGatewayLinks precedes `key status`, whose output has the state of the answering controller's links. A restarted
// controller is ready before the gateways have dialed it again.
func (c storedCluster) waitForGatewayLinks() {
	for _, process := range c.ListByRole(inventory.Controller) {
		api := c.connectToController(process)
		require.EventuallyWithT(c.t, func(t *assert.CollectT) {
			status, err := api.GetPacketKeyStatus(c.t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
			require.NoError(t, err)
			require.Empty(t, status.PendingGateways)
		}, time.Minute, 50*time.Millisecond, process.Name)
	}
}

// requireRecordedOutputs repeats the recorded commands whose file names match pattern.
func (c storedCluster) requireRecordedOutputs(pattern string, ignoredFields ...string) {
	paths, err := filepath.Glob(getFixturePath(c.release, "expected/"+pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		commandLine, expected, _ := strings.Cut(string(readFile(c.t, path)), "\n")
		if commandLine == "key status" {
			c.waitForGatewayLinks()
		}
		object := decodeJSON(c.t, []byte(expected))
		for _, field := range ignoredFields {
			delete(object, field)
		}
		requireIncluded(c.t, object, c.runCommand(commandLine), commandLine+": ")
	}
}

func (c storedCluster) requireEnforcement() {
	c.requireOutput("port create added -t acme --host host-2 --wait --timeout 30s", `{"in_force": true}`)
	c.requireOutput("rule update by-number -t acme --priority 9 --wait --timeout 30s", `{"in_force": true}`)
	const ping = "dev ping --tenant acme --from web --to 10.0.0.11 --count 3 --rate 50 --protocol udp --port "
	c.requireOutput(ping+"54", `{"received": 3}`)
	c.requireOutput(ping+"53", `{"received": 0}`)
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func decodeJSON(t *testing.T, content []byte) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&object))
	return object
}

// requireIncluded requires equal values, except that objects in actual may have additional fields.
func requireIncluded(t *testing.T, expected, actual any, path string) {
	t.Helper()
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			requireIncluded(t, value, actual.(map[string]any)[key], path+"."+key)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireIncluded(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

func TestClusterDirectoryReplaysToTheSameState(t *testing.T) { runForEachRelease(t, checkReplay) }

func checkReplay(_ *testing.T, c storedCluster) {
	c.start()
	c.requireRecordedOutputs("*")
	c.requireOutput("apply -f acme.yaml", `{"changes": []}`)
	if c.release >= feature.Version5 {
		c.requireOutput("apply -f services.yaml", `{"changes": []}`)
	}
	c.requireEnforcement()
	c.requireFinalization()
}

// requireFinalization requires that the cluster serves at the oldest supported version until the operator raises it.
func (c storedCluster) requireFinalization() {
	c.requireFeatureVersion(max(c.release, feature.OldestSupported))
	c.requireOutput("cluster finalize", fmt.Sprintf(`{"feature_version": %d}`, feature.Latest))
	c.requireOutput("port update added -t acme --new-name renamed --wait --timeout 30s", `{"in_force": true}`)
	c.requireFeatureVersion(feature.Latest)
}

func (c storedCluster) requireFeatureVersion(expected feature.Version) {
	c.t.Helper()
	c.requireOutput("status", fmt.Sprintf(`{"feature_version": %d}`, expected))
}

func TestBackupRestoresTheSameResources(t *testing.T) { runForEachRelease(t, checkRestore) }

func checkRestore(t *testing.T, c storedCluster) {
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "data/controller-1")))
	c.runCommand("cluster restore backup --credentials controller-1 --data-dir data/controller-1 " +
		"--revocations-from data/controller-2")
	c.start()
	for _, noun := range []string{"subnet", "port", "rule", "route", "host", "token"} {
		c.requireRecordedOutputs(noun+"-list.txt", "version")
	}
	if c.release >= feature.Version5 {
		for _, noun := range []string{"public-address", "nat", "load-balancer"} {
			c.requireRecordedOutputs(noun+"-list.txt", "version")
		}
		// After a restore, any tenant may have a port on a host that has not confirmed its fence.
		c.runCommand("host fence fenced --stopped")
	}
	c.requireEnforcement()
	c.requireFinalization()
}

func TestAgentAddressesLoad(t *testing.T) {
	var addresses agent.Addresses
	require.NoError(t, addresses.LoadDefaults(filepath.Join(extractArchive(t, feature.Version1, "cluster.tar.gz"), "fenced")))
	require.Equal(t, "127.0.0.2:6081", addresses.UnderlayAddress.String())
	require.Len(t, addresses.Frontends, 1)
}

func TestRecordedRunGivesTheSameMeasurements(t *testing.T) {
	for _, release := range []feature.Version{feature.Version1, feature.Version4, feature.Version5} {
		t.Run(fmt.Sprint("release-", release), func(t *testing.T) { checkRecordedRun(t, release) })
	}
}

func checkRecordedRun(t *testing.T, release feature.Version) {
	directory := extractArchive(t, release, "run.tar.gz")
	loaded, err := workload.Load(filepath.Join(directory, "original-workload.yaml"), workload.Overrides{})
	require.NoError(t, err)
	require.EqualValues(t, 50, loaded.Fleet.Ports)

	expected := decodeJSON(t, readFile(t, filepath.Join(directory, "result.json")))
	result, err := bench.Check(directory, "")
	require.NoError(t, err)
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	for _, field := range []string{"host_count", "port_count", "tenant_count", "violation_count", "changes_per_second"} {
		require.Contains(t, expected, field)
		requireIncluded(t, expected[field], decodeJSON(t, encoded)[field], field)
	}
}
