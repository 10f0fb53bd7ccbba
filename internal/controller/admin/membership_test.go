package admin

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
)

// Raft's own timeouts end these calls with other errors, seconds later.
func TestClusterCallsEndWhenTheirControllerLosesTheQuorum(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	set := apitest.StartDelayedControllers(t, 3, &delay)[0]
	apitest.CommitFirstEntry(t, set)
	cluster := NewCluster(Config{Shards: set})
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	delay.Store(int64(time.Hour))
	addition := &fathomv1.AddControllerRequest{Name: "new", PeerAddress: "127.0.0.1:1"}
	var calls sync.WaitGroup
	defer calls.Wait()
	for name, call := range map[string]func() error{
		"add": func() error {
			_, err := cluster.AddController(ctx, addition)
			return err
		},
		"remove": func() error {
			_, err := cluster.RemoveController(ctx, &fathomv1.RemoveControllerRequest{Name: "controller-1"})
			return err
		},
		"add after its first read": func() error {
			return cluster.addMember(ctx, raftnode.Member{Name: addition.Name, PeerAddress: addition.PeerAddress})
		},
		"remove after its first read": func() error { return cluster.removeMember(ctx, "controller-1") },
		"backup":                      func() error { return cluster.Backup(ctx, &fathomv1.BackupRequest{}, nil) },
	} {
		calls.Go(func() {
			err := call()
			assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), name)
			assert.ErrorContains(t, err, "has no contact with a quorum", name)
		})
	}
}

// The other controllers stop replicating to a removed one, which can lose its quorum before it learns of the removal.
func TestControllerThatRemovesItselfOutlastsTheLossOfItsQuorum(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	set := apitest.StartDelayedControllers(t, 3, &delay)[0]
	apitest.CommitFirstEntry(t, set)
	isLeaving := func() bool { return !set.Node.IsMember() || set.Node.Status().Members[0].IsLeaving }
	var outage sync.WaitGroup
	defer outage.Wait()
	outage.Go(func() {
		assert.Eventually(t, isLeaving, apitest.Timeout, time.Millisecond)
		delay.Store(int64(3 * shards.MaxStaleness))
		time.Sleep(3 * shards.MaxStaleness)
		delay.Store(0)
	})
	var err error
	// A removal is refused until this controller knows that the others are reachable.
	require.Eventually(t, func() bool {
		err = NewCluster(Config{Shards: set}).removeMember(t.Context(), set.ControllerName)
		return isLeaving()
	}, apitest.Timeout, 10*time.Millisecond)
	assert.NoError(t, err)
	assert.False(t, set.Node.IsMember())
}
