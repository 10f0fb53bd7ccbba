package raftnode

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestOnlyALastingDelayImpairsANode(t *testing.T) {
	const pollInterval = DefaultElectionTimeout / electionTicks * pollTicks
	for name, scenario := range map[string]struct {
		roundTrip, syncDuration time.Duration
		pollCount               int
		expectedImpaired        bool
	}{
		"one stall of the process": {roundTrip: 900 * time.Millisecond, pollCount: 1},
		"one slow fsync":           {syncDuration: 400 * time.Millisecond, pollCount: 6},
		"lasting round trip":       {roundTrip: 100 * time.Millisecond, pollCount: 20, expectedImpaired: true},
		"lasting slow fsync":       {syncDuration: 100 * time.Millisecond, pollCount: 20, expectedImpaired: true},
	} {
		t.Run(name, func(t *testing.T) {
			node := &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}, logger: slog.New(slog.DiscardHandler)}
			e := &engine{node: node, peers: map[uint64]*peer{}}
			for id := range uint64(4) {
				e.peers[id] = &peer{stream: &outboundStream{}, health: peerHealth{report: &shardv1.NodeReport{}}}
			}
			wasImpaired := false
			for pollIndex := range 40 {
				now := time.Unix(0, 0).Add(time.Duration(pollIndex) * pollInterval)
				if pollIndex == scenario.pollCount {
					scenario.roundTrip, scenario.syncDuration = 0, 0
				}
				e.syncTimer.startTime = now.Add(-scenario.syncDuration)
				e.syncTimer.isRunning = true
				for _, p := range e.peers {
					p.health.echoTime = now
					p.health.roundTrip.addSample(scenario.roundTrip)
				}
				e.updateHealth(now)
				wasImpaired = wasImpaired || e.health.isImpaired
			}
			require.Equal(t, scenario.expectedImpaired, wasImpaired)
			require.False(t, e.health.isImpaired)
		})
	}
}
