package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

var testRoundTrips = []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second, 4 * time.Second, 10 * time.Second}

// setRoundTrip delays all links, and returns once the subscriber has measured that, and has ended the moves that the step caused.
func (c *testCluster) setRoundTrip(roundTrip time.Duration, isCongested bool) {
	c.advanceTime(2 * avoidanceTime)
	for index, source := range c.sources {
		source.delay, source.isCongested = roundTrip/2, isCongested
		source.burstOffset = roundTrip * time.Duration(index) / time.Duration(len(c.sources))
	}
	c.advanceTime(4*roundTrip + avoidanceTime + overlapTime)
}

func (c *testCluster) sumSources(getCount func(*testSource) int) (sum int) {
	for _, source := range c.sources {
		sum += getCount(source)
	}
	return sum
}

func TestCongestedLinkCarriesEachRecordOnce(t *testing.T) {
	const recordCount = 100
	for _, roundTrip := range testRoundTrips {
		runWithCluster(t, 3, func(c *testCluster) {
			c.setRoundTrip(roundTrip, true)
			for range recordCount {
				c.commitRecord(1)
				c.advanceTime(max(roundTrip/10, 5*stepDuration))
			}
			c.advanceTime(4 * roundTrip)
			c.requireCurrent()
			require.Equal(c.t, recordCount, c.sumSources(func(s *testSource) int { return s.sentRecordCount }), "round trip %s", roundTrip)
			require.Equal(c.t, oneSnapshotEach, c.snapshotCount)
		})
	}
}

func TestBarrierIsNotRepeatedWithinARoundTrip(t *testing.T) {
	for _, roundTrip := range testRoundTrips {
		runWithCluster(t, 3, func(c *testCluster) {
			c.setRoundTrip(roundTrip, false)
			completed := c.startBarrier()
			c.advanceTime(2 * roundTrip)
			require.True(c.t, isClosed(completed))
			require.Equal(c.t, testShardCount, c.sumSources(func(s *testSource) int { return s.sentBarrierCount }), "round trip %s", roundTrip)
		})
	}
}

func TestOnlyADelayOfAllSourcesExtendsTimeouts(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		c.setRoundTrip(time.Second, false)
		require.InDelta(c.t, 2, c.subscriber.ExtendTimeout(deliveryTimeout).Seconds(), 0.05)
		c.sources[0].delay = 0
		c.advanceTime(time.Second)
		require.Equal(c.t, deliveryTimeout, c.subscriber.ExtendTimeout(deliveryTimeout))
	})
}

func TestOwnStallExtendsNoTimeout(t *testing.T) {
	const stallDuration = 6 * time.Second
	for _, isTickFirst := range []bool{true, false} {
		runWithCluster(t, 3, func(c *testCluster) {
			c.advanceTime(time.Second)
			// The last heartbeats wait in the sockets, and the sources fail.
			var frames []*feedv1.Frame
			for _, source := range c.sources {
				source.updateHeartbeat()
				frames = append(frames, new(feedv1.Frame))
				source.stream.FillFrame(frames[len(frames)-1], nil)
				source.isCut = true
			}
			time.Sleep(stallDuration)
			if isTickFirst {
				c.subscriber.tick(stallDuration)
			}
			for index, source := range c.sources {
				c.subscriber.HandleFrames(source.upstream, frames[index])
			}
			if !isTickFirst {
				c.subscriber.tick(stallDuration)
			}
			c.advanceTime(2 * silenceTimeout)
			require.True(c.t, c.subscriber.NeedsMemberSources())
		})
	}
}
