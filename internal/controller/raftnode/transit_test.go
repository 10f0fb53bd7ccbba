package raftnode

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/processors"
)

// transitScenario describes the first member. The others have a median delay of 1.3 ms and idle event loops.
type transitScenario struct {
	// medianDelay is the member's share of a round trip until endTime.
	medianDelay, endTime time.Duration
	// commonDelay is added to the share of every member.
	commonDelay time.Duration
	queueDelay  time.Duration
	// networkDelay is constant, and is added to each of the member's round trips.
	networkDelay time.Duration
	// stolenShare applies to every member.
	stolenShare float64
	utilization float64
	isSpread    bool
}

// simulateTransit exchanges the members' real reports for two minutes of simulated time, with lognormal delays whose
// p99 is 13 times their median. It returns the time at which each member that became slow did so.
func simulateTransit(t *testing.T, memberCount uint64, scenario transitScenario) map[uint64]time.Duration {
	const pollInterval = DefaultElectionTimeout / electionTicks * pollTicks
	random := rand.New(rand.NewPCG(1, memberCount))
	startTime := time.Unix(1e9, 0)
	engines := map[uint64]*engine{}
	for id := range memberCount {
		load := idleLoad
		load.StolenShare = scenario.stolenShare
		if id == 0 {
			load.Utilization = scenario.utilization
		}
		node := &Node{logger: slog.New(slog.DiscardHandler), config: Config{
			ElectionTimeout: DefaultElectionTimeout, LoadMeter: loadFunc(func() processors.Load { return load }),
		}}
		var err error
		node.metrics, err = newMetrics(node)
		require.NoError(t, err)
		node.view.Store(&clusterView{isSpread: scenario.isSpread})
		engines[id] = &engine{node: node, startTime: startTime, peers: map[uint64]*peer{}}
		for peerID := range memberCount {
			if peerID != id {
				engines[id].peers[peerID] = &peer{stream: &outboundStream{}}
			}
		}
	}
	slowTimes := map[uint64]time.Duration{}
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += pollInterval {
		now := startTime.Add(elapsed)
		var oneWayDelays []time.Duration
		var deliveries []func()
		for id := range memberCount {
			median := 1300 * time.Microsecond
			if id == 0 && elapsed < scenario.endTime {
				median = scenario.medianDelay
			}
			oneWayDelays = append(oneWayDelays, time.Duration(float64(median+scenario.commonDelay)/2*math.Exp(1.1*random.NormFloat64())))
		}
		oneWayDelays[0] += scenario.networkDelay / 2
		for id, e := range engines {
			e.updateLoad(now)
			if _, wasSlow := slowTimes[id]; !wasSlow && e.load.isSlow(now) {
				slowTimes[id] = elapsed
			}
			for peerID, p := range e.peers {
				report := &shardv1.NodeReport{SendTimeUs: e.getClock(now), TransitUs: e.load.transit.getReportedDelay(now).Microseconds()}
				p.health.addEcho(report, now)
				arrivalTime := now.Add(oneWayDelays[id] + oneWayDelays[peerID])
				if id == 0 {
					report.SendQueueUs = scenario.queueDelay.Microseconds()
					arrivalTime = arrivalTime.Add(scenario.queueDelay)
				}
				receiptTime := arrivalTime
				if peerID == 0 {
					receiptTime = receiptTime.Add(scenario.queueDelay)
				}
				deliveries = append(deliveries, func() { engines[peerID].handleReport(id, report, arrivalTime, receiptTime) })
			}
		}
		for _, deliver := range deliveries {
			deliver()
		}
	}
	return slowTimes
}

func TestMemberIsSlowOnlyForALastingTransitTimeThatLoadDoesNotExplain(t *testing.T) {
	const longDelay = 8 * time.Millisecond
	for name, test := range map[string]struct {
		scenario     transitScenario
		expectedSlow bool
	}{
		"stolen time":          {transitScenario{medianDelay: longDelay, endTime: time.Hour, stolenShare: 0.16}, true},
		"slow network":         {transitScenario{networkDelay: longDelay}, true},
		"stolen time for 2 s":  {transitScenario{medianDelay: longDelay, endTime: 2 * time.Second, stolenShare: 0.16}, false},
		"harmless stolen time": {transitScenario{medianDelay: 2 * time.Millisecond, endTime: time.Hour, stolenShare: 0.16}, false},
		"equally quiet":        {transitScenario{}, false},
		"equally noisy":        {transitScenario{commonDelay: longDelay, stolenShare: 0.16}, false},
		"busy event loop":      {transitScenario{queueDelay: 20 * time.Millisecond, stolenShare: 0.16}, false},
		"busy readers":         {transitScenario{medianDelay: longDelay, endTime: time.Hour}, false},
		"own load":             {transitScenario{networkDelay: longDelay, utilization: 0.9}, false},
		"load spreads leaders": {transitScenario{networkDelay: longDelay, isSpread: true}, false},
	} {
		for _, memberCount := range []uint64{3, 5} {
			slowTimes := simulateTransit(t, memberCount, test.scenario)
			if !test.expectedSlow {
				require.Empty(t, slowTimes, "%s, %d members", name, memberCount)
				continue
			}
			require.Len(t, slowTimes, 1, "%s, %d members", name, memberCount)
			require.InDelta(t, 5, slowTimes[0].Seconds(), 2, "%s, %d members", name, memberCount)
		}
	}
}

// The test sets the measured value, because a real delay that no noise can mask would also impair the member.
func TestLeadersLeaveAMemberWithALongTransitTime(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, func(*testCluster, *testNode) processors.Load { return idleLoad })
	e := c.nodes[0].getProcess().engine.Load()
	c.waitUntil(func() error {
		e.post(func() {
			e.load.transitMeter = transitMeter{mean: time.Second, minimum: time.Second, startTime: time.Now().Add(time.Hour)}
		})
		if count := c.nodes[0].countLedShards(); count > 0 {
			return fmt.Errorf("%s leads %d shards", c.nodes[0].member.Name, count)
		}
		return nil
	})
	c.waitForCommonLeader(c.nodes[1:]...)
	c.verify(c.nodes...)
}
