package waits

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestWaitReportsNoPendingHostBeforeItsDeadlineWhenAFrontendReturns(t *testing.T) {
	t.Parallel()
	const pendingHostID = math.MaxUint64 - 255 // It has been neither issued nor deleted.
	set := apitest.StartControllers(t, 1)[0]
	apitest.CommitFirstEntry(t, set)
	authority := authtest.NewAuthority(t)
	controller := linktest.StartController(t, authority, 2, feed.SourceConfig{
		CaptureShard: func(int) (feed.ShardSnapshot, error) { return feed.ShardSnapshot{}, errors.ErrUnsupported },
	})
	waiter := NewWaiter(set, fleet.NewQuerier(controller.Hub, set.Node), NewClaimTable())
	wait := &versionWait{versionTarget: versionTarget{tenantID: model.MakeID(5, 1), version: 1}}

	// The watch's mutex holds the wait after it has found no frontend, and before it answers.
	watch := &hostWatch{waiter: waiter, cancel: func() {}, pendingIDs: []uint64{pendingHostID}}
	watch.watcher.target = wait.versionTarget
	waiter.tenantWatches[wait.versionTarget] = watch
	watch.mutex.Lock()
	deadline := time.Now().Add(apitest.Timeout)
	result := make(chan error, 1)
	go func() {
		pendingIDs, _, err := waiter.waitForHosts(t.Context(), wait, deadline, true, nil)
		assert.Equal(t, []uint64{pendingHostID}, pendingIDs)
		result <- err
	}()
	require.Eventually(t, func() bool {
		waiter.mutex.Lock()
		defer waiter.mutex.Unlock()
		return watch.waitCount == 1
	}, apitest.Timeout, 10*time.Millisecond)

	config := controller.NewGatewayConfig(t, "frontend", linktest.NopSink{})
	config.Credentials = authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend")
	config.HandleQuery = func(context.Context, []byte) ([]byte, error) { return nil, errors.ErrUnsupported }
	linktest.StartTask(t, link.NewClient(config).Run)
	require.Eventually(t, func() bool { return controller.HasResponsiveMember(auth.RoleFrontend) }, apitest.Timeout, time.Millisecond)
	watch.mutex.Unlock()
	if err := <-result; time.Now().Before(deadline) {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "error: %v", err)
	}
}
