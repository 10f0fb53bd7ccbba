package feed

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
)

var seedCount = flag.Int("seeds", 40, "number of seeds of TestRandomFaults")

var oneSnapshotEach = [testShardCount]int{1, 1, 1, 1}

func TestSubscriberLeavesASourceThatMakesNoProgress(t *testing.T) {
	for name, injectFault := range map[string]func(*testSource){
		"silent":      func(source *testSource) { source.isCut = true },
		"slow":        func(source *testSource) { source.delay = 200 * time.Millisecond },
		"no quorum":   func(source *testSource) { source.lacksQuorum[1] = true },
		"shard moved": func(source *testSource) { source.isAbsent[1] = true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, func(c *testCluster) {
				require.Error(c.t, c.subscriber.CheckReadiness())
				c.advanceTime(time.Second)
				require.NoError(c.t, c.subscriber.CheckReadiness())
				injectFault(c.findSource(1))
				c.commitRecord(1)
				c.advanceTime(150 * time.Millisecond)
				c.requireCurrent()
				require.Equal(c.t, oneSnapshotEach, c.snapshotCount)
			})
		})
	}
}

func TestSubscriberReturnsToItsPreferredController(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		c.advanceTime(time.Second)
		preferred := c.findSource(1)
		preferred.isCut = true
		c.advanceTime(time.Second)
		require.NotSame(c.t, preferred, c.findSource(1))
		preferred.isCut = false
		c.advanceTime(3 * time.Second)
		for shard := range testShardCount {
			require.Same(c.t, preferred, c.findSource(shard))
		}
	})
}

func TestSubscriberFollowsTheMainLeader(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		c.advanceTime(3 * time.Second)
		for _, leader := range c.sources {
			leader.config.IsMainLeader = func() bool { return true }
			c.commitRecord(1)
			c.advanceTime(200 * time.Millisecond)
			for shard := range testShardCount {
				require.Same(c.t, leader, c.findSource(shard))
			}
			c.requireCurrent()
			leader.config.IsMainLeader = nil
		}
		require.Equal(c.t, oneSnapshotEach, c.snapshotCount)
	})
}

func TestSubscriberCatchesUpFromAFollower(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		leader := c.sources[0]
		leader.config.IsMainLeader = func() bool { return true }
		c.advanceTime(3 * time.Second)
		for _, source := range c.sources {
			source.isCut = true
		}
		for range 2 * maxLeaderBacklog {
			c.commitRecord(1)
		}
		c.advanceTime(time.Second)
		for _, source := range c.sources {
			source.isCut = false
			source.reconnect()
		}
		c.advanceTime(200 * time.Millisecond)
		c.requireCurrent()
		require.NotSame(c.t, leader, c.findSource(1))
		require.Same(c.t, leader, c.findSource(2))
		c.advanceTime(avoidanceTime)
		require.Same(c.t, leader, c.findSource(1))
	})
}

// A backlog ends with its link. The subscriber then needs the other members, which have applied it.
func TestSubscriberIsNotBehindASourceThatIsGone(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		c.advanceTime(time.Second)
		c.sources[0].delay = 3 * FreshnessLimit
		c.advanceTime(3 * time.Second)
		require.True(c.t, c.subscriber.IsBehindSources())
		c.sources[0].reconnect()
		require.False(c.t, c.subscriber.IsBehindSources())
	})
}

func TestShardWithoutQuorumStopsOnlyItself(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		c.advanceTime(time.Second)
		c.sources[0].lacksQuorum[1] = true
		c.commitRecord(2)
		c.advanceTime(time.Second)
		c.requireCurrent()
		require.Greater(c.t, c.subscriber.GetShardStaleness(1), FreshnessLimit)
		require.Greater(c.t, c.subscriber.GetStaleness(), FreshnessLimit)
		require.Less(c.t, c.subscriber.GetShardStaleness(2), FreshnessLimit)
		require.Less(c.t, c.subscriber.GetMinStaleness(), FreshnessLimit)

		var unreadShards []int
		go func() { unreadShards, _ = c.subscriber.ReadBarrier(c.t.Context()) }()
		synctest.Wait()
		c.advanceTime(barrierRetryInterval)
		require.Equal(c.t, []int{1}, unreadShards)
	})
}

func TestSnapshotReplacesOnlyTheShardThatCannotResume(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		c.advanceTime(time.Second)
		for range 1000 {
			c.commitRecord(2)
			c.sources[0].publishCommitted()
		}
		c.advanceTime(time.Second)
		c.requireCurrent()
		require.Equal(c.t, [testShardCount]int{1, 1, 2, 1}, c.snapshotCount)
	})
}

func TestEpochSwitchWaitsForEveryShard(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		c.commitRecord(1)
		c.advanceTime(time.Second)
		c.sources[0].isAbsent[3] = true
		c.restoreBackup()
		c.advanceTime(time.Second)
		require.Equal(c.t, oneSnapshotEach, c.snapshotCount)
		c.sources[0].isAbsent[3] = false
		c.advanceTime(time.Second)
		c.requireCurrent()
	})
}

func TestRecordWaitsForItsRegistryIndexFromAnotherSource(t *testing.T) {
	runWithCluster(t, 2, func(c *testCluster) {
		c.sources[0].isAbsent = [testShardCount]bool{1: true, 2: true, 3: true}
		c.sources[1].isAbsent[model.SystemShard] = true
		c.advanceTime(time.Second)
		c.sources[0].isCut = true
		c.commitRecord(1)
		c.advanceTime(stepDuration)
		c.commitRecord(model.SystemShard)
		c.commitRecord(1)
		c.advanceTime(time.Second)
		require.Len(c.t, c.applied[1], 1)
		c.sources[0].isCut = false
		c.advanceTime(time.Second)
		c.requireCurrent()
	})
}

func TestSubscriberKeepsItsStateAgainstUnusableSources(t *testing.T) {
	forkedRecords := []*Record{{Index: 1}, {Index: 2}, {Index: 3}}
	for name, epoch := range map[string]uint64{"older epoch": 0, "forked history": 1} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 1, func(c *testCluster) {
				c.restoreBackup()
				c.advanceTime(time.Second)
				c.commitRecord(1)
				c.advanceTime(time.Second)

				source := c.sources[0]
				source.lacksQuorum = [testShardCount]bool{0: true, 1: true, 2: true, 3: true}
				for shard := range testShardCount {
					source.Reset(shard, testShardCount, epoch, 0)
				}
				source.Publish(1, 3, forkedRecords)
				source.reconnect()
				c.advanceTime(10 * time.Second)
				c.requireCurrent()
				require.Equal(c.t, oneSnapshotEach, c.snapshotCount)
			})
		})
	}
}

func TestBarrierMovesToAControllerThatAnswers(t *testing.T) {
	runWithCluster(t, 2, func(c *testCluster) {
		c.advanceTime(time.Second)
		c.findSource(1).failsBarriers = true
		c.commitRecord(1)
		completed := c.startBarrier()
		c.advanceTime(barrierRetryInterval / 2)
		require.False(c.t, isClosed(completed))
		c.advanceTime(2 * barrierRetryInterval)
		require.True(c.t, isClosed(completed))
	})
}

// TestRandomFaults requires convergence once each shard has one working path, while all other faults continue.
func TestRandomFaults(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runWithCluster(t, 2+random.IntN(5), func(c *testCluster) {
				var barriers []<-chan struct{}
				for range 1000 {
					c.commitRecord(random.IntN(testShardCount))
					switch random.IntN(40) {
					case 0:
						barriers = append(barriers, c.startBarrier())
					case 1, 2, 3:
						injectRandomFault(c, random)
					}
					c.advanceTime(stepDuration)
				}
				for shard := range testShardCount {
					source := c.sources[random.IntN(len(c.sources))]
					source.isCut = false
					source.failsBarriers = false
					source.isAbsent[shard] = false
					source.lacksQuorum[shard] = false
				}
				c.advanceTime(6 * time.Second)
				c.requireCurrent()
				for _, completed := range barriers {
					require.True(c.t, isClosed(completed), "a barrier has not completed")
				}
			})
		})
	}
}

func injectRandomFault(c *testCluster, random *rand.Rand) {
	source := c.sources[random.IntN(len(c.sources))]
	shard := random.IntN(testShardCount)
	switch random.IntN(8) {
	case 0:
		source.isCut = !source.isCut
	case 1:
		source.delay = time.Duration(random.IntN(4)) * 70 * time.Millisecond
	case 2:
		source.isAbsent[shard] = !source.isAbsent[shard]
	case 3:
		source.lacksQuorum[shard] = !source.lacksQuorum[shard]
	case 4:
		source.failsBarriers = !source.failsBarriers
	case 5:
		source.reconnect()
	case 6:
		source.Reset(shard, testShardCount, source.epochs[shard], uint64(len(source.published[shard])))
	case 7:
		if random.IntN(5) == 0 {
			c.restoreBackup()
		}
	}
}

func TestBlockedSubscriberDelaysNoOther(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		c.advanceTime(time.Second)
		// The first stream stays subscribed to every shard, and nobody reads it any more.
		source := c.sources[0]
		c.subscriber.RemoveUpstream(source.upstream)
		source.connect(source.upstream.Address)
		c.advanceTime(time.Second)
		for range 100 {
			for range 50 {
				c.commitRecord(1)
			}
			c.advanceTime(2 * stepDuration)
			c.requireCurrent()
		}
	})
}

func TestSnapshotIsNotInstalledIfItsEncodingFails(t *testing.T) {
	runWithCluster(t, 1, func(c *testCluster) {
		for range 200 {
			c.commitRecord(1)
		}
		c.sources[0].failsEncoding = true
		c.advanceTime(time.Second)
		require.Zero(c.t, c.snapshotCount[1])
		c.sources[0].failsEncoding = false
		c.advanceTime(6 * time.Second)
		c.requireCurrent()
	})
}

func TestSubscriberDoesNotReturnToADelayedController(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		c.advanceTime(3 * time.Second)
		preferred := c.findSource(1)
		preferred.delay = 200 * time.Millisecond
		c.commitRecord(1)
		c.advanceTime(time.Second)
		for range 100 {
			c.commitRecord(1)
			c.advanceTime(100 * time.Millisecond)
			require.NotSame(c.t, preferred, c.findSource(1))
		}
	})
}
