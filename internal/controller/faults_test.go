package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model"
)

func (c *testCluster) findLeader(t testing.TB, tenantID uint64) (name string) {
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		name = status.Shards[model.ShardOfID(tenantID)].Leader
		require.NotEmpty(collect, name)
	})
	return name
}

func (c *testCluster) getDataDirectory(t testing.TB, name string) string {
	process, err := c.GetProcess(name)
	require.NoError(t, err)
	return filepath.Join(c.Directory, process.DataDirectory)
}

func TestConcurrentCreationsSurviveLeaderFailure(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*devcluster.Cluster, ...string) error{
		"Kill":  (*devcluster.Cluster).Kill,
		"Pause": (*devcluster.Cluster).Pause,
	} {
		t.Run(name, func(t *testing.T) { testConcurrentCreations(t, fail) })
	}
}

func testConcurrentCreations(t *testing.T, fail func(*devcluster.Cluster, ...string) error) {
	const portCount, writerCount, subnetCapacity = 200, 40, 253
	c := startCluster(t, 3, 0)
	created := c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	leader := c.findLeader(t, created.TenantId)
	responses := make([]*fathomv1.WriteResponse, portCount)
	var finishedCount atomic.Int32
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for index := range portCount {
		writers.Go(func() (err error) {
			request := newWrite("acme", newPortCreation(formatPortName(index), ""))
			request.RequestId = formatPortName(index)
			if index%3 == 0 {
				// The caller abandons this attempt, so its response is lost.
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*10*time.Microsecond)
				_, _ = c.client.Write(ctx, request)
				cancel()
			}
			responses[index], err = c.client.Write(t.Context(), request)
			if err == nil &&
				finishedCount.Add(1) == writerCount {
				return fail(c.Cluster, leader)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())

	portByName := map[string]*fathomv1.Port{}
	for _, port := range c.listPorts(t, "acme") {
		portByName[port.Name] = port
	}
	require.Len(t, portByName, portCount)
	versions := map[uint64]bool{}
	addresses := map[string]bool{}
	for index, response := range responses {
		port := response.Results[0].GetPort()
		require.True(t, port.EqualVT(portByName[formatPortName(index)]), port)
		versions[response.Version] = true
		addresses[port.Addresses[0]] = true
	}
	require.Len(t, versions, portCount)
	require.Len(t, addresses, portCount)

	// No address has leaked if the rest of the subnet can be allocated.
	var remaining []*fathomv1.Operation
	for index := portCount; index < subnetCapacity; index++ {
		remaining = append(remaining, newPortCreation(formatPortName(index), ""))
	}
	require.Equal(t, created.Version+portCount+1, c.mustWrite(t, "acme", remaining...).Version)
}

// With one shard, the flood and the small tenant share every queue.
func TestFloodingTenantDoesNotStarveOthers(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1, TenantShardCount: 1})
	c.mustWrite(t, "flood", newTenantCreation("10.0.0.0/16"))
	c.mustWrite(t, "small", newTenantCreation("10.0.0.0/24"))
	var churn []*fathomv1.Operation
	for range 500 {
		churn = append(churn, newPortCreation("churn", ""), newPortDeletion("churn"))
	}
	// The raw stream shows each attempt's result, which Write would retry.
	floodStream, err := c.newTenantClient(t, "flood").StreamWrites(t.Context())
	require.NoError(t, err)
	smallStream, err := c.client.StreamWrites(t.Context())
	require.NoError(t, err)
	var isStopped atomic.Bool
	var refusalCount atomic.Int64
	var flooders sync.WaitGroup
	flooders.Go(func() {
		for !isStopped.Load() {
			request := newWrite("flood", churn...)
			request.RequestId = client.NewRequestID()
			assert.NoError(
				t,
				floodStream.Send(&fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{{Request: request}}}),
			)
		}
		assert.NoError(t, floodStream.CloseRequest())
	})
	flooders.Go(func() {
		for response, err := floodStream.Receive(); err == nil; response, err = floodStream.Receive() {
			for _, result := range response.Results {
				if result.GetError().GetCode() == uint32(connect.CodeResourceExhausted) {
					assert.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, result.Error.Outcome)
					refusalCount.Add(1)
				}
			}
		}
	})
	defer flooders.Wait()
	defer isStopped.Store(true)
	waitUntil(t, func(collect *assert.CollectT) { require.Positive(collect, refusalCount.Load()) })

	for index := range 20 {
		request := newWrite("small", newPortCreation(formatPortName(index), ""))
		request.RequestId = client.NewRequestID()
		require.NoError(
			t, smallStream.Send(&fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{{Request: request}}}),
		)
		for hasResult := false; !hasResult; {
			response, err := smallStream.Receive()
			require.NoError(t, err)
			for _, result := range response.Results {
				require.Nil(t, result.Error, "write %d: %v", index, result.Error)
				hasResult = true
			}
		}
	}
}

func TestDiagnosticsWorkWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	ctx := t.Context()
	c.requireInForce(
		t,
		c.mustWrite(
			t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"),
			newPortCreation("db", "host-1"),
		),
	)
	survivor := c.newPinnedClient(t, "controller-1")
	require.NoError(t, getError(survivor.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "acme"})))
	require.NoError(t, c.Kill("controller-2", "controller-3"))
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := survivor.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.Contains(collect, status.Problems, "controller controller-2 is unreachable")
		require.Contains(collect, status.Problems,
			"controller controller-1 has no contact with a quorum of shards [0 1 2]")
	})

	trace, err := survivor.Trace(ctx, &fathomv1.TraceRequest{Tenant: "acme", From: "web", To: "db"})
	require.NoError(t, err)
	require.Equal(t, "deliver", trace.Verdict)
	host, err := survivor.GetHost(ctx, &fathomv1.GetHostRequest{Name: "host-1"})
	require.NoError(t, err)
	require.EqualValues(t, 2, host.PortCount)
	flows, err := survivor.ListFlows(ctx, &fathomv1.ListFlowsRequest{Tenant: "acme"})
	require.NoError(t, err)
	drops, err := survivor.ListDropCounters(ctx, &fathomv1.ListDropCountersRequest{})
	require.NoError(t, err)
	for _, stalenessMs := range []uint64{trace.StalenessMs, host.StalenessMs, flows.StalenessMs, drops.StalenessMs} {
		require.GreaterOrEqual(t, stalenessMs, uint64(600))
	}

	shortTimeoutClient := c.newClient(t, func(config *client.Config) { config.Timeout = 500 * time.Millisecond })
	require.Equal(
		t, connect.CodeUnavailable,
		connect.CodeOf(getError(shortTimeoutClient.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "acme"}))),
	)
	require.ErrorIs(t, getError(shortTimeoutClient.Write(ctx, newWrite("acme", newPortDeletion("web")))),
		client.ErrNotSaved)

	// The operator gives up the other two controllers.
	require.NoError(t, c.Stop("controller-1"))
	c.mustRunCommand(
		t, "cluster", "recover", "--data-dir", c.getDataDirectory(t, "controller-1"), "--survivors", "controller-1",
	)
	require.NoError(t, c.Start("controller-1"))
	c.requireInForce(t, c.mustWrite(t, "acme", newPortDeletion("web")))
}

func TestRestoreStartsNewEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	ctx := t.Context()
	last := c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	writeUntilVersion := func(version uint64) {
		for last.Version < version {
			last = c.mustWrite(t, "acme", newPortCreation(formatPortName(int(last.Version)), "host-1"))
		}
	}
	writeUntilVersion(100)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)
	writeUntilVersion(150)
	c.requireInForce(t, last)
	lostClient := c.newTenantClient(t, "acme")

	controllers := c.ListNames(inventory.Controller)
	require.NoError(t, c.Kill(controllers...))
	dataDirectory := c.getDataDirectory(t, "controller-1")
	require.NoError(t, os.RemoveAll(dataDirectory))
	c.mustRunCommand(t, "cluster", "restore", backupPath, "--accept-lost-revocations",
		"--credentials", filepath.Join(c.Directory, "controller-1"), "--data-dir", dataDirectory)
	c.startAll(t)

	require.Len(t, c.listPorts(t, "acme"), 99)
	requireError(
		t, getError(c.client.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{Tenant: "acme", Version: 150})),
		connect.CodeFailedPrecondition, "discarded",
	)
	next := c.mustWrite(t, "acme", newPortCreation("port-149", "host-1"))
	require.Greater(t, next.Version, last.Version)
	require.Greater(t, next.Results[0].GetPort().Id, last.Results[0].GetPort().Id)
	c.requireInForce(t, next)
	c.requireInForce(t, next, "port-149") // Only this wait needs the host's report.
	host, err := c.client.GetHost(ctx, &fathomv1.GetHostRequest{Name: "host-1"})
	require.NoError(t, err)
	require.Equal(t, next.Version, host.Tenants[0].AppliedVersion)

	c.newTenantClient(t, "acme")
	requireError(
		t, getError(lostClient.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "acme"})), connect.CodeUnauthenticated,
		"invalid",
	)
}

func TestReplaceController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	request := newWrite("acme", newTenantCreation("10.0.0.0/24"))
	request.RequestId = "creation"
	require.NoError(t, getError(c.client.Write(t.Context(), request)))
	require.NoError(t, c.Kill("controller-3"))

	old, err := c.GetProcess("controller-3")
	require.NoError(t, err)
	flags := c.mustRunCommand(t, "cluster", "replace", "controller-3", fmt.Sprintf("controller-4=%s:7440", old.IP),
		"--from", filepath.Join(c.Directory, "controller-1"), "--credentials",
		filepath.Join(c.Directory, "controller-4"))
	added := inventory.Process{
		Name:      "controller-4",
		Role:      inventory.Controller,
		Arguments: []string{"controller", "--data-dir", t.TempDir()},
	}
	for flag, field := range map[string]string{
		"--credentials":  "credentials",
		"--api-address":  "api_address",
		"--peer-address": "peer_address",
		"--feed-address": "feed_address",
	} {
		added.Arguments = append(added.Arguments, flag, flags[field].(string))
	}
	c.Processes = append(c.Processes, added)
	require.NoError(t, c.Start("controller-4"))
	defer func() { require.NoError(t, c.Kill("controller-4")) }()
	addedClient := c.newClient(t, func(config *client.Config) {
		config.Endpoints = []string{flags["api_address"].(string)}
	})
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := addedClient.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.Len(collect, status.Controllers, 3)
		require.False(collect, slices.ContainsFunc(status.Controllers, (*fathomv1.Controller).GetLearner))
		require.Empty(collect, status.Problems)
	})

	// The new controller is now needed for a quorum, and has the retained results.
	require.NoError(t, c.Kill("controller-1"))
	require.NoError(
		t,
		errors.Join(
			getError(addedClient.Write(t.Context(), request)),
			getError(addedClient.Write(t.Context(), newWrite("acme", newPortCreation("web", "")))),
		),
	)
}
