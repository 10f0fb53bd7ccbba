package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
)

// clusterTimeout only ends a test that hangs.
const clusterTimeout = 40 * time.Second

// startControllers returns the serving shards of a new cluster that has no command in its logs.
func startControllers(t testing.TB, controllerCount int) []*Shards {
	return startWrappedControllers(t, controllerCount, func(listener net.Listener) net.Listener { return listener })
}

func startWrappedControllers(
	t testing.TB, controllerCount int, wrapListener func(net.Listener) net.Listener,
) (controllers []*Shards) {
	authority := authtest.NewAuthority(t)
	bootstrap := raftnode.Bootstrap{ClusterID: authority.ClusterID(), ShardCount: 2}
	var listeners []net.Listener
	for index := range controllerCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, wrapListener(listener))
		member := raftnode.Member{Name: fmt.Sprint("controller-", index), PeerAddress: listener.Addr().String()}
		bootstrap.Members = append(bootstrap.Members, member)
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for index, member := range bootstrap.Members {
		shards := &Shards{}
		node, err := shards.Open(raftnode.Config{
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
		shards.SetAuditStore(store)
		nodes.Go(func() { assert.NoError(t, errors.Join(node.Run(t.Context()), store.Close())) })
		controllers = append(controllers, shards)
	}
	for _, shards := range controllers {
		hasQuorum := func() bool { return shards.checkQuorumContact(model.SystemShard) == nil }
		require.Eventually(t, hasQuorum, clusterTimeout, time.Millisecond)
	}
	return controllers
}

// commitFirstEntry returns when shards has applied the entry that initializes a cluster.
func commitFirstEntry(t testing.TB, shards *Shards) {
	command := &commandv1.SystemCommand{
		FeatureVersion: uint32(feature.Latest),
		Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: make([]byte, 16)},
	}
	assert.Eventually(t, func() bool {
		_, err := shards.propose(t.Context(), model.SystemShard, mustMarshal(command))
		return err == nil
	}, clusterTimeout, time.Millisecond)
}

func TestOnlyTheDivergedControllerStops(t *testing.T) {
	controllers := startControllers(t, 3)
	diverged := controllers[0]
	commitFirstEntry(t, diverged)
	// A call that is not in the log stands for a defect that changes one replica.
	var position raftnode.Position
	diverged.system.Read(func(state machine.SystemState) { position = state.Position })
	diverged.system.StartEpoch(position)

	const reportInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	var comparisons sync.WaitGroup
	defer comparisons.Wait()
	defer cancel()
	for _, shards := range controllers[1:] {
		comparisons.Go(func() { assert.ErrorIs(t, shards.compareStates(ctx, reportInterval), context.Canceled) })
	}
	err := diverged.compareStates(ctx, reportInterval)
	require.ErrorContains(t, err, "the state of shard 0 differs from that of [controller-1 controller-2]")
	require.Eventually(t, func() bool {
		diverged.proposeStateReport(model.SystemShard)
		return len(controllers[1].listDifferingControllers(model.SystemShard)) == 1
	}, clusterTimeout, reportInterval)
	time.Sleep(3 * reportInterval) // The majority compares again, and must continue.
}

func TestCallThatRacesWithTheFirstEntryIsServedOrRetryable(t *testing.T) {
	shards := startControllers(t, 1)[0]
	_, err := shards.getFeatureVersion()
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	// The entry waits for this reader. The call then reads version 0, and waits for the lock behind the entry.
	const blockingDelay = 100 * time.Millisecond
	var version feature.Version
	var tasks sync.WaitGroup
	shards.system.Read(func(machine.SystemState) {
		tasks.Go(func() { commitFirstEntry(t, shards) })
		time.Sleep(blockingDelay)
		tasks.Go(func() { version, err = shards.getFeatureVersion() })
		time.Sleep(blockingDelay)
	})
	tasks.Wait()
	if err != nil {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	} else {
		require.Equal(t, feature.Latest, version)
	}
}
