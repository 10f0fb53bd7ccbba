package raftnode

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/processors"
)

var (
	idleLoad     = processors.Load{Stall: time.Millisecond, Utilization: 0.1}
	stallingLoad = processors.Load{Stall: 12 * time.Millisecond, Utilization: 0.1}
	busyLoad     = processors.Load{Stall: 12 * time.Millisecond, Utilization: 0.9}
)

// loadFunc is a LoadMeter.
type loadFunc func() processors.Load

func (loadFunc) Run(context.Context) {}

func (f loadFunc) GetLoad() processors.Load { return f() }

// startLoadedCluster returns a cluster whose first node leads every shard, and in which getLoad describes the nodes from then on.
func startLoadedCluster(t *testing.T, getLoad func(c *testCluster, n *testNode) processors.Load) *testCluster {
	var started atomic.Pointer[testCluster]
	c := startTestCluster(t, clusterOptions{shardCount: 7, configure: func(n *testNode, config *Config) {
		config.LoadMeter = loadFunc(func() processors.Load {
			if c := started.Load(); c != nil {
				return getLoad(c, n)
			}
			return idleLoad
		})
	}})
	c.moveLeaders(c.nodes[0])
	started.Store(c)
	return c
}

func (n *testNode) countLedShards() (count int) {
	for _, shard := range n.getProcess().Status().Shards {
		if shard.IsLeader {
			count++
		}
	}
	return count
}

// Either peer may succeed, because only those that are available and caught up at that poll are candidates.
func TestLeadersLeaveAStallingMember(t *testing.T) {
	t.Parallel()
	var hasRecovered atomic.Bool
	c := startLoadedCluster(t, func(c *testCluster, n *testNode) processors.Load {
		if n == c.nodes[0] && !hasRecovered.Load() {
			return stallingLoad
		}
		return idleLoad
	})
	stopLoad := c.startLoad(2)
	leader := c.waitForCommonLeader(c.nodes[1:]...)
	stopLoad()
	hasRecovered.Store(true)
	follower := c.getOtherNodes(c.nodes[0], leader)[0]
	c.waitUntil(func() error {
		if leader.getProcess().view.Load().compareLeaders(1, follower.getProcess().engine.Load().selfID) > 0 {
			return fmt.Errorf("%s is preferred to %s", c.nodes[0].member.Name, follower.member.Name)
		}
		return nil
	})
	c.verify(c.nodes...)
}

func TestLeadersLeaveAStallingMemberForOneThatHasJustRecovered(t *testing.T) {
	t.Parallel()
	var isLeaderStalling atomic.Bool
	c := startLoadedCluster(t, func(c *testCluster, n *testNode) processors.Load {
		if n == c.nodes[0] && isLeaderStalling.Load() {
			return stallingLoad
		}
		return idleLoad
	})
	// The leader is in its hold too, so that it would get no shard back.
	for _, n := range c.nodes {
		e := n.getProcess().engine.Load()
		e.post(func() { e.load.slowTime = time.Now().Add(time.Hour) })
	}
	c.waitUntil(func() error {
		for id, member := range c.nodes[0].getProcess().view.Load().members {
			if !member.isSlow {
				return fmt.Errorf("member %d is not in its hold", id)
			}
		}
		return nil
	})
	c.moveLeaders(c.nodes[0])
	isLeaderStalling.Store(true)
	c.waitForCommonLeader(c.nodes[1:]...)
}

func TestHoldEndsOnlyForAMuchSlowerLeader(t *testing.T) {
	const short, long = time.Millisecond, 12 * time.Millisecond
	now := time.Now()
	for name, test := range map[string]struct {
		stall, transit delaySignal
		leader         peerDelays
		expectedSlow   bool
	}{
		"longer stall":   {delaySignal{delay: short}, delaySignal{delay: short}, peerDelays{long, short}, false},
		"longer transit": {delaySignal{delay: short}, delaySignal{delay: short}, peerDelays{short, long}, false},
		"similar":        {delaySignal{delay: short}, delaySignal{delay: short}, peerDelays{2 * short, short}, true},
		"still slow":     {delaySignal{delay: short, isExcessive: true}, delaySignal{}, peerDelays{long, short}, true},
		"has yielded":    {delaySignal{delay: short, yieldedDelay: long, yieldTime: now}, delaySignal{}, peerDelays{long, short}, true},
		"other signal":   {delaySignal{delay: short}, delaySignal{delay: long}, peerDelays{long, short}, true},
	} {
		load := nodeLoad{stall: test.stall, transit: test.transit, slowTime: now}
		load.stall.factor, load.transit.factor = slowStallFactor, slowTransitFactor
		load.endHoldIfQuicker(test.leader, now)
		require.Equal(t, test.expectedSlow, load.isSlow(now), name)
	}
}

func TestBurstOfStallsMakesOnlyALeaderSlow(t *testing.T) {
	burst := processors.Load{Stall: idleLoad.Stall, RecentStall: stallingLoad.Stall, IsStallingNow: true}
	for name, test := range map[string]struct {
		load               processors.Load
		peerStall          time.Duration
		rates              logRates
		isSpread, expected bool
	}{
		"leader":         {burst, idleLoad.Stall, logRates{led: 1}, false, true},
		"too few stalls": {processors.Load{Stall: burst.Stall, RecentStall: burst.RecentStall}, idleLoad.Stall, logRates{led: 1}, false, false},
		"shared stalls":  {burst, burst.RecentStall / 2, logRates{led: 1}, false, false},
		"follower":       {burst, idleLoad.Stall, logRates{}, false, false},
		"spread leaders": {burst, idleLoad.Stall, logRates{led: 1}, true, false},
	} {
		var load nodeLoad
		now := time.Now()
		load.update(test.load, peerDelays{stall: test.peerStall}, test.rates, test.isSpread, now)
		require.Equal(t, test.expected, load.stall.isExcessive, name)
		require.Equal(t, burst.RecentStall, load.stall.getReportedDelay(now), name)
	}
}

func TestOnlyAFirstBurstIsForgottenWithTheHold(t *testing.T) {
	now := time.Now()
	var signal delaySignal
	for _, expected := range []time.Duration{idleLoad.Stall, stallingLoad.Stall} {
		signal.delay, signal.isBurst = stallingLoad.Stall, true
		signal.recordYield(now)
		signal.recordYield(now) // This is a second shard.
		signal.delay = idleLoad.Stall
		require.Equal(t, stallingLoad.Stall, signal.getReportedDelay(now.Add(slowHoldTime/2)))
		now = now.Add(slowHoldTime)
		require.Equal(t, expected, signal.getReportedDelay(now))
	}
}

func TestSuccessorIsTheCandidateThatStallsLeast(t *testing.T) {
	const unmeasuredID, similarID, slowerID, fastestID, equallyFastID = 1, 2, 3, 4, 5
	stalls := map[uint64]time.Duration{
		similarID: stallingLoad.Stall / 2, slowerID: 2 * idleLoad.Stall, fastestID: idleLoad.Stall, equallyFastID: idleLoad.Stall,
	}
	for name, test := range map[string]struct {
		candidateIDs []uint64
		expectedID   uint64
	}{
		"least is last":       {[]uint64{unmeasuredID, similarID, slowerID, fastestID}, fastestID},
		"least is first":      {[]uint64{fastestID, slowerID}, fastestID},
		"rank decides a tie":  {[]uint64{equallyFastID, fastestID}, equallyFastID},
		"one stalls far less": {[]uint64{similarID, slowerID}, slowerID},
		"none stall far less": {[]uint64{unmeasuredID, similarID}, 0},
	} {
		load := delaySignal{delay: stallingLoad.Stall, factor: slowStallFactor}
		require.Equal(t, test.expectedID, load.chooseSuccessor(test.candidateIDs, func(id uint64) time.Duration { return stalls[id] }), name)
	}
}

func TestMemberIsSlowOnlyForAMuchLongerStallThatItsLoadDoesNotExplain(t *testing.T) {
	for name, test := range map[string]struct {
		load      processors.Load
		peerStall time.Duration
		expected  bool
	}{
		"stalling":             {stallingLoad, idleLoad.Stall, true},
		"all stall":            {stallingLoad, stallingLoad.Stall / 2, false},
		"short stall":          {processors.Load{Stall: 2 * time.Millisecond}, 100 * time.Microsecond, false},
		"own load":             {busyLoad, idleLoad.Stall, false},
		"peers do not measure": {stallingLoad, 0, false},
	} {
		var load nodeLoad
		now := time.Now()
		load.update(test.load, peerDelays{stall: test.peerStall}, logRates{}, false, now)
		require.Equal(t, test.expected, load.stall.isExcessive, name)
		load.update(idleLoad, peerDelays{stall: test.peerStall}, logRates{}, false, now)
		require.Equal(t, test.expected, load.isSlow(now.Add(slowHoldTime/2)), name)
		require.False(t, load.isSlow(now.Add(slowHoldTime)), name)
	}
}

func TestFormerLeaderReportsTheStallAtWhichItYielded(t *testing.T) {
	now := time.Now()
	load := delaySignal{delay: idleLoad.Stall, yieldedDelay: stallingLoad.Stall, yieldTime: now}
	require.Equal(t, stallingLoad.Stall, load.getReportedDelay(now.Add(2*slowHoldTime)))
	require.Equal(t, idleLoad.Stall, load.getReportedDelay(now.Add(yieldMemoryTime)))
}

func TestMemberIsBusyWithHysteresis(t *testing.T) {
	moderateLoad := processors.Load{Utilization: (busyUtilization + spreadUtilization) / 2}
	for name, test := range map[string]struct {
		load               processors.Load
		rates              logRates
		isSpread, expected bool
	}{
		"writes":                {busyLoad, logRates{busyLogRate, busyLogRate}, false, true},
		"reads":                 {busyLoad, logRates{}, true, false},
		"follower catches up":   {busyLoad, logRates{0, busyLogRate}, false, false},
		"moderate":              {moderateLoad, logRates{busyLogRate, busyLogRate}, false, false},
		"moderate while spread": {moderateLoad, logRates{0, spreadLogRate}, true, true},
		"one leader suffices":   {processors.Load{Utilization: 0.3}, logRates{busyLogRate, busyLogRate}, true, false},
		"light while spread":    {idleLoad, logRates{busyLogRate, busyLogRate}, true, false},
	} {
		var load nodeLoad
		now := time.Now()
		load.update(test.load, peerDelays{stall: idleLoad.Stall}, test.rates, test.isSpread, now)
		require.Equal(t, test.expected, load.isBusy(now.Add(busyHoldTime/2)), name)
		require.False(t, load.isBusy(now.Add(busyHoldTime)), name)
	}
}

func TestLeadersSpreadUnderLoadAndGatherAfterwards(t *testing.T) {
	t.Parallel()
	var isIdle atomic.Bool
	c := startLoadedCluster(t, func(*testCluster, *testNode) processors.Load {
		if isIdle.Load() {
			return idleLoad
		}
		return busyLoad
	})
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isIdle.Store(true)
	writers.Go(func() {
		for ; !isIdle.Load(); time.Sleep(20 * time.Millisecond) {
			for _, n := range c.nodes {
				if e := n.getProcess().engine.Load(); e != nil {
					e.post(func() {
						for g := range e.listGroups() {
							g.logRate.addedCount += busyLogRate / 10
						}
					})
				}
			}
		}
	})
	stopLoad := c.startLoad(2)
	c.waitUntil(func() error {
		for _, n := range c.nodes {
			if count := n.countLedShards(); count == 0 || count > 3 {
				return fmt.Errorf("%s leads %d shards", n.member.Name, count)
			}
		}
		return nil
	})
	isIdle.Store(true)
	c.waitForCommonLeader(c.nodes...)
	stopLoad()
	c.verify(c.nodes...)
}

// setLogRates makes the balancer spread shards with the given rates.
func (b balancer) setLogRates(getRate func(shardIndex int) uint64) {
	b.view.isSpread = true
	for id, member := range b.view.members {
		member.isSettled = true
		b.view.members[id] = member
	}
	for shardIndex, shard := range b.view.shards[1:] {
		shard.report.LogBytesPerSecond = getRate(shardIndex + 1)
	}
}

func TestSpreadLeadersAreEvenAndIgnoreNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{5, 15} {
		b := newTestBalancer(31, 3)
		b.addMembers(memberCount-DefaultReplicaCount, 3)
		b.converge(t)
		setNoisyRates := func() { b.setLogRates(func(int) uint64 { return 970_000 + random.Uint64N(60_000) }) }
		for range 20 {
			setNoisyRates()
			b.converge(t)
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(b.countLeaders()))), 30/memberCount+3, "%d members", memberCount)
		version := b.membership.Version
		for range 1000 {
			setNoisyRates()
			b.converge(t)
		}
		require.LessOrEqual(t, b.membership.Version-version, uint64(2), "%d members", memberCount)
	}
}

func TestLeaderOfAHotShardLeadsNoOther(t *testing.T) {
	const hotIndex = 7
	b := newTestBalancer(31, 3)
	b.converge(t)
	b.setLogRates(func(shardIndex int) uint64 {
		if shardIndex == hotIndex {
			return 30_000_000
		}
		return 1_000_000
	})
	b.view.members[5] = memberView{isResponsive: true, isAvailable: true, isSettled: true, isSlow: true}
	b.view.members[4] = memberView{isResponsive: true, isAvailable: true}
	b.converge(t)
	for shardIndex, placement := range b.membership.Placements[1:] {
		require.Equal(t, shardIndex+1 == hotIndex, placement.LeaderId == b.membership.Placements[hotIndex].LeaderId)
		require.Less(t, getMemberID(placement.LeaderId), uint64(4), "a slow or recently returned member")
	}
}

func TestUnmeasuredStallMakesNoPeerSlow(t *testing.T) {
	now := time.Now()
	var starting, peer nodeLoad
	starting.update(processors.Load{}, peerDelays{}, logRates{}, false, now)
	peer.update(processors.Load{Stall: 3 * time.Millisecond}, peerDelays{stall: starting.stall.getReportedDelay(now)}, logRates{}, false, now)
	require.False(t, peer.isSlow(now))
}
