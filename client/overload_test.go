package client

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// overloadedStream is a stream to a controller that answers savedPerStep writes in each step.
type overloadedStream struct {
	*writeStream
	unanswered []*fathomv1.StreamedWrite
	isStalled  bool
}

const (
	stepDuration = 10 * time.Millisecond
	savedPerStep = 100
)

// stepCounts says what has happened to the writes of some steps.
type stepCounts struct{ saved, refusedAtOnce, expired, maxQueued int }

func newTenantWrite(tenant string) *pendingWrite {
	return &pendingWrite{
		message: fathomv1.StreamedWrite{Request: &fathomv1.WriteRequest{Tenant: tenant}},
		size:    100, queueTime: time.Now(), done: make(chan struct{}),
	}
}

// offerWrite is an attempt of Client.Write without the wait for the result. It returns false for a refusal.
func (s *writeStream) offerWrite(tenant string) bool {
	if !s.backlog.addWrite(tenant, time.Now()) {
		return false
	}
	write := newTenantWrite(tenant)
	s.submitWrite(write)
	s.enqueueSubmittedWrites()
	return write.failure == nil
}

// offerWrites makes offeredPerStep writes in each step of duration, for the tenants that getTenant returns.
func (s *overloadedStream) offerWrites(duration time.Duration, offeredPerStep int, getTenant func() string) (counts stepCounts) {
	for range duration / stepDuration {
		for range offeredPerStep {
			if !s.offerWrite(getTenant()) {
				counts.refusedAtOnce++
			}
		}
		counts.maxQueued = max(counts.maxQueued, s.queue.Len())
		pendingCount := len(s.pending)
		for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
			s.unanswered = append(s.unanswered, batch...)
		}
		counts.expired += pendingCount - len(s.pending)
		time.Sleep(stepDuration)
		if s.isStalled {
			continue
		}
		for range min(savedPerStep, len(s.unanswered)) {
			s.completeWrites([]*fathomv1.StreamedResult{{Sequence: s.unanswered[0].Sequence, Response: &fathomv1.WriteResponse{}}})
			s.unanswered = s.unanswered[1:]
			counts.saved++
		}
	}
	return counts
}

// Each queued write holds a goroutine. If their number followed the offered rate, the process would spend its CPU time
// on stacks and garbage collection, and send nothing.
func TestOverloadOfManyTenantsIsRefusedWithoutQueueing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, tenantCount := &overloadedStream{writeStream: newWriteStream()}, 0
		getNewTenant := func() string {
			tenantCount++
			return strconv.Itoa(tenantCount)
		}
		const savedPerSecond = savedPerStep * int(time.Second/stepDuration)
		stream.offerWrites(2*time.Second, 10*savedPerStep, getNewTenant)
		counts := stream.offerWrites(5*time.Second, 10*savedPerStep, getNewTenant)
		require.Equal(t, 5*savedPerSecond, counts.saved)
		require.Less(t, counts.expired, counts.saved/10)
		require.Less(t, counts.maxQueued, 2*minBacklogLimit)

		stream.offerWrites(maxSendDelay, savedPerStep/2, getNewTenant)
		counts = stream.offerWrites(overloadDuration, savedPerStep/2, getNewTenant)
		require.Zero(t, counts.refusedAtOnce+counts.expired)
		require.Zero(t, stream.backlog.count.Load())
		for range 5 * savedPerSecond {
			require.True(t, stream.offerWrite(getNewTenant()), "a burst after the overload")
		}
	})
}

func TestStallOfTheControllerRefusesNoWrite(t *testing.T) {
	for _, stallDuration := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			stream, writeCount := &overloadedStream{writeStream: newWriteStream()}, 0
			getTenant := func() string {
				writeCount++
				return strconv.Itoa(writeCount % 10)
			}
			for range 3 {
				counts := stream.offerWrites(2*time.Second, savedPerStep/4, getTenant)
				require.Zero(t, counts.refusedAtOnce+counts.expired, "stall of %s", stallDuration)
				stream.isStalled = true
				counts = stream.offerWrites(stallDuration, savedPerStep/4, getTenant)
				require.Zero(t, counts.refusedAtOnce+counts.expired, "stall of %s", stallDuration)
				stream.isStalled = false
			}
		})
	}
}

func TestOverloadOfFewTenantsRefusesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, writeCount := &overloadedStream{writeStream: newWriteStream()}, 0
		stream.offerWrites(3*time.Second, 10*savedPerStep, func() string {
			writeCount++
			return strconv.Itoa(writeCount % 20)
		})
		for isRefused := false; !isRefused; {
			isRefused = !stream.offerWrite("0")
		}
		require.True(t, stream.offerWrite("light"))
	})
}

func TestRefusalOfAnOverloadDoesNotWaitForTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newWriteStream()
		c := &Client{timeout: time.Minute, throttle: newRetryThrottle(), router: newWriteRouter(nil, []*endpoint{{address: "leader"}})}
		defer c.router.close()
		c.router.startOnce.Do(func() {})
		c.router.streams["leader"] = stream
		for range minStallBacklogLimit + 1 {
			require.True(t, stream.offerWrite("acme"))
		}
		time.Sleep(maxSendDelay + time.Millisecond)
		// A write that reached the list would wait until the first one's caller runs, which it never does.
		stream.submitWrite(newTenantWrite("other"))
		_, err := c.Write(t.Context(), &fathomv1.WriteRequest{Tenant: "acme"})
		require.ErrorIs(t, err, errSendBacklog)
	})
}

func TestReplacementOfAStreamKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		predecessor, successor := &overloadedStream{writeStream: newWriteStream()}, newWriteStream()
		predecessor.offerWrites(2*time.Second, savedPerStep, func() string { return "acme" })
		successor.inheritWindow(predecessor.writeStream)
		require.InDelta(t, predecessor.window.GetSize(time.Now()), successor.window.GetSize(time.Now()), 1)
		require.Greater(t, successor.window.GetSize(time.Now()), float64(10*minSentCount))
	})
}

func TestFormerLeaderKeepsItsWritesOnlyIfItNamesItsSuccessor(t *testing.T) {
	for namedLeader, expectedPendingCount := range map[string]int{"former": 0, "successor": 1} {
		synctest.Test(t, func(t *testing.T) {
			router, former := newWriteRouter(nil, nil), newWriteStream()
			defer router.close()
			router.streams["former"] = former
			router.mergeLeaderAddresses(nil, []string{"", "former"})
			require.Nil(t, former.enqueueWrite(newTenantWrite("acme")))
			require.Len(t, former.takeBatch(), 1)
			time.Sleep(time.Millisecond)
			router.mergeLeaderAddresses(nil, []string{"", "successor"})
			former.leaderAddresses.Store(&[]string{"", namedLeader})
			time.Sleep(2 * formerLeaderTimeout)
			former.mutex.Lock()
			defer former.mutex.Unlock()
			require.Len(t, former.pending, expectedPendingCount, namedLeader)
		})
	}
}
