package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestSubscriberResumesOnFresherSource(t *testing.T) {
	faults := map[string]func(*testing.T, *testSource){
		"stopped":   func(_ *testing.T, source *testSource) { source.stop() },
		"no quorum": func(_ *testing.T, source *testSource) { source.staleness.Store(int64(time.Hour)) },
		"silent":    func(t *testing.T, source *testSource) { source.freeze.Lock(); t.Cleanup(source.freeze.Unlock) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			authority := authtest.NewAuthority(t)
			first, second := startSource(t, authority, 0, 0), startSource(t, authority, 0, 0)
			second.staleness.Store(int64(time.Minute))
			first.appendValues(1, "a")
			subscriber, sink := newTestSubscriber(t, authority, first, second)
			require.Error(t, subscriber.CheckReadiness())
			startInBackground(t, subscriber.Run)
			waitForValues(t, sink, first)
			require.NoError(t, subscriber.WaitUntilReady(t.Context()))
			first.appendValues(1, "b")
			waitForValues(t, sink, first)

			// The second source has one batch that the subscriber holds in part.
			injectFault(t, first)
			second.appendValues(1, "a", "b", "c")
			second.staleness.Store(0)
			require.Equal(t, 1, waitForValues(t, sink, second), "snapshot count")
		})
	}
}

func TestSubscriberLeavesStaleSourceWhileStablePositionsLag(t *testing.T) {
	authority := authtest.NewAuthority(t)
	first, second := startSource(t, authority, 0, 0), startSource(t, authority, 0, 0)
	second.SetStatus(model.FeedStatus{StableLag: time.Hour})
	first.appendValues(1, "a")
	subscriber, sink := newTestSubscriber(t, authority, first, second)
	startInBackground(t, subscriber.Run)
	waitForValues(t, sink, first)

	first.staleness.Store(int64(time.Minute))
	second.appendValues(1, "a", "b")
	waitForValues(t, sink, second)
}

func TestSubscriberLoadsSnapshotAfterCompactionAndInNewEpoch(t *testing.T) {
	authority := authtest.NewAuthority(t)
	first, compacted, restored := startSource(t, authority, 0, 0), startSource(t, authority, 0, 200), startSource(t, authority, 7, 0)
	for _, value := range generateValues(50) {
		compacted.appendValues(2, value)
	}
	first.appendValues(2, generateValues(3)...)
	restored.appendValues(2, "restored")
	subscriber, sink := newTestSubscriber(t, authority)
	for index, source := range []*testSource{first, compacted, restored} {
		subscriber.config.Controllers = []string{source.address}
		stop := startInBackground(t, subscriber.Run)
		require.Equal(t, index+1, waitForValues(t, sink, source), "snapshot count")
		stop()
	}
	require.Equal(t, model.Positions{Epoch: 7, Indexes: []uint64{0, 0, 1}}, subscriber.GetPositions())
}

func TestSubscriberKeepsStateAgainstUnusableSources(t *testing.T) {
	authority := authtest.NewAuthority(t)
	original := startSource(t, authority, 5, 0)
	subscriber, sink := newTestSubscriber(t, authority, original)
	stop := startInBackground(t, subscriber.Run)
	require.NoError(t, subscriber.WaitUntilReady(t.Context()))
	original.appendValues(1, "a", "b")
	waitForValues(t, sink, original)
	stop()

	older, forked := startSource(t, authority, 4, 0), startSource(t, authority, 5, 0)
	behind, foreign := startSource(t, authority, 5, 0), startSource(t, authtest.NewAuthority(t), 6, 0)
	behind.staleness.Store(int64(time.Hour))
	for _, source := range []*testSource{older, forked, foreign} {
		source.appendValues(1, "a", "x", "y")
	}
	for _, source := range []*testSource{older, behind, foreign} {
		require.Nil(t, subscriber.probeSource(t.Context(), source.address))
	}
	candidate := subscriber.probeSource(t.Context(), forked.address)
	require.NotNil(t, candidate)
	require.Error(t, subscriber.follow(t.Context(), candidate))
	require.Equal(t, 1, waitForValues(t, sink, original), "snapshot count")
}

func TestRecordWaitsForRegistryIndex(t *testing.T) {
	authority := authtest.NewAuthority(t)
	source := startSource(t, authority, 0, 0)
	subscriber, sink := newTestSubscriber(t, authority, source)
	startInBackground(t, subscriber.Run)
	require.NoError(t, subscriber.WaitUntilReady(t.Context()))

	source.appendDependentValues(1, 1, "port")
	source.appendValues(2, "unrelated")
	require.Eventually(t, func() bool { return subscriber.GetPositions().Indexes[2] == 1 }, testTimeout, time.Millisecond)
	require.Zero(t, subscriber.GetPositions().Indexes[1])
	source.appendValues(model.SystemShard, "host")
	waitForValues(t, sink, source)
}

func TestReadBarrierCoversEarlierCommits(t *testing.T) {
	authority := authtest.NewAuthority(t)
	source := startSource(t, authority, 0, 0)
	subscriber, sink := newTestSubscriber(t, authority, source)
	startInBackground(t, subscriber.Run)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for count := 1; count <= 3; count++ {
		// Each barrier of the test source commits one record.
		_, err := subscriber.ReadBarrier(ctx)
		require.NoError(t, err)
		values, _ := sink.getState()
		require.Len(t, values[1], count)
	}
}

func TestBlockedSubscriberDelaysNoOther(t *testing.T) {
	authority := authtest.NewAuthority(t)
	source := startSource(t, authority, 0, 1<<20)
	blocked, blockedSink := newTestSubscriber(t, authority, source)
	other, otherSink := newTestSubscriber(t, authority, source)
	for _, subscriber := range []*Subscriber{blocked, other} {
		startInBackground(t, subscriber.Run)
		require.NoError(t, subscriber.WaitUntilReady(t.Context()))
	}
	blockedSink.mutex.Lock()
	for range 300 {
		source.appendValues(1, string(make([]byte, 100<<10)))
	}
	waitForValues(t, otherSink, source)
	blockedSink.mutex.Unlock()
	waitForValues(t, blockedSink, source)
}
