package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// tenantPlaceholder stands for the workspace's own tenant name in files, commands and their output. A test's further
// tenants have it as a prefix.
const tenantPlaceholder = "acme"

// shortWaitTimeout is the wait_timeout of an apply that is expected to reach it.
const shortWaitTimeout = "300ms"

// workspace is a directory in which OpenTofu manages a cluster through the built provider.
type workspace struct {
	t         testing.TB
	directory string
	cluster   *cluster
	client    *client.Client
	tenant    string
}

var workspaceCount atomic.Int32

// newWorkspace makes t parallel, and returns a workspace in the shared cluster.
func newWorkspace(t *testing.T) *workspace {
	t.Parallel()
	return openWorkspace(t, sharedCluster)
}

// newExclusiveWorkspace is newWorkspace with a cluster whose processes t may stop.
func newExclusiveWorkspace(t *testing.T) *workspace {
	t.Parallel()
	return openWorkspace(t, startCluster(t, binaryDirectory))
}

func openWorkspace(t testing.TB, c *cluster) *workspace {
	if _, err := exec.LookPath("tofu"); err != nil {
		t.Skip("these tests need OpenTofu: ", err)
	}
	fathom, err := client.Open(c.getConfigPath())
	require.NoError(t, err)
	t.Cleanup(fathom.Close)
	w := &workspace{t, t.TempDir(), c, fathom, fmt.Sprintf("tenant%05d", workspaceCount.Add(1))}
	w.selectPrograms(binaryDirectory)
	w.writeFile("provider.tf", fmt.Sprintf("terraform {\n required_providers { fathom = { source = %q } }\n}", providerAddress))
	w.configureProvider("")
	return w
}

// withDualStackTenant creates the tenant with subnet-1 (10.0.0.0/24) and subnet-2 (fd00::/64).
func (w *workspace) withDualStackTenant() *workspace {
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/24,fd00::/64")
	return w
}

// selectPrograms makes OpenTofu use the provider in directory.
func (w *workspace) selectPrograms(directory string) {
	w.writeFile("tofurc", fmt.Sprintf("provider_installation {\n dev_overrides { %q = %q }\n}", providerAddress, directory))
}

func (w *workspace) configureProvider(settings string) {
	w.writeFile("settings.tf", "provider \"fathom\" {\n"+settings+"\n}")
}

func (w *workspace) shortenWaitTimeout() {
	w.writeFile("timeout_override.tf", fmt.Sprintf(`provider "fathom" { wait_timeout = %q }`, shortWaitTimeout))
}

func (w *workspace) restoreWaitTimeout() { w.writeFile("timeout_override.tf", "") }

// useToken makes the provider use a new token with the flags of "fathom token create".
func (w *workspace) useToken(name, flags string) {
	w.runCommand(fmt.Sprintf("fathom token create acme-%[1]s --write-config %[1]s.yaml %s", name, flags))
	w.configureProvider(fmt.Sprintf(`config = "%s.yaml"`, name))
}

// reserveHost returns a host of the shared cluster that the test may cordon.
func (w *workspace) reserveHost() string {
	host := <-reservableHosts
	w.t.Cleanup(func() {
		defer func() { reservableHosts <- host }()
		w.runCommand("fathom host uncordon " + host)
	})
	return host
}

// killHosts makes every later change pending, and keeps the provider from waiting long for it. The frontend's crash
// untracks the dead hosts, which would otherwise block only the changes of their own ports.
func (w *workspace) killHosts() {
	w.runCommand("fathom dev kill simhost-1 frontend-1 && fathom dev start frontend-1")
	w.shortenWaitTimeout()
}

func (w *workspace) restartHosts() {
	require.NoError(w.t, w.cluster.start())
	w.runCommand("fathom wait --tenant acme --timeout 60s")
	w.restoreWaitTimeout()
}

func (w *workspace) writeFile(name, content string) {
	content = strings.ReplaceAll(content, tenantPlaceholder, w.tenant)
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), []byte(content), 0o644))
}

// tryCommand returns the output with single spaces between its words, because OpenTofu wraps its messages.
func (w *workspace) tryCommand(commandLine string) (string, error) {
	command := exec.Command("sh", "-c", strings.ReplaceAll(commandLine, tenantPlaceholder, w.tenant))
	command.Dir = w.directory
	command.Env = append(os.Environ(), "PATH="+w.cluster.binaryDirectory+":"+os.Getenv("PATH"),
		"FATHOM_CONFIG="+w.cluster.getConfigPath(), "TF_CLI_CONFIG_FILE=tofurc", "TF_CLI_ARGS=-no-color",
		// Each run of OpenTofu starts the provider several times, and would generate two TLS keys for each.
		"TF_DISABLE_PLUGIN_TLS=1")
	// If the test binary is killed, a write to a pipe would kill OpenTofu before it has stopped its providers.
	outputFile, err := os.Create(filepath.Join(w.directory, "output.log"))
	require.NoError(w.t, err)
	defer outputFile.Close()
	command.Stdout, command.Stderr = outputFile, outputFile
	err = command.Run()
	output, readErr := os.ReadFile(outputFile.Name())
	require.NoError(w.t, readErr)
	return strings.ReplaceAll(strings.Join(strings.Fields(string(output)), " "), w.tenant, tenantPlaceholder), err
}

func (w *workspace) runCommand(commandLine string) string {
	w.t.Helper()
	output, err := w.tryCommand(commandLine)
	require.NoError(w.t, err, "%s: %s", commandLine, output)
	return output
}

// applyConfiguration requires that the next plan is empty.
func (w *workspace) applyConfiguration(configuration string) string {
	w.t.Helper()
	w.writeFile("main.tf", configuration)
	output := w.runCommand("tofu apply -auto-approve")
	w.requireEmptyPlan()
	return output
}

func (w *workspace) requireEmptyPlan() {
	w.t.Helper()
	w.runCommand("tofu plan -detailed-exitcode")
}

// applyInPlace is applyConfiguration, and requires that no port of the tenant is deleted.
func (w *workspace) applyInPlace(configuration string) string {
	w.t.Helper()
	expectedIDs := w.listPortIDs()
	require.NotEmpty(w.t, expectedIDs)
	output := w.applyConfiguration(configuration)
	require.Subset(w.t, w.listPortIDs(), expectedIDs, output)
	return output
}

// requireFailure requires that an apply of configuration fails, and that it deletes no port of the tenant.
func (w *workspace) requireFailure(configuration, expectedMessage string) string {
	w.t.Helper()
	expectedIDs := w.listPortIDs()
	w.writeFile("main.tf", configuration)
	output := w.runFailingApply("")
	require.Contains(w.t, output, expectedMessage)
	require.Subset(w.t, w.listPortIDs(), expectedIDs, output)
	return output
}

// requireRefusal requires that an apply of configuration fails without a write to the tenant.
func (w *workspace) requireRefusal(configuration, expectedMessage string) string {
	w.t.Helper()
	expectedVersion := w.getTenantVersion()
	output := w.requireFailure(configuration, expectedMessage)
	require.Equal(w.t, expectedVersion, w.getTenantVersion(), output)
	return output
}

func (w *workspace) runFailingApply(arguments string) string {
	w.t.Helper()
	w.shortenWaitTimeout()
	defer w.restoreWaitTimeout()
	return w.runCommand("! tofu apply -auto-approve " + arguments)
}

// getTenantVersion returns the number that every saved write increments.
func (w *workspace) getTenantVersion() uint64 {
	w.t.Helper()
	tenant, err := w.client.GetTenant(w.t.Context(), &fathomv1.GetTenantRequest{Name: w.tenant})
	require.NoError(w.t, err)
	return tenant.Version
}

func (w *workspace) getPort(name string) *fathomv1.Port {
	w.t.Helper()
	port, err := w.client.GetPort(w.t.Context(), &fathomv1.GetRequest{Tenant: w.tenant, Name: name})
	require.NoError(w.t, err)
	return port
}

// listPortIDs returns no ID if the tenant is absent.
func (w *workspace) listPortIDs() []uint64 {
	w.t.Helper()
	page, err := w.client.ListPorts(w.t.Context(), &fathomv1.ListRequest{Tenant: w.tenant})
	require.NoError(w.t, ignoreNotFound(err))
	require.Empty(w.t, page.GetNextPageToken())
	ids := []uint64{}
	for _, port := range page.GetPorts() {
		ids = append(ids, port.Id)
	}
	slices.Sort(ids)
	return ids
}

// editText replaces all occurrences in text, given pairs of old and new strings. Each old string must occur.
func editText(text string, pairs ...string) string {
	for index := 0; index < len(pairs); index += 2 {
		if !strings.Contains(text, pairs[index]) {
			panic(fmt.Sprintf("%q does not occur in %s", pairs[index], text))
		}
	}
	return strings.NewReplacer(pairs...).Replace(text)
}
