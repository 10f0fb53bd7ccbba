package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
)

// waitForPlacement waits until no shard moves, every controller has replicas, and each shard survives any one zone.
func (c *cluster) waitForPlacement() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, c.api)
		require.Empty(t, status.Problems)
		require.Len(t, status.Controllers, len(c.ListByRole(inventory.Controller)))
		for _, controller := range status.Controllers {
			require.NotZero(t, controller.ReplicaCount, controller.Name)
		}
		for _, shard := range status.Shards {
			require.Empty(t, shard.MoveStep)
			require.Len(t, shard.Replicas, 5)
			require.Contains(t, shard.Replicas, shard.Leader)
			zoneCounts := map[string]int{}
			for _, name := range shard.Replicas {
				zone := c.getProcess(name).Zone
				zoneCounts[zone]++
				require.LessOrEqual(t, zoneCounts[zone], 2)
			}
		}
	})
}

// postJSON calls one controller as curl would, without the Go client's routing and retries.
func (c *cluster) postJSON(controller, method, body string) string {
	c.t.Helper()
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(c.t, err)
	trust, err := auth.LoadTrust(c.Directory)
	require.NoError(c.t, err)
	url := fmt.Sprintf("https://%s/fathom.v1.%s", c.getProcess(controller).Address, method)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + config.Token}, "Content-Type": {"application/json"}}
	response, err := (&http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), DisableKeepAlives: true}).RoundTrip(
		request,
	)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return strings.ReplaceAll(string(content), " ", "")
}

func TestEveryControllerAnswersForEveryShard(t *testing.T) {
	c := startCluster(t, devcluster.Size{Controllers: 7, TenantShardCount: 3})
	n := c.startTraffic().tenants[0]
	c.waitForPlacement()
	tenant := fmt.Sprintf(`"tenant":%q`, n.name)
	host := fmt.Sprintf(`{"name":"host-%d"}`, n.serverHost)
	for _, controller := range c.ListNames(inventory.Controller) {
		for _, call := range []struct{ method, body, expected string }{
			{"NetworkService/GetPort", `{` + tenant + `,"name":"server"}`, `"name":"server"`},
			{"NetworkService/GetPort", `{` + tenant + `,"name":"missing"}`, `"code":"not_found"`},
			{
				"NetworkService/Write", `{` + tenant + `,"dry_run":true,"operations":[{"create_port":{"name":"new"}}]}`,
				`"name":"new"`,
			},
			{
				"NetworkService/Write",
				`{` + tenant + `,"request_id":"1","operations":[{"create_port":{"name":"server"}}]}`, "OUTCOME_REFUSED",
			},
			{
				"NetworkService/WaitForVersion", fmt.Sprintf(`{"tenant_id":%d,"version":1,"timeout_ms":30000}`, n.id),
				`"in_force":true`,
			},
			{"NetworkService/ListTenants", `{}`, fmt.Sprintf(`"name":%q`, n.name)},
			{"HostService/GetHost", host, tenant},
			{"HostService/ListHostPorts", host, `"name":"server"`},
			{
				"HostService/UpdateHost", fmt.Sprintf(`{"request_id":%q,"name":"host-%d","cordoned":true}`, controller,
					n.serverHost), `"cordoned":true`,
			},
			{
				"HostService/DeleteHost", fmt.Sprintf(`{"request_id":"%s-2","name":"host-%d"}`, controller,
					n.serverHost), "stillhas",
			},
			{"DiagnosticService/ListFlows", `{}`, `"peer_port":"`},
			{
				"ClusterService/CreateToken", fmt.Sprintf(`{"request_id":"%s-3","name":%[1]q,%s}`, controller, tenant),
				`"secret":"fathom_`,
			},
		} {
			response := c.postJSON(controller, call.method, call.body)
			require.Contains(t, response, call.expected, "%s on %s", call.method, controller)
			require.NotContains(t, response, `"#`, "an ID has no name")
		}
	}
	c.runCommand(0, "cluster", "backup", backupFileName)
	c.restoreBackup()
	c.waitForPlacement()
	n.bootVM(newPortCreation("after-restore", n.clientHost, n.getAddress(30)))

	c.runCommand(0, "cluster", "backup", backupFileName)
	c.kill(c.ListNames(inventory.Controller)...)
	c.runCommand(0, "cluster", "recover", "--data-dir", c.getDataDirectory("controller-7"),
		"--survivors", "controller-7", "--backup", backupFileName)
	c.startProcesses("controller-7")
	n.bootVM(newPortCreation("after-recovery", n.clientHost, n.getAddress(31)))
}

func TestShardsMoveUnderLoadWithoutAFailedWrite(t *testing.T) {
	l := startCluster(t, devcluster.Size{Controllers: 5, TenantShardCount: 8}).startTraffic()
	stopWrites := l.startWrites()
	for range 3 {
		_, err := l.AddController(t.Context())
		require.NoError(t, err)
	}
	l.waitForPlacement()
	for _, name := range []string{"controller-1", "controller-2"} {
		require.NoError(t, l.RemoveController(t.Context(), name))
	}
	l.waitForPlacement()
	stopWrites()
	l.requireNoLoss(0)
	l.requireEnforcement()
}
