package follower

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link/linktest"
)

const (
	testTimeout = 30 * time.Second
	shardCount  = 3
)

// testController publishes the changes of two tenant shards.
type testController struct {
	*linktest.Controller
	t         testing.TB
	authority *auth.Authority
	hostID    uint64

	mutex    sync.Mutex
	registry *catalog.Registry
	shards   [shardCount]*catalog.Shard
	indexes  [shardCount]uint64
	// hasLabels puts the labels of ports into snapshots.
	hasLabels bool
}

func startController(t testing.TB) *testController {
	c := &testController{t: t, authority: authtest.NewAuthority(t), registry: catalog.NewRegistry()}
	c.shards = [shardCount]*catalog.Shard{1: catalog.NewShard(1), 2: catalog.NewShard(2)}
	enrollment, err := c.registry.EnrollHosts([]*fathomv1.Host{{Name: "host", UnderlayAddress: "127.0.0.1:6081"}})
	require.NoError(t, err)
	c.hostID = enrollment.PutHosts[0].Id
	c.Controller = linktest.StartController(t, c.authority, shardCount, feed.SourceConfig{CaptureShard: c.captureShard})
	return c
}

func (c *testController) captureShard(shard int) (feed.ShardSnapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunks := c.registry.Replica().Capture().Chunks()
	if shard != model.SystemShard && c.hasLabels {
		chunks = c.shards[shard].CaptureReplicaWithLabels().Chunks()
	} else if shard != model.SystemShard {
		chunks = c.shards[shard].Replica().Capture().Chunks()
	}
	return feed.ShardSnapshot{Index: c.indexes[shard], Encode: feed.NewChunkEncoder(chunks)}, nil
}

// commitOperation returns the record of operation, without publishing it.
func (c *testController) commitOperation(shard int, tenant string, operation *fathomv1.Operation) *feed.Record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result, err := c.shards[shard].Write(catalog.Request{
		Tenant:     tenant,
		Operations: []*fathomv1.Operation{operation},
		HostIDs:    map[string]uint64{"host": c.hostID},
	})
	require.NoError(c.t, err)
	data, err := result.Change.MarshalVT()
	require.NoError(c.t, err)
	c.indexes[shard]++
	return &feed.Record{Index: c.indexes[shard], Data: data}
}

func (c *testController) commitTenant(shard int, name string) *feed.Record {
	creation := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/8"}}}
	return c.commitOperation(shard, name, &fathomv1.Operation{Kind: creation})
}

func (c *testController) publishRecord(shard int, record *feed.Record) {
	c.Source.Publish(shard, record.Index, []*feed.Record{record})
}

func (c *testController) newFollower(name string, config Config) *Follower {
	config.Credentials = authtest.IssueCredentials(c.t, c.authority, auth.RoleGateway, name)
	config.Controllers = []string{c.Address}
	config.Observer = model.NopObserver{}
	config.GetInfo = func() *feedv1.MemberInfo { return &feedv1.MemberInfo{} }
	return NewFollower(config)
}

func (c *testController) startFollower(name string, config Config) *Follower {
	f := c.newFollower(name, config)
	linktest.StartTask(c.t, func(ctx context.Context) { assert.NoError(c.t, f.Run(ctx)) })
	require.Eventually(c.t, func() bool { return f.CheckReadiness() == nil }, testTimeout, time.Millisecond)
	return f
}

func waitForState(t testing.TB, f *Follower, condition func(*model.State) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		f.RLock()
		defer f.RUnlock()
		return condition(f.State)
	}, testTimeout, time.Millisecond)
}

func hasTenantCounts(first, second int) func(*model.State) bool {
	return func(state *model.State) bool {
		return state.Shards[1].TenantCount() == first && state.Shards[2].TenantCount() == second
	}
}

func TestSnapshotOfOneShardKeepsTheOthers(t *testing.T) {
	c := startController(t)
	f := c.startFollower("gateway-1", Config{})
	c.publishRecord(1, c.commitTenant(1, "streamed"))
	waitForState(t, f, hasTenantCounts(1, 0))
	unaffected := f.State.Shards[1]

	c.Source.Reset(2, shardCount, 0, c.commitTenant(2, "compacted").Index)
	waitForState(t, f, hasTenantCounts(1, 1))
	require.Same(t, unaffected, f.State.Shards[1])
	c.publishRecord(2, c.commitTenant(2, "later"))
	waitForState(t, f, hasTenantCounts(1, 2))
}

func TestFollowerStartsFromAnotherMember(t *testing.T) {
	c := startController(t)
	c.publishRecord(1, c.commitTenant(1, "acme"))
	listener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	c.startFollower("gateway-1", Config{FeedListener: listener})
	c.Stop()
	waitForState(t, c.startFollower("gateway-2", Config{Peers: []string{listener.Addr().String()}}), hasTenantCounts(1, 0))
}

func TestUnknownContentStopsTheFollower(t *testing.T) {
	c := startController(t)
	f := c.newFollower("gateway-1", Config{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- f.Run(ctx) }()
	require.NoError(t, f.WaitUntilReady(ctx))
	record := c.commitTenant(1, "acme")
	record.Data = protowire.AppendVarint(protowire.AppendTag(record.Data, 1000, protowire.VarintType), 1)
	c.publishRecord(1, record)
	require.ErrorIs(t, <-results, model.ErrUnknownContent)
}

// BenchmarkFollow reports the rate at which a follower takes port creations of 10,000 tenants from a link.
func BenchmarkFollow(b *testing.B) {
	const tenantCount = 10_000
	c := startController(b)
	for index := range tenantCount {
		c.publishRecord(1, c.commitTenant(1, fmt.Sprint("tenant-", index)))
	}
	f := c.startFollower("gateway-1", Config{IndexHosts: true})
	records := make([]*feed.Record, b.N)
	for index := range records {
		creation := &fathomv1.CreatePort{Name: fmt.Sprint("port-", index), Host: "host"}
		operation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}
		records[index] = c.commitOperation(1, fmt.Sprint("tenant-", index%tenantCount), operation)
	}
	b.ResetTimer()
	for _, record := range records {
		c.publishRecord(1, record)
	}
	waitForState(b, f, func(state *model.State) bool { return state.Shards[1].PortCount() == b.N })
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "changes/s")
}
