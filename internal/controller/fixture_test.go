package controller_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// testTimeout bounds a wait for something that must happen. It is not a performance limit.
const testTimeout = 40 * time.Second

// TestMain lets the test binary act as the fathom command, so that the tests run every daemon as a real process.
func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	os.Exit(m.Run())
}

// testCluster is a running cluster with an operator's client.
type testCluster struct {
	*devcluster.Cluster
	client *client.Client
	// redirect, if set, modifies the configuration of each client that is not pinned to a controller.
	redirect func(*client.Config)
}

// startCluster runs one frontend, one gateway, and each host in its own process.
func startCluster(t testing.TB, controllerCount, hostCount int) *testCluster {
	return startSizedCluster(t, devcluster.Size{
		Controllers:      controllerCount,
		Frontends:        1,
		Gateways:         1,
		Hosts:            hostCount,
		HostsPerSimhost:  1,
		TenantShardCount: 2,
	})
}

func startSizedCluster(t testing.TB, size devcluster.Size) *testCluster {
	cluster, err := devcluster.Create(t.TempDir(), size)
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster}
	t.Cleanup(func() {
		require.NoError(t, cluster.Kill(cluster.ListNames(inventory.Roles...)...))
		if t.Failed() {
			for _, name := range cluster.ListNames(inventory.Controller) {
				log, _ := os.ReadFile(cluster.GetLogPath(name))
				t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-2000):])
			}
		}
	})
	c.startAll(t)
	c.client = c.newClient(t, func(*client.Config) {})
	return c
}

func (c *testCluster) startAll(t testing.TB) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, c.Up(ctx))
}

func (c *testCluster) newClient(t testing.TB, modify func(*client.Config)) *client.Client {
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(t, err)
	config.Timeout = testTimeout
	modify(&config)
	if c.redirect != nil && len(config.Endpoints) > 1 {
		c.redirect(&config)
	}
	created, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// newPinnedClient returns a client that knows only the named controller.
func (c *testCluster) newPinnedClient(t testing.TB, name string) *client.Client {
	process, err := c.GetProcess(name)
	require.NoError(t, err)
	return c.newClient(t, func(config *client.Config) { config.Endpoints = []string{process.Address.String()} })
}

// runCommand runs a fathom command with JSON output, and returns its exit code and output.
func (c *testCluster) runCommand(t testing.TB, arguments ...string) (exitCode int, object map[string]any) {
	root := cli.NewRootCommand()
	arguments = append(arguments, "-o", "json")
	if command, _, err := root.Find(arguments); err == nil && command.Flag("config") != nil {
		arguments = append(arguments, "--config", c.GetClientConfigPath())
	}
	var stdout, stderr bytes.Buffer
	root.SetArgs(arguments)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	exitCode = cli.Execute(t.Context(), root)
	if exitCode != 0 {
		t.Logf("fathom %s: %s", arguments, &stderr)
	}
	if stdout.Len() > 0 {
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &object))
	}
	return exitCode, object
}

func (c *testCluster) mustRunCommand(t testing.TB, arguments ...string) map[string]any {
	t.Helper()
	exitCode, object := c.runCommand(t, arguments...)
	require.Zero(t, exitCode)
	return object
}

func (c *testCluster) mustWrite(t testing.TB, tenant string, operations ...*fathomv1.Operation) *fathomv1.WriteResponse {
	t.Helper()
	response, err := c.client.Write(t.Context(), newWrite(tenant, operations...))
	require.NoError(t, err)
	return response
}

func (c *testCluster) enrollHost(t testing.TB, name, underlayAddress string) {
	t.Helper()
	_, err := c.client.EnrollHosts(
		t.Context(),
		&fathomv1.EnrollHostsRequest{Hosts: []*fathomv1.HostEnrollment{{Name: name, UnderlayAddress: underlayAddress}}},
	)
	require.NoError(t, err)
}

func (c *testCluster) listPorts(t testing.TB, tenant string) (ports []*fathomv1.Port) {
	t.Helper()
	for request := (&fathomv1.ListRequest{Tenant: tenant, PageSize: 64}); ; {
		page, err := c.client.ListPorts(t.Context(), request)
		require.NoError(t, err)
		ports = append(ports, page.Ports...)
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return ports
		}
	}
}

// requireInForce waits until every host and gateway has the version of a write.
func (c *testCluster) requireInForce(t testing.TB, written *fathomv1.WriteResponse, ports ...string) {
	t.Helper()
	response, err := c.client.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
		TenantId:                written.TenantId,
		Version:                 written.Version,
		Ports:                   ports,
		TimeoutMs:               uint32(testTimeout.Milliseconds()),
		WaitForUnreachableHosts: true,
	})
	require.NoError(t, err)
	require.True(t, response.InForce, response)
}

func waitUntil(t testing.TB, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, testTimeout, 50*time.Millisecond)
}

func requireError(t testing.TB, err error, expectedCode connect.Code, expectedText string) {
	t.Helper()
	require.ErrorContains(t, err, expectedText)
	require.Equal(t, expectedCode, connect.CodeOf(err), err)
}

func newWrite(tenant string, operations ...*fathomv1.Operation) *fathomv1.WriteRequest {
	return &fathomv1.WriteRequest{Tenant: tenant, Operations: operations}
}

func newTenantCreation(subnet string) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{subnet}}},
	}
}

func newTenantDeletion() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}}
}

func newPortCreation(name, host string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name, Host: host}}}
}

func newPortDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
}

func formatPortName(index int) string { return fmt.Sprintf("port-%d", index) }
