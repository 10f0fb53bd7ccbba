package raftnode

import (
	"cmp"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// startRandomMoves moves one replica of every shard that is not moving, the system shard included. It does nothing
// if the faults prevent that.
func (f *faultInjector) startRandomMoves() {
	process := f.pickNodes(1)[0].getProcess()
	seed := f.random.Uint64()
	if process == nil {
		return
	}
	random := rand.New(rand.NewPCG(seed, 0))
	ctx, cancel := context.WithTimeout(f.cluster.t.Context(), 2*fastElectionTimeout)
	defer cancel()
	_ = process.updateMembership(ctx, func(membership *shardv1.Membership) error {
		for shardIndex, placement := range membership.Placements {
			sourceID := placement.ReplicaIds[random.IntN(len(placement.ReplicaIds))]
			targetID := membership.Members[random.IntN(len(membership.Members))].Id
			if matchesConfiguration(placement, placement.Configuration) && findReplicaID(placement.ReplicaIds, targetID) == 0 {
				balancer{membership: membership}.startMove(move{
					shardIndex: shardIndex,
					sourceID:   sourceID,
					targetID:   targetID,
				})
			}
		}
		return nil
	})
}

func TestRandomFaultsDuringMoves(t *testing.T) {
	t.Parallel()
	seed := cmp.Or(*faultSeed, rand.Uint64())
	t.Logf("-fault-seed=%d", seed)
	c := startPlacedCluster(t, clusterOptions{memberCount: 6, shardCount: 4, electionTimeout: fastElectionTimeout})
	injector := &faultInjector{
		cluster:  c,
		random:   rand.New(rand.NewPCG(seed, 0)),
		oldDisks: map[*testNode][]*vfs.MemFS{},
	}
	for range *faultRoundCount {
		stopLoad := c.startLoad(8)
		injector.damageable = injector.pickNodes(1)
		for range faultsPerRound {
			injector.startRandomMoves()
			time.Sleep(time.Duration(injector.random.IntN(400)) * time.Millisecond)
			t.Log(injector.injectFault())
		}
		injector.repair()
		stopLoad()
		c.waitUntilBalanced(c.nodes...)
		c.verifyReplicas(c.nodes[0])
	}
}
