package follower

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func (c *testController) publishPort(name string) {
	creation := &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name}}
	c.publishRecord(1, c.commitOperation(1, "acme", &fathomv1.Operation{Kind: creation}))
}

// finalizeUpgrade adds labels to snapshots, and activates the server list.
func (c *testController) finalizeUpgrade() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasLabels = true
	c.indexes[model.SystemShard]++
	index := c.indexes[model.SystemShard]
	change := &statev1.RegistryChange{
		Version: c.registry.Replica().Version() + 1, ServerList: &statev1.ServerListChange{Index: index, Baseline: index},
	}
	require.NoError(c.t, c.registry.Replica().Apply(change))
	data, err := change.MarshalVT()
	require.NoError(c.t, err)
	c.publishRecord(model.SystemShard, &feed.Record{Index: index, Data: data})
}

func hasLabel(label string) func(*model.State) bool {
	return func(state *model.State) bool {
		if len(state.Shards) > 0 && state.Shards[1].HasPortLabels() {
			for tenant := range state.Shards[1].Tenants() {
				if _, found := tenant.PortByLabel([]byte(label)); found {
					return true
				}
			}
		}
		return false
	}
}

func TestRunningGatewayLoadsLabelsAfterFinalization(t *testing.T) {
	c := startController(t)
	c.publishRecord(1, c.commitTenant(1, "acme"))
	c.publishPort("old")
	f := c.startFollower("gateway-1", Config{IndexLabels: true})
	require.Equal(t, 1, f.CountShardsWithoutLabels())
	// Without a later change, the source would repeat its first snapshot for 5 s.
	c.publishRecord(1, c.commitTenant(1, "later"))
	waitForState(t, f, hasTenantCounts(2, 0))
	withoutPorts := f.State.Shards[2]

	c.finalizeUpgrade()
	waitForState(t, f, hasLabel("old"))
	c.publishPort("new")
	waitForState(t, f, hasLabel("new"))
	require.Same(t, withoutPorts, f.State.Shards[2])
}

// startUnlistedFollower waits only for the feed, because a follower that the server list omits never becomes ready.
func (c *testController) startUnlistedFollower(name string, config Config) *Follower {
	f := c.newFollower(name, config)
	linktest.StartTask(c.t, func(ctx context.Context) { assert.NoError(c.t, f.Run(ctx)) })
	require.Eventually(c.t, func() bool { return f.Subscriber.CheckReadiness() == nil }, testTimeout, time.Millisecond)
	return f
}

// A frontend of release 5 keeps no labels.
func TestGatewayThatStartsFromAFrontendLoadsLabelsFromAGateway(t *testing.T) {
	c := startController(t)
	c.publishRecord(1, c.commitTenant(1, "acme"))
	c.publishPort("db")
	c.finalizeUpgrade()
	frontendListener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	gatewayListener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	gated := &gatedListener{gatewayListener, make(chan struct{}), t.Context()}
	c.startUnlistedFollower("frontend-1", Config{FeedListener: frontendListener})
	c.startUnlistedFollower("gateway-1", Config{FeedListener: gated, IndexLabels: true})
	c.Stop()

	f := c.startUnlistedFollower("gateway-2", Config{IndexLabels: true, Peers: []string{frontendListener.Addr().String(), gated.Addr().String()}})
	require.Equal(t, 1, f.CountShardsWithoutLabels())
	close(gated.opened)
	waitForState(t, f, hasLabel("db"))
}

// gatedListener accepts nothing until opened is closed or ctx ends.
type gatedListener struct {
	net.Listener
	opened chan struct{}
	ctx    context.Context
}

func (l *gatedListener) Accept() (net.Conn, error) {
	select {
	case <-l.opened:
	case <-l.ctx.Done():
	}
	return l.Listener.Accept()
}
