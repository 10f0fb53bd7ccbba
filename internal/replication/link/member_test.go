package link

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

func listPositions(indexes ...uint64) (positions []model.Positions) {
	for _, index := range indexes {
		positions = append(positions, model.Positions{Indexes: []uint64{index}})
	}
	return positions
}

func TestStablePosition(t *testing.T) {
	start := time.Unix(0, 0)
	var tracker stableTracker
	for _, head := range listPositions(1, 2, 3, 4) {
		tracker.recordHead(start, head)
	}
	for _, step := range []struct {
		name     string
		elapsed  time.Duration
		gateways []uint64
		expected uint64
	}{
		{"minimum while none lags", 50 * time.Millisecond, []uint64{1, 4, 4}, 1},
		{"no gateway", 60 * time.Millisecond, nil, 1},
		{"most lag", 500 * time.Millisecond, []uint64{2, 3, 4}, 2},
		{"all lag for over a second", 2 * time.Second, []uint64{3, 3, 3}, 2},
		{"one lags", 2 * time.Second, []uint64{2, 4, 4}, 4},
		{"never decreases", 0, []uint64{1}, 4},
	} {
		now := start.Add(step.elapsed)
		var gateways []*memberRecord
		for _, positions := range listPositions(step.gateways...) {
			gateways = append(gateways, &memberRecord{Member: Member{Acknowledged: positions, Lag: tracker.getLag(now, positions)}})
		}
		stable := tracker.advanceStable(selectGateways(now, gateways))
		require.Equal(t, []uint64{step.expected}, stable.Indexes, step.name)
	}
}

func TestLinkCarriesAcknowledgementsAndQueries(t *testing.T) {
	authority, hub := authtest.NewAuthority(t), NewHub()
	source := feed.NewSource(feed.SourceConfig{
		Credentials: authtest.IssueCredentials(t, authority, auth.RoleController, "controller-1"),
		HandleLink:  hub.HandleLink,
	})
	source.Reset(0, 1, 0, 9)
	listener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	listControllers := func() []string { return []string{listener.Addr().String()} }
	gateway := authtest.IssueCredentials(t, authority, auth.RoleGateway, "gateway-1")
	cancelled := make(chan struct{})
	link := NewLink(Config{
		Credentials: gateway, ListControllers: listControllers,
		GetInfo: func() *feedv1.MemberInfo { return &feedv1.MemberInfo{IsReady: true} },
		HandleQuery: func(ctx context.Context, query []byte) ([]byte, error) {
			if string(query) == "block" {
				<-ctx.Done()
				close(cancelled)
				return nil, ctx.Err()
			}
			return append([]byte("answer to "), query...), nil
		},
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx := t.Context()
	linkContext, stopLink := context.WithCancel(ctx)
	defer stopLink()
	running.Go(func() { _ = source.Serve(ctx, listener) })
	running.Go(func() { _ = hub.Run(ctx, HubConfig{source.GetHead, source.SetStatus, listControllers}) })
	running.Go(func() { _ = link.Run(linkContext) })

	link.Acknowledge(listPositions(8)[0])
	pendingNames, err := hub.WaitForGateways(ctx, 0, 0, 8)
	require.NoError(t, err)
	require.Empty(t, pendingNames)
	expired, cancel := context.WithCancel(ctx)
	cancel()
	pendingNames, err = hub.WaitForGateways(expired, 0, 0, 9)
	require.Error(t, err)
	require.Equal(t, []string{"gateway-1"}, pendingNames)

	answer, err := hub.Query(ctx, gateway.Identity(), []byte("query"))
	require.NoError(t, err)
	require.Equal(t, "answer to query", string(answer))
	_, err = hub.Query(expired, gateway.Identity(), []byte("block"))
	require.ErrorIs(t, err, context.Canceled)
	<-cancelled

	stopLink()
	require.Eventually(t, func() bool {
		_, err := hub.Query(ctx, gateway.Identity(), nil)
		return errors.Is(err, ErrDisconnected) && !hub.ListMembers(auth.RoleGateway)[0].IsResponsive()
	}, 30*time.Second, time.Millisecond)
}
