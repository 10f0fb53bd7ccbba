//go:build soak

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// sequenceTenant has the ports a-V and b-V at each version V, and no others. So a read shows whether its state is whole.
type sequenceTenant struct {
	*tenant
	acknowledgedVersion atomic.Uint64
	readCount           atomic.Int64
}

// TestRandomControllerPanics injects panics into two shards of single controllers, while shards move and controllers restart.
func TestRandomControllerPanics(t *testing.T) {
	const shardCount = 3
	t.Parallel()
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"),
		addSizeDefaults(devcluster.Size{Controllers: 5, TenantShardCount: shardCount}))
	require.NoError(t, err)
	environment := []string{panicDirectoryVariable + "=" + processes.Directory}
	processes.ExtraEnvironment = map[inventory.Role][]string{inventory.Controller: environment, inventory.Gateway: environment}
	c := startCreatedCluster(t, processes)
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	stop := func() { cancel(); workers.Wait() }
	t.Cleanup(stop)

	var tenants []*sequenceTenant
	for index := 0; len(tenants) < shardCount; index++ {
		name := fmt.Sprint("tenant-", index)
		if slices.ContainsFunc(tenants, func(s *sequenceTenant) bool { return model.ShardOfID(s.id) == input.ShardOfName(name, shardCount) }) {
			continue
		}
		written, err := c.api.Write(ctx, &fathomv1.WriteRequest{
			Tenant: name, Operations: []*fathomv1.Operation{newTenantCreation(ipv4.subnet), newPortCreation("a-1", 1), newPortCreation("b-1", 2)},
		})
		require.NoError(t, err)
		s := &sequenceTenant{tenant: &tenant{cluster: c, name: name, id: written.TenantId}}
		s.acknowledgedVersion.Store(1)
		tenants = append(tenants, s)
		writer := c.api
		workers.Go(func() { s.runWrites(ctx, writer) })
		for _, controller := range c.ListNames(inventory.Controller) {
			api := c.newPinnedClient(controller, time.Second)
			workers.Go(func() { s.runReads(ctx, api) })
		}
	}

	for step, endTime := 0, time.Now().Add(*operationsDuration); time.Now().Before(endTime) && !t.Failed(); step++ {
		failing, controllers := tenants[rand.IntN(2)], c.ListNames(inventory.Controller)
		name := controllers[rand.IntN(len(controllers))]
		if rand.IntN(2) == 0 {
			name = failing.findLeader()
		}
		var remove func()
		switch rand.IntN(3) {
		case 0:
			t.Logf("%s: dry runs of %s panic", time.Now().Format(time.StampMilli), failing.name)
			remove = failing.injectPanics(controllers, containment.SiteDryRun)
			failing.runDryRuns(ctx, controllers)
		default:
			site := containment.SiteWrite.AtVersion(failing.acknowledgedVersion.Load() + 3)
			t.Logf("%s: %s of %s panics on %s", time.Now().Format(time.StampMilli), site, failing.name, name)
			remove = failing.injectPanics([]string{name}, site)
			time.Sleep(rand.N(time.Second))
		}
		switch step % 5 {
		case 1:
			t.Logf("killing %s", name)
			c.kill(name)()
		case 2:
			added, err := c.AddController(ctx)
			t.Logf("added %s", added)
			require.NoError(t, err)
		case 3:
			t.Logf("removing %s", controllers[0])
			require.NoError(t, c.RemoveController(ctx, controllers[0]))
			c.connectClients()
		}
		previousVersion := failing.acknowledgedVersion.Load()
		c.waitUntil(func(t *assert.CollectT) { require.Greater(t, failing.acknowledgedVersion.Load(), previousVersion+3) })
		remove()
		c.waitUntil(func(t *assert.CollectT) {
			require.NotContains(t, strings.Join(c.getStatus(t, c.api).Problems, "\n"), "has stopped")
		})
	}
	stop()
	for _, s := range tenants {
		version := s.getVersion(t, c.api)
		t.Logf("%s: %d versions, %d reads", s.name, version, s.readCount.Load())
		require.GreaterOrEqual(t, version, s.acknowledgedVersion.Load())
		s.requireVersionEverywhere(version, 2)
		require.NoError(t, c.waitForVersion(&fathomv1.WaitForVersionRequest{TenantId: s.id, Version: version}))
		s.requireAuditRecords(version)
	}
}

func listSequenceOperations(version uint64) []*fathomv1.Operation {
	// The ports that the write creates and deletes again make the log grow, so that snapshots are taken.
	transient := newPortCreations("transient-port-with-a-long-name-that-fills-the-log-", 200, 5)
	return slices.Concat([]*fathomv1.Operation{
		newPortDeletion(fmt.Sprint("a-", version-1)), newPortCreation(fmt.Sprint("a-", version), 1+uint32(version%7)),
	}, transient, newPortDeletions(transient), []*fathomv1.Operation{
		newPortDeletion(fmt.Sprint("b-", version-1)), newPortCreation(fmt.Sprint("b-", version), 9+uint32(version%5)),
	})
}

// runWrites repeats each write under its request ID until it is acknowledged.
func (s *sequenceTenant) runWrites(ctx context.Context, api *client.Client) {
	for version := uint64(2); notify.Sleep(ctx, writeInterval) == nil; {
		written, err := api.Write(ctx, &fathomv1.WriteRequest{
			Tenant: s.name, RequestId: fmt.Sprint(s.name, "-", version), Operations: listSequenceOperations(version),
		})
		if err != nil {
			s.t.Logf("version %d of %s: %v", version, s.name, err)
			continue
		}
		if !assert.Equal(s.t, version, written.Version, s.name) {
			return
		}
		s.acknowledgedVersion.Store(version)
		version++
	}
}

func (s *sequenceTenant) runReads(ctx context.Context, api *client.Client) {
	for notify.Sleep(ctx, 20*time.Millisecond) == nil {
		acknowledgedVersion := s.acknowledgedVersion.Load()
		listed, err := api.ListPorts(ctx, &fathomv1.ListRequest{Tenant: s.name})
		if err != nil {
			if !assert.NotContains(s.t, err.Error(), "not_found") {
				return
			}
			continue
		}
		s.readCount.Add(1)
		var names []string
		for _, port := range listed.Ports {
			names = append(names, port.Name)
		}
		if !assert.GreaterOrEqual(s.t, listed.Version, acknowledgedVersion, s.name) ||
			!assert.Equal(s.t, []string{fmt.Sprint("a-", listed.Version), fmt.Sprint("b-", listed.Version)}, names, s.name) {
			return
		}
	}
}

func (s *sequenceTenant) runDryRuns(ctx context.Context, controllers []string) {
	for _, name := range controllers {
		api := s.newPinnedClient(name, 5*time.Second)
		for range 2 {
			_, err := api.Write(ctx, &fathomv1.WriteRequest{Tenant: s.name, DryRun: true, Operations: []*fathomv1.Operation{newPortCreation("tried", 1)}})
			require.Error(s.t, err)
		}
	}
}

// requireAuditRecords requires one record for each version up to lastVersion.
func (s *sequenceTenant) requireAuditRecords(lastVersion uint64) {
	var versions []uint64
	for request := (&fathomv1.ListRequest{Tenant: s.name}); ; {
		page, err := s.api.ListAuditRecords(s.t.Context(), request)
		require.NoError(s.t, err)
		assert.False(s.t, page.Incomplete, "records of %s are missing before %q", s.name, page.MissingBeforeTime)
		for _, record := range page.Records {
			versions = append(versions, record.Version)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	slices.Sort(versions)
	assert.Equal(s.t, int(lastVersion), len(versions), s.name)
	assert.Equal(s.t, int(lastVersion), len(slices.Compact(versions)), s.name)
}
