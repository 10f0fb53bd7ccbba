package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

type writeFunc func(context.Context, *Client) error

// runForBothCalls runs test with a streamed and with a unary write.
func runForBothCalls(t *testing.T, test func(*testing.T, writeFunc)) {
	t.Run("stream", func(t *testing.T) {
		test(t, func(ctx context.Context, c *Client) error {
			_, err := c.Write(ctx, &fathomv1.WriteRequest{})
			return err
		})
	})
	t.Run("unary", func(t *testing.T) {
		test(t, func(ctx context.Context, c *Client) error {
			_, err := c.NetworkServiceClient.Write(ctx, &fathomv1.WriteRequest{})
			return err
		})
	})
}

// requireSentinels checks that err matches exactly the expected sentinel errors.
func requireSentinels(t *testing.T, err error, expected ...error) {
	t.Helper()
	require.Equal(t, len(expected) == 0, err == nil, err)
	for _, sentinel := range []error{ErrNotSaved, ErrOutcomeUnknown, ErrRefused} {
		require.Equal(t, slices.Contains(expected, sentinel), errors.Is(err, sentinel), "errors.Is(%v, %v)", err,
			sentinel)
	}
}

func TestOutcomeCoversAllAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		answers  []answer
		expected []error
	}{
		"temporary failures": {
			[]answer{unavailableAnswer, unknownAnswer, abortedAnswer, overloadedAnswer, savedAnswer}, nil,
		},
		"quota is not retried":   {[]answer{overQuotaAnswer}, []error{ErrNotSaved, ErrRefused}},
		"denied after not saved": {[]answer{unavailableAnswer, deniedAnswer}, []error{ErrNotSaved, ErrRefused}},
		"denied after unknown": {
			[]answer{unknownAnswer, unavailableAnswer, deniedAnswer}, []error{ErrOutcomeUnknown},
		},
		"denied after lost result": {[]answer{abortedAnswer, deniedAnswer}, []error{ErrOutcomeUnknown}},
		"refused after unknown":    {[]answer{unknownAnswer, overQuotaAnswer}, []error{ErrNotSaved, ErrRefused}},
		"outcome is unspecified":   {[]answer{{code: connect.CodeInternal}}, []error{ErrOutcomeUnknown}},
	} {
		t.Run(name, func(t *testing.T) {
			runForBothCalls(t, func(t *testing.T, write writeFunc) {
				c := startFakeCluster(t, test.answers...)
				requireSentinels(t, write(t.Context(), c.client), test.expected...)
				requestIDs := c.listRequestIDs()
				require.NotEmpty(t, requestIDs[0])
				require.Equal(t, slices.Repeat(requestIDs[:1], len(test.answers)), requestIDs)
			})
		})
	}
}

func TestEarlierAttemptKeepsTheOutcomeUnknown(t *testing.T) {
	runForBothCalls(t, func(t *testing.T, write writeFunc) {
		c := startFakeCluster(t, deniedAnswer)
		err := write(WithEarlierAttempt(t.Context()), c.client)
		requireSentinels(t, err, ErrOutcomeUnknown)
		require.ErrorContains(t, err, c.listRequestIDs()[0])
	})
}

func TestOverloadIsReturnedAfterFewAttempts(t *testing.T) {
	runForBothCalls(t, func(t *testing.T, write writeFunc) {
		c := startFakeCluster(t, overloadedAnswer)
		err := write(t.Context(), c.client)
		requireSentinels(t, err, ErrNotSaved)
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
		require.Contains(t, []int{4, 5}, len(c.listRequestIDs()))
	})
}

func TestRefusalIsNotRetriedWhileManyCallsAreRefused(t *testing.T) {
	runForBothCalls(t, func(t *testing.T, write writeFunc) {
		c := startFakeCluster(t, overloadedAnswer)
		c.client.throttle.getLimiter("").SetBurst(0)
		requireSentinels(t, write(t.Context(), c.client), ErrNotSaved)
		require.Len(t, c.listRequestIDs(), 1)
		require.True(t, c.client.throttle.getLimiter("other").Allow())
	})
}

func TestRetriesOfAnOutageLeaveTheBudgetForRefusals(t *testing.T) {
	c := &Client{throttle: newRetryThrottle()}
	synctest.Test(t, func(t *testing.T) {
		var calls sync.WaitGroup
		for range 4 * maxRetryBurst {
			calls.Go(func() {
				assert.NotNil(t, c.runAttempts(t.Context(), time.Now().Add(time.Second), "acme", "id", func() *WriteError {
					return newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, errClosed)
				}))
			})
		}
		calls.Wait()
		require.True(t, c.throttle.getLimiter("acme").AllowN(time.Now(), maxRetryBurst))
	})
}

func TestRefusalIsNotRetriedNearTheDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), minAttemptDuration)
	defer cancel()
	attemptCount := 0
	failure := new(Client).runAttempts(ctx, time.Now().Add(time.Hour), "acme", "request", func() *WriteError {
		attemptCount++
		return &WriteError{Outcome: overloadedAnswer.outcome, Cause: connect.NewError(overloadedAnswer.code, nil)}
	})
	requireSentinels(t, failure, ErrNotSaved)
	require.Equal(t, 1, attemptCount)
}

func TestStoppedControllersAreAvoided(t *testing.T) {
	runForBothCalls(t, func(t *testing.T, write writeFunc) {
		c := startFakeCluster(t, savedAnswer)
		c.servers[0].Close()
		for range 4 {
			require.NoError(t, write(t.Context(), c.client))
		}
	})
}

func TestWriteWithoutAControllerIsNotSaved(t *testing.T) {
	c := startFakeCluster(t, savedAnswer)
	for _, server := range c.servers {
		server.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := c.client.Write(ctx, &fathomv1.WriteRequest{})
	requireSentinels(t, err, ErrNotSaved)
}

func TestEachCallGetsItsOwnRequestID(t *testing.T) {
	c := startFakeCluster(t, savedAnswer)
	request := &fathomv1.WriteRequest{}
	for _, service := range []interface {
		Write(context.Context, *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error)
	}{c.client, c.client.NetworkServiceClient, c.client.NetworkServiceClient} {
		_, err := service.Write(t.Context(), request)
		require.NoError(t, err)
	}
	require.Len(t, slices.Compact(c.listRequestIDs()), 3)
}

func TestConcurrentWritesGetTheirOwnResults(t *testing.T) {
	c := startFakeCluster(t, savedAnswer)
	// On a loaded machine many writes exceed maxQueueDelay together, and the throttle would deny them their next attempt.
	c.client.throttle.getLimiter("").SetLimit(rate.Inf)
	var writers sync.WaitGroup
	for version := range uint64(3 * maxBatchLength) {
		writers.Go(func() {
			response, err := c.client.Write(t.Context(), &fathomv1.WriteRequest{ExpectedVersion: &version})
			assert.NoError(t, err)
			assert.Equal(t, version+1, response.GetVersion())
		})
	}
	writers.Wait()
}

func TestConcurrentCallsShareConnections(t *testing.T) {
	const callCount = 2000
	c := startFakeCluster(t, savedAnswer)
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() {
			_, err := c.client.NetworkServiceClient.Write(t.Context(), &fathomv1.WriteRequest{})
			assert.NoError(t, err)
		})
	}
	callers.Wait()
	require.Less(t, int(c.connectionCount.Load()), callCount/20)
}

func TestCallsShareTheTimeoutOfASilentController(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	config := startFakeCluster(t, savedAnswer).client.Config()
	config.Endpoints = []string{config.Endpoints[0], silent.Addr().String()}
	config.FailoverTimeout = 2 * time.Second
	c, err := New(config)
	require.NoError(t, err)
	defer c.Close()
	// One timeout for each call to the silent controller would exceed config.Timeout.
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			_, err := c.NetworkServiceClient.Write(t.Context(), &fathomv1.WriteRequest{})
			assert.NoError(t, err)
		})
	}
	callers.Wait()
}

func TestBlockedStreamRefusesOnlyTheTenantWithABacklog(t *testing.T) {
	stream := newWriteStream()
	stream.backlog.extendOverload(time.Now().Add(time.Hour))
	stream.queue.Push("", 1, &pendingWrite{queueTime: time.Now().Add(-2 * maxSendDelay)})
	_, failure := stream.write(t.Context(), nil, &fathomv1.WriteRequest{}, 0)
	requireSentinels(t, failure, ErrNotSaved)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(failure))
	require.Equal(t, 1, stream.queue.Len())

	go func() {
		<-stream.hasQueuedWrites
		sequence := stream.takeBatch()[0].GetSequence()
		stream.completeWrites([]*fathomv1.StreamedResult{{Sequence: sequence, Response: &fathomv1.WriteResponse{}}})
	}()
	_, failure = stream.write(t.Context(), nil, &fathomv1.WriteRequest{Tenant: "other"}, 1)
	require.Nil(t, failure)
}

func TestRouterPrefersTheLeader(t *testing.T) {
	router := newWriteRouter(nil, []*endpoint{{address: "leader"}, {address: "follower"}})
	defer router.close()
	leader := newWriteStream()
	follower := newWriteStream()
	router.streams = map[string]*writeStream{"leader": leader, "follower": follower}
	addresses := slices.Repeat([]string{"follower"}, 9)
	addresses[input.ShardOfName("acme", 8)] = "leader"
	router.mergeLeaderAddresses(nil, addresses)
	router.mergeLeaderAddresses(nil, make([]string, 9))

	require.Same(t, leader, router.findStream(router.getLeaderAddress(" acme "), nil))
	require.Same(t, follower, router.findStream("leader", leader))
	delete(router.streams, "follower")
	require.Same(t, leader, router.findStream("leader", leader))
}

func TestGoroutinesMayShareAUnaryRequest(t *testing.T) {
	const callCount = 50
	c := startFakeCluster(t, savedAnswer)
	request := &fathomv1.WriteRequest{}
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() {
			_, err := c.client.NetworkServiceClient.Write(t.Context(), request)
			assert.NoError(t, err)
		})
	}
	callers.Wait()
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(c.listRequestIDs()))), callCount)
}

func TestClosingStreamsAreReplacedWithoutARepeatedAttempt(t *testing.T) {
	c := startFakeCluster(t, savedAnswer)
	c.closesStreams.Store(true)
	writeCount := 0
	for ; c.finishedStreamCount.Load() < 20; writeCount++ {
		_, err := c.client.Write(t.Context(), &fathomv1.WriteRequest{})
		require.NoError(t, err)
	}
	require.Len(t, c.listRequestIDs(), writeCount)
}

func TestLeaderOutsideTheConfigurationIsUsed(t *testing.T) {
	config := startFakeCluster(t, savedAnswer).client.Config()
	leaderAddress := config.Endpoints[1]
	config.Endpoints = config.Endpoints[:1]
	c, err := New(config)
	require.NoError(t, err)
	defer c.Close()
	c.router.mergeLeaderAddresses(nil, []string{"", leaderAddress})
	_, err = c.Write(t.Context(), &fathomv1.WriteRequest{Tenant: "acme"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return c.router.findLeader("acme") != nil }, MaxTimeout, time.Millisecond)
	require.Equal(t, leaderAddress, c.router.findLeader("acme").address)
}

func TestWriteThatTimedOutUnsentIsNeverSent(t *testing.T) {
	stream := newWriteStream()
	_, failure := stream.write(t.Context(), time.After(0), &fathomv1.WriteRequest{}, 1)
	require.ErrorIs(t, failure, ErrNotSaved)
	require.Empty(t, stream.takeBatch())
	require.Empty(t, stream.pending)
}

func TestWriteThatWaitedTooLongIsRefusedInsteadOfSent(t *testing.T) {
	stream := newWriteStream()
	stream.backlog.extendOverload(time.Now().Add(time.Hour))
	write := &pendingWrite{queueTime: time.Now().Add(-2 * maxQueueDelay), done: make(chan struct{})}
	require.Nil(t, stream.enqueueWrite(write))
	require.Empty(t, stream.takeBatch())
	<-write.done
	requireSentinels(t, write.failure, ErrNotSaved)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(write.failure))
}

func TestStreamSendsMoreOnlyAsResultsArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newWriteStream()
		for range 4 * minSentCount {
			require.Nil(t, stream.enqueueWrite(&pendingWrite{size: 1, queueTime: time.Now(), done: make(chan struct{})}))
		}
		require.Len(t, stream.takeBatch(), minSentCount)
		require.Empty(t, stream.takeBatch())

		stream.completeWrites([]*fathomv1.StreamedResult{{Sequence: 1, Response: &fathomv1.WriteResponse{}}})
		require.Len(t, stream.hasQueuedWrites, 1)
		require.Len(t, stream.takeBatch(), 2)

		stream.abandonWrites(func(string) bool { return true }, time.Now().Add(time.Second))
		for range 4 * minSentCount {
			require.Nil(t, stream.enqueueWrite(&pendingWrite{size: 1, queueTime: time.Now(), done: make(chan struct{})}))
		}
		require.Len(t, stream.takeBatch(), minSentCount+1)
		stream.stopAccepting()
		require.Len(t, stream.takeBatch(), 3*minSentCount-1)
	})
}
