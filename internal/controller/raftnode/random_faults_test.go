package raftnode

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var (
	faultSeed       = flag.Uint64("fault-seed", 0, "seed of TestRandomFaults' schedule; 0 picks one")
	faultRoundCount = flag.Int("fault-rounds", 3, "rounds of TestRandomFaults")
)

const faultsPerRound = 6

// faultInjector applies random faults. In one round any node may crash, but only
// a minority loses data, which is the protocol's assumption.
type faultInjector struct {
	cluster  *testCluster
	random   *rand.Rand
	oldDisks map[*testNode][]*vfs.MemFS
	// damageable is the minority of the current round.
	damageable []*testNode
}

func (f *faultInjector) pickNodes(count int) []*testNode {
	var nodes []*testNode
	for _, index := range f.random.Perm(len(f.cluster.nodes))[:count] {
		nodes = append(nodes, f.cluster.nodes[index])
	}
	return nodes
}

func (f *faultInjector) startStoppedNodes() {
	for _, n := range f.cluster.nodes {
		if n.getProcess() == nil {
			f.cluster.start(n)
		}
	}
}

func (f *faultInjector) injectFault() (description string) {
	c := f.cluster
	n := f.pickNodes(1)[0]
	damaged := f.damageable[f.random.IntN(len(f.damageable))]
	f.oldDisks[n] = append(f.oldDisks[n], n.copyDisk())
	switch f.random.IntN(11) {
	case 0:
		c.crash(n)
		return "crash " + n.member.Name
	case 1:
		c.stop(n)
		f.startStoppedNodes()
		return "restart " + n.member.Name + " and start all"
	case 2:
		c.crash(c.nodes...)
		f.startStoppedNodes()
		return "power loss on all"
	case 3:
		c.crash(damaged)
		damaged.wipeDisk()
		c.start(damaged)
		return "wipe " + damaged.member.Name
	case 4, 5:
		c.crash(damaged)
		if disks := f.oldDisks[damaged]; len(disks) > 0 {
			damaged.disk = disks[f.random.IntN(len(disks))].CrashClone(vfs.CrashCloneCfg{})
		}
		c.start(damaged)
		return "roll back " + damaged.member.Name
	case 6:
		c.partition(f.pickNodes(1 + f.random.IntN(len(c.nodes)/2))...)
		return "partition"
	case 7:
		c.network.block([]*testNode{n}, f.pickNodes(2))
		return "block traffic from " + n.member.Name
	case 8:
		[]func(){n.failSyncs, n.failWrites}[f.random.IntN(2)]()
		return "fail the disk of " + n.member.Name
	case 9:
		c.network.setDown(n.address, n.getProcess() == nil)
		return "reset the connections of " + n.member.Name
	default:
		f.repair()
		return "repair"
	}
}

func (f *faultInjector) repair() {
	f.cluster.network.heal()
	for _, n := range f.cluster.nodes {
		n.diskFault.Store(nil)
	}
	f.startStoppedNodes()
}

func TestRandomFaults(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			seed := *faultSeed
			if seed == 0 {
				seed = rand.Uint64()
			}
			t.Logf("-fault-seed=%d", seed)
			c := startTestCluster(t, clusterOptions{
				memberCount:       memberCount,
				snapshotThreshold: 16 << 10,
				electionTimeout:   100 * time.Millisecond,
			})
			injector := &faultInjector{
				cluster:  c,
				random:   rand.New(rand.NewPCG(seed, 0)),
				oldDisks: map[*testNode][]*vfs.MemFS{},
			}
			stopLoad := c.startLoad(16)
			for range *faultRoundCount {
				injector.damageable = injector.pickNodes(memberCount / 2)
				for range faultsPerRound {
					t.Log(injector.injectFault())
					time.Sleep(time.Duration(injector.random.IntN(400)) * time.Millisecond)
				}
				injector.repair()
				for _, n := range c.nodes {
					c.write(n, 1)
				}
			}
			savedCount, failedCount := stopLoad()
			t.Logf("%d writes saved, %d failed", savedCount, failedCount)
			require.NotZero(t, savedCount)
			c.verify(c.nodes...)
		})
	}
}
