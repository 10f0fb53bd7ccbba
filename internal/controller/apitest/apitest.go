// Package apitest starts the shards of controllers in the test's process, and builds calls and writes, for the tests of
// the packages that implement the API.
package apitest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire/wiretest"
	"fathom.example/fathom/internal/replication/feed"
)

// Timeout only ends a test that hangs.
const Timeout = 40 * time.Second

// StartControllers returns the serving shards of a new cluster that has no command in its logs.
func StartControllers(t testing.TB, controllerCount int) []*shards.Set {
	return StartDelayedControllers(t, controllerCount, nil)
}

// StartDelayedControllers is StartControllers with messages that take delay nanoseconds, unless that is nil.
func StartDelayedControllers(t testing.TB, controllerCount int, delay *atomic.Int64) (controllers []*shards.Set) {
	authority := authtest.NewAuthority(t)
	bootstrap := raftnode.Bootstrap{ClusterID: authority.ClusterID(), ShardCount: 2}
	var listeners []net.Listener
	for index := range controllerCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		if delay != nil {
			listener = wiretest.NewDelayingListener(listener, delay)
		}
		listeners = append(listeners, listener)
		member := raftnode.Member{Name: fmt.Sprint("controller-", index), PeerAddress: listener.Addr().String()}
		bootstrap.Members = append(bootstrap.Members, member)
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for index, member := range bootstrap.Members {
		set := &shards.Set{}
		node, err := set.Open(raftnode.Config{
			Credentials:   authtest.IssueCredentials(t, authority, auth.RoleController, member.Name),
			DataDirectory: "/data",
			FS:            vfs.NewMem(),
			Bootstrap:     bootstrap,
			Listener:      listeners[index],
			Logger:        slog.New(slog.DiscardHandler),
		}, feed.NewSource(feed.SourceConfig{}))
		require.NoError(t, err)
		store, err := audit.Open(vfs.NewMem(), "/audit")
		require.NoError(t, err)
		set.Audit.SetLocalStore(store)
		nodes.Go(func() { assert.NoError(t, errors.Join(node.Run(t.Context()), store.Close())) })
		controllers = append(controllers, set)
	}
	for _, set := range controllers {
		hasQuorum := func() bool { return set.CheckQuorumContact(model.SystemShard) == nil }
		require.Eventually(t, hasQuorum, Timeout, time.Millisecond)
	}
	return controllers
}

// CommitFirstEntry returns when set has applied the entry that initializes a cluster.
func CommitFirstEntry(t testing.TB, set *shards.Set) { RaiseFeatureVersion(t, set, feature.Latest) }

// StartControllerAtVersion returns the only controller of a new cluster with this feature version.
func StartControllerAtVersion(t testing.TB, version feature.Version) *shards.Set {
	set := StartControllers(t, 1)[0]
	RaiseFeatureVersion(t, set, version)
	return set
}

// RaiseFeatureVersion saves a command of version in the system shard. It also initializes a new cluster.
func RaiseFeatureVersion(t testing.TB, set *shards.Set, version feature.Version) {
	RetryCall(t, func() error {
		_, err := set.Propose(t.Context(), model.SystemShard, apicall.MustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(version),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: make([]byte, catalog.PacketKeyLength)},
		}))
		return err
	})
}

// RetryCall repeats call, which fails while a loaded machine keeps a controller from its quorum.
func RetryCall(t testing.TB, call func() error) {
	t.Helper()
	check := func(collect *assert.CollectT) { assert.NoError(collect, call()) }
	require.EventuallyWithT(t, check, Timeout, 10*time.Millisecond)
}

// NewTenantCreation returns a write that creates an empty tenant. name is also its request ID.
func NewTenantCreation(name string) *fathomv1.WriteRequest {
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
	return &fathomv1.WriteRequest{Tenant: name, RequestId: name, Operations: []*fathomv1.Operation{creation}}
}

// NewCallContext returns the context of a call that the token with tokenID makes on a new connection.
func NewCallContext(ctx context.Context, tokenID uint64) context.Context {
	ctx = apicall.WithConnection(ctx, &apicall.Connection{AcceptTime: time.Now()})
	return access.WithCaller(ctx, access.Caller{Token: &fathomv1.Token{Id: tokenID}})
}

// CommitWrite saves request in shard 1, as a write of the initial token.
func CommitWrite(t testing.TB, set *shards.Set, request *fathomv1.WriteRequest) {
	encoded := apicall.MustMarshal(request)
	write := &commandv1.Write{Header: machine.NewHeader(request.Tenant, request.RequestId, encoded, token.InitialID), Request: encoded}
	command := &commandv1.TenantCommand{FeatureVersion: uint32(set.System.GetFeatureVersion()), Writes: []*commandv1.Write{write}}
	RetryCall(t, func() error {
		_, err := set.Propose(t.Context(), 1, apicall.MustMarshal(command))
		return err
	})
}

// DistantStepCount is a number of read barriers that take longer than Timeout after StartDistantFollower.
const DistantStepCount = int(2 * Timeout / distantRoundTrip)

const distantRoundTrip = 400 * time.Millisecond

// StartDistantFollower returns a follower of the system shard, in a cluster with long round trips and the tenant "acme".
func StartDistantFollower(t testing.TB) *shards.Set {
	var delay atomic.Int64
	controllers := StartDelayedControllers(t, 3, &delay)
	CommitFirstEntry(t, controllers[0])
	follower := controllers[slices.IndexFunc(controllers, func(set *shards.Set) bool {
		return !set.Node.ShardStatus(model.SystemShard).IsLeader
	})]
	createTenant := func() {
		RetryCall(t, func() error { return follower.WaitForShard(t.Context(), model.SystemShard) })
		CommitWrite(t, follower, NewTenantCreation("acme"))
	}
	createTenant()
	delay.Store(int64(distantRoundTrip / 2))
	// The controllers adapt their timeouts to the round trip meanwhile.
	for range 2 {
		createTenant()
	}
	return follower
}
