package raftnode

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// corruptFiles inverts a byte in the middle of each file in directory whose name has suffix.
func (n *testNode) corruptFiles(directory, suffix string) {
	t := n.cluster.t
	names, err := n.disk.List(directory)
	require.NoError(t, err)
	corruptedCount := 0
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		file, err := n.disk.OpenReadWrite(directory+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if middle := len(content) / 2; middle > 0 {
			_, err = file.WriteAt([]byte{^content[middle]}, int64(middle))
			require.NoError(t, err)
			corruptedCount++
		}
		require.NoError(t, file.Close())
	}
	require.NotZero(t, corruptedCount, "no file in %s has suffix %q", directory, suffix)
}

// getFirstIndex returns the first index of the log in memory, or 0 if the engine has stopped.
func getFirstIndex(g *group) uint64 {
	result := make(chan uint64, 1)
	if !g.engine.post(func() { result <- g.log.base.index + 1 }) {
		return 0
	}
	return <-result
}

func (c *testCluster) waitForSnapshots(n *testNode) {
	c.waitUntil(func() error {
		c.write(n, 5)
		for g := range n.getProcess().engine.Load().listGroups() {
			if getFirstIndex(g) <= 1 {
				return fmt.Errorf("shard %d has not compacted its log", g.index)
			}
		}
		return nil
	})
}

// The leader keeps its term here, so it remembers acknowledgements that the disk has lost.
func TestDamagedDiskRecoversUnattended(t *testing.T) {
	for name, damage := range map[string]func(n *testNode, oldDisk *vfs.MemFS){
		"old":              func(n *testNode, oldDisk *vfs.MemFS) { n.disk = oldDisk },
		"empty":            func(n *testNode, _ *vfs.MemFS) { n.wipeDisk() },
		"corrupt manifest": func(n *testNode, _ *vfs.MemFS) { n.corruptFiles(dataDirectory, "manifest") },
		"corrupt snapshot": func(n *testNode, _ *vfs.MemFS) { n.corruptFiles(dataDirectory+"/data/snapshots", "") },
		"corrupt log":      func(n *testNode, _ *vfs.MemFS) { n.corruptFiles(dataDirectory+"/data/log", ".log") },
		"corrupt database": func(n *testNode, _ *vfs.MemFS) { n.corruptFiles(dataDirectory+"/data/log", "") },
		"missing snapshot": func(n *testNode, _ *vfs.MemFS) {
			require.NoError(n.cluster.t, n.disk.RemoveAll(dataDirectory+"/data/snapshots"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{snapshotThreshold: 2 << 10})
			damaged := c.nodes[2]
			c.write(damaged, 5)
			oldDisk := damaged.copyDisk()
			c.waitForSnapshots(damaged)
			c.stop(damaged)
			damage(damaged, oldDisk)
			c.start(damaged)
			c.verify(c.nodes...)
			// The recovered replica is now needed for every quorum.
			c.crash(c.nodes[0])
			c.write(damaged, 5)
			c.verify(c.nodes[1:]...)
		})
	}
}

// Plain Raft loses the writes here: the two nodes that lack them are a majority.
func TestForgetfulReplicaDoesNotElectAStaleLeader(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprintf("wiped=%t", isWiped), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			holder := c.nodes[0]
			forgetful := c.nodes[1]
			stale := c.nodes[2]
			oldDisk := forgetful.copyDisk()
			c.partition(stale)
			c.write(holder, 10)
			c.crash(holder, forgetful)
			forgetful.disk = oldDisk
			if isWiped {
				forgetful.wipeDisk()
			}
			c.network.heal()
			c.start(forgetful)
			c.waitForReason(forgetful, "an answer from controller-1")
			c.requireNotServing(forgetful, stale)
			c.start(holder)
			c.verify(c.nodes...)
		})
	}
}

func TestReplicaRejoinsFiveMembersWithOneDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 5})
	c.write(c.nodes[0], 10)
	c.crash(c.nodes[0], c.nodes[4])
	c.nodes[4].wipeDisk()
	c.start(c.nodes[4])
	c.waitUntilServing(c.nodes[4])
	c.crash(c.nodes[1])
	c.write(c.nodes[4], 10)
	c.verify(c.nodes[2:]...)
}

func TestLeaderStepsDownWhenItsOnlyPeerIsSilent(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	leader := c.nodes[0]
	c.moveLeaders(leader)
	g := leader.getProcess().engine.Load().findGroup(0)
	const silentID = 2
	request := &shardv1.Envelope_RejoinRequest{RejoinRequest: &shardv1.RejoinRequest{Incarnation: 1, IsSilent: true}}
	c.partition(leader)
	c.waitUntil(func() error {
		g.engine.post(func() { g.receive(silentID, peerMessage{envelope: &shardv1.Envelope{Payload: request}}) })
		if leader.getProcess().ShardStatus(0).IsLeader {
			return fmt.Errorf("%s leads shard 0 without a quorum", leader.member.Name)
		}
		return nil
	})
}

func TestEmptyNodeDoesNotFormASecondCluster(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.write(c.nodes[0], 10)
	c.crash(c.nodes[0])
	c.nodes[0].wipeDisk()
	c.partition(c.nodes[0])
	c.start(c.nodes[0])
	c.requireNotServing(c.nodes[0])
	c.write(c.nodes[1], 10)
	c.network.heal()
	c.verify(c.nodes...)
}

func TestEmptyMajorityWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.write(c.nodes[0], 10)
	c.crash(c.nodes[1:]...)
	c.nodes[1].wipeDisk()
	c.nodes[2].wipeDisk()
	c.start(c.nodes[1:]...)
	c.waitForReason(c.nodes[1], "a majority of the members lost their data")
	c.requireNotServing(c.nodes...)

	c.recover(c.nodes[0], c.nodes...)
	c.write(c.nodes[1], 10)
	c.verify(c.nodes...)
}

func TestEmptyMembersThatHaveServedFormNoNewCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(
		t, clusterOptions{configure: func(n *testNode, config *Config) { config.HasServed = n == n.cluster.nodes[0] }},
	)
	c.start(c.nodes...)
	c.waitForReason(c.nodes[1], "a majority of the members lost their data")
	c.requireNotServing(c.nodes...)
}

func TestSummarizeReportsUsesTheLatestConfiguration(t *testing.T) {
	old := &shardv1.Configuration{Version: 1, VoterIds: []uint64{1, 2, 3}}
	latest := &shardv1.Configuration{Version: 3, VoterIds: []uint64{1, 2, 3, 4}}
	reports := map[uint64]*shardv1.RejoinReport{
		1: {Configuration: old},
		2: {Configuration: latest, Term: 5, LastTerm: 5, LastIndex: 8, HasHistory: true},
		3: {Configuration: old, Term: 7, LastTerm: 4, LastIndex: 20},
	}
	require.Equal(
		t,
		reportSummary{term: 7, floor: entryID{5, 8}, missingIDs: []uint64{4}},
		summarizeReports(reports, nil),
	)
}
