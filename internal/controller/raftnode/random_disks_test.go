package raftnode

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
)

// diskInjector changes the membership, and erases or rolls back any number of disks, those of former members included.
type diskInjector struct {
	*testCluster
	random  *rand.Rand
	members []*testNode
	// images has an element for each earlier time. A node that did not exist then is absent from it.
	images []map[*testNode]machineImage
}

func (d *diskInjector) takeImages() {
	images := map[*testNode]machineImage{}
	for _, n := range d.nodes {
		images[n] = n.takeImage()
	}
	d.images = append(d.images, images)
}

// pickNodes returns at least one of nodes, in random order.
func (d *diskInjector) pickNodes(nodes []*testNode) []*testNode {
	nodes = slices.Clone(nodes)
	d.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:1+d.random.IntN(len(nodes))]
}

// settle takes images while a change is in progress and after it, and saves writes that only the result has.
func (d *diskInjector) settle() {
	time.Sleep(time.Duration(d.random.IntN(1500)) * time.Millisecond)
	d.takeImages()
	d.waitUntilBalanced(d.members...)
	if len(d.members) > 1 {
		d.waitUntilPlacementsRecorded(d.members[0])
	}
	d.waitForWitnesses(d.members...)
	d.takeImages()
	d.verifyReplicas(d.members[0])
}

// prepareEpoch stops all nodes, lets prepare change the first member's disk, and starts the members.
func (d *diskInjector) prepareEpoch(prepare func(*testNode)) {
	d.crash(d.nodes...)
	prepare(d.members[0])
	d.takeImages()
	d.start(d.members...)
}

func (d *diskInjector) changeMembership() (description string) {
	switch choice := d.random.IntN(7); {
	case choice < 3 && len(d.members) < 5:
		for range 1 + d.random.IntN(2) {
			added := d.addNode()
			d.start(added)
			d.addMember(d.members[0], added)
			d.members = append(d.members, added)
		}
		return "grow"
	case choice < 5 && len(d.members) > 1:
		count := 1 + d.random.IntN(len(d.members)-1)
		for _, removed := range d.members[:count] {
			d.startRemoval(d.members[count], removed)
		}
		d.members = d.members[count:]
		return "remove"
	case choice == 5:
		backup := d.takeBackup(d.members[0])
		d.prepareEpoch(func(n *testNode) { d.restore(n, backup) })
		return "restore"
	default:
		// Two of the three replicas of each shard survive.
		d.members = d.members[:max(1, len(d.members)-1)]
		d.prepareEpoch(func(n *testNode) {
			_, err := Recover(RecoverConfig{DataDirectory: dataDirectory, FS: n.disk, MemberNames: listNames(d.members)})
			require.NoError(d.t, err)
		})
		return "recover"
	}
}

// damageDisks gives most of nodes their images of one time, and the others an empty disk or an image of any time.
func (d *diskInjector) damageDisks(nodes []*testNode) {
	commonIndex := d.random.IntN(len(d.images))
	for _, n := range nodes {
		choice := d.random.IntN(6)
		index := commonIndex
		if choice == 0 {
			index = d.random.IntN(len(d.images))
		}
		image, found := d.images[index][n]
		if !found || choice == 1 {
			image = machineImage{disk: vfs.NewCrashableMem()}
		}
		if d.random.IntN(2) == 0 {
			image.record = n.takeImage().record
		}
		n.loadImage(image)
	}
}

// probeNodes writes through every node for a while. It fails if one serves in an earlier membership than current, or
// without the first write of a shard.
func (d *diskInjector) probeNodes(current *witnessv1.Record, firstValues []uint64) {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*fastElectionTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, n := range d.nodes {
		for shardIndex, firstValue := range firstValues {
			process := n.getProcess()
			probes.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(testPollInterval) {
					if !process.ShardStatus(shardIndex).IsServing || d.ledger.propose(ctx, process, shardIndex) != nil {
						continue
					}
					record := newWitnessRecord(process.cluster.Load().Membership)
					assert.GreaterOrEqual(d.t, witness.CompareRecords(record, current), 0,
						"%s saved a write with the record %v", n.member.Name, record)
					// The state is empty if the replica has moved since.
					if values := process.stateMachines[shardIndex].getValues(); len(values) > 0 {
						assert.Equal(d.t, firstValue, values[0], "shard %d started empty", shardIndex)
					}
				}
			})
		}
	}
	probes.Wait()
}

// lossTolerantTest is for a ledger that must not report lost writes.
type lossTolerantTest struct{ testing.TB }

func (lossTolerantTest) Errorf(string, ...any) {}

// injectDamage runs all nodes, first with the damaged ones cut off from the others. No write may be lost unless a
// majority of some shard is damaged; the operator then restores a backup.
func (d *diskInjector) injectDamage(firstValues []uint64) (description string) {
	observer := d.members[0].getProcess()
	current := newWitnessRecord(observer.cluster.Load().Membership)
	backup := d.takeBackup(d.members[0])
	damaged := d.pickNodes(d.nodes)
	if former := d.getOtherNodes(d.members...); len(former) > 0 && d.random.IntN(2) == 0 {
		damaged = append(former, d.pickNodes(d.members)[:min(1, len(d.members)/3)]...)
	}
	mayLoseWrites := slices.ContainsFunc(observer.Status().Placements, func(placement ShardPlacement) bool {
		intact := slices.DeleteFunc(d.findNodes(placement.Voters), func(n *testNode) bool { return slices.Contains(damaged, n) })
		return len(intact) < getQuorumSize(len(placement.Voters))
	})
	strictLedger := d.ledger
	if mayLoseWrites {
		d.ledger = newLedger(lossTolerantTest{d.t})
	}
	if mayLoseWrites || d.random.IntN(2) == 0 {
		d.crash(d.nodes...)
	}
	d.crash(damaged...)
	d.damageDisks(damaged)
	d.witnesses.eraseRecords(d.witnesses.processes[d.random.IntN(len(d.witnesses.processes))])
	d.partition(damaged...)
	(&faultInjector{cluster: d.testCluster}).startStoppedNodes()
	d.probeNodes(current, firstValues)
	d.network.heal()
	d.probeNodes(current, firstValues)
	d.crash(d.getOtherNodes(d.members...)...)
	if mayLoseWrites {
		d.crash(d.nodes...)
		for _, n := range d.nodes {
			n.wipeDisk()
		}
		d.ledger = strictLedger
		d.prepareEpoch(func(n *testNode) { d.restore(n, backup) })
	}
	return fmt.Sprintf("damage %q of the members %q; may lose writes: %t", listNames(damaged), listNames(d.members), mayLoseWrites)
}

func TestRandomDiskLossAcrossMembershipChanges(t *testing.T) {
	t.Parallel()
	seed := cmp.Or(*faultSeed, rand.Uint64())
	t.Logf("-fault-seed=%d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := startPlacedCluster(t, clusterOptions{
		memberCount: 1 + random.IntN(3), shardCount: 3, witnessCount: 3, electionTimeout: fastElectionTimeout,
	})
	d := &diskInjector{testCluster: c, random: random, members: slices.Clone(c.nodes)}
	d.takeImages()
	d.verifyReplicas(c.nodes[0])
	var firstValues []uint64
	for _, stateMachine := range c.nodes[0].getProcess().stateMachines {
		firstValues = append(firstValues, stateMachine.getValues()[0])
	}
	d.settle()
	for range *faultRoundCount {
		t.Log(d.changeMembership())
		d.settle()
		t.Log(d.injectDamage(firstValues))
		d.settle()
	}
}
