package controller_test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestRecoveryUnbindsPortsOfDeletedHosts(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{Controllers: 7, Frontends: 1, Gateways: 1, HostsPerSimhost: 1, TenantShardCount: 14})
	c.enrollHost(t, "retired", "192.0.2.1:6081")
	var tenants []string
	for index := range 64 {
		tenants = append(tenants, formatPortName(index))
		c.mustWrite(t, tenants[index], newTenantCreation("10.0.0.0/24"), newPortCreation("web", "retired"))
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)
	c.mustRunCommand(t, "host", "cordon", "retired")
	for _, tenant := range tenants {
		c.mustWrite(t, tenant, newPortDeletion("web"))
	}
	c.mustRunCommand(t, "host", "delete", "retired")
	// The survivor lacks more shards than it can be receiving.
	status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
	require.NoError(t, err)
	survivor := slices.MinFunc(status.Controllers, func(a, b *fathomv1.Controller) int {
		return cmp.Compare(a.ReplicaCount, b.ReplicaCount)
	}).Name
	c.client = c.newPinnedClient(t, survivor)
	_, err = c.client.ListHosts(t.Context(), &fathomv1.ListHostsRequest{})
	require.NoError(t, err)
	require.NoError(t, c.Stop(c.ListNames(inventory.Controller)...))

	c.mustRunCommand(t, "cluster", "recover", "--data-dir", filepath.Join(c.Directory, "data", survivor), "--survivors", survivor,
		"--backup", backupPath)
	require.NoError(t, c.Start(survivor))
	restoredCount := 0
	for _, tenant := range tenants {
		for _, port := range c.listPorts(t, tenant) {
			require.Zero(t, port.HostId)
			restoredCount++
		}
	}
	require.NotZero(t, restoredCount)
}

func TestRestoreCreatesAParentDirectoryThatOtherUsersCanEnter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	directory := t.TempDir()
	backupPath := filepath.Join(directory, "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)
	c.mustRunCommand(t, "cluster", "restore", backupPath, "--credentials", filepath.Join(c.Directory, "controller-1"),
		"--data-dir", filepath.Join(directory, "fathom", "controller"), "--accept-lost-revocations")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "expected"), 0o755))
	getMode := func(name string) os.FileMode {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		return info.Mode()
	}
	require.Equal(t, getMode("expected"), getMode("fathom"))
}

func TestRemovalThatOutlastsItsCallIsLogged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	// A leaving voter stays for two election timeouts.
	waitUntil(t, func(collect *assert.CollectT) {
		c.runCommand(t, "cluster", "remove", "controller-3", "--timeout", "300ms")
		status, err := c.newPinnedClient(t, "controller-1").GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.True(collect, len(status.Controllers) == 2 || status.Controllers[2].Leaving)
	})
	waitUntil(t, func(collect *assert.CollectT) {
		var logs []byte
		for _, name := range c.ListNames(inventory.Controller) {
			log, err := os.ReadFile(c.GetLogPath(name))
			require.NoError(collect, err)
			logs = append(logs, log...)
		}
		require.True(collect, bytes.Contains(logs, []byte(`"action":"RemoveControllerRequest","target":"controller-3"`)))
	})
}

func TestRemovalFromBeforeAnAdditionIsNotSaved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(t, err)
	conn, err := tls.Dial("tcp", config.Endpoints[0], &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer conn.Close()
	delayed, err := http.NewRequest(http.MethodPost, "https://controller/fathom.v1.ClusterService/RemoveController",
		strings.NewReader(`{"name": "added"}`))
	require.NoError(t, err)
	delayed.Header = http.Header{"Authorization": {"Bearer " + config.Token}, "Content-Type": {"application/json"}}

	address := netip.AddrPortFrom(netip.MustParseAddrPort(config.Endpoints[0]).Addr(), 1).String()
	_, err = c.client.AddController(t.Context(), &fathomv1.AddControllerRequest{Name: "added", PeerAddress: address})
	require.NoError(t, err)
	require.NoError(t, delayed.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), delayed)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.True(t, response.Close)

	_, err = c.client.RemoveController(t.Context(), &fathomv1.RemoveControllerRequest{Name: "added"})
	require.NoError(t, err)
}
