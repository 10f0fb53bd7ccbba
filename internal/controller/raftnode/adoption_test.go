package raftnode

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// prepareRecovery runs Recover on the stopped node n. payload may be nil.
func (c *testCluster) prepareRecovery(n *testNode, payload []byte, survivors ...*testNode) uint64 {
	epoch, err := Recover(RecoverConfig{
		DataDirectory: dataDirectory, FS: n.disk, MemberNames: listNames(survivors),
		BuildEpochPayload: func(string, func(StateMachine) error) ([]byte, error) { return payload, nil },
	})
	require.NoError(c.t, err)
	return epoch
}

func TestRecoveryKeepsTheLogOfASurvivorWithANewMemberID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 4})
	replaced, outdated := c.nodes[0], c.nodes[1]
	c.waitUntilPlacementsRecorded(outdated)
	c.crash(outdated)
	c.startRemoval(c.nodes[2], replaced)
	c.waitForReason(replaced, "is not a member")
	c.addMember(c.nodes[2], replaced)
	require.Eventually(t, func() bool {
		status := replaced.getProcess().Status()
		return !slices.ContainsFunc(status.Shards, func(shard ReplicaStatus) bool { return !shard.IsServing })
	}, testTimeout, testPollInterval)
	c.write(replaced, 5)
	c.stop(c.nodes...)

	epoch := c.prepareRecovery(outdated, nil, replaced, outdated)
	c.start(replaced, outdated)
	c.waitForEpoch(epoch, replaced, outdated)
	c.verify(replaced, outdated)
}

// payloadRecorder is a system shard that records the sizes of its epoch payloads.
type payloadRecorder struct {
	StateMachine
	sizes *sync.Map
}

func (r payloadRecorder) ApplyEpochPayload(payload []byte) { r.sizes.Store(len(payload), true) }

// smallFrameSize is the frame limit of startClusterWithPayloads. It has room for a fragment of a batch.
const smallFrameSize = 2 * fragmentSize

// startClusterWithPayloads also returns a function that lists the sizes of the payloads that the first node has applied.
func startClusterWithPayloads(t *testing.T) (c *testCluster, listSizes func() []int) {
	var sizes sync.Map
	c = startTestCluster(t, clusterOptions{configure: func(n *testNode, config *Config) {
		config.maxFrameSize = smallFrameSize
		recorder := payloadRecorder{config.StateMachines[systemShard], new(sync.Map)}
		if n == n.cluster.nodes[0] {
			recorder.sizes = &sizes
		}
		config.StateMachines[systemShard] = recorder
	}})
	return c, func() (listed []int) {
		for size := range sizes.Range {
			listed = append(listed, size.(int))
		}
		return listed
	}
}

func TestRecoveryOnEachSurvivorKeepsAllLogsAndPayloads(t *testing.T) {
	for name, currentIndex := range map[string]int{"current survivor first": 0, "current survivor last": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, listPayloadSizes := startClusterWithPayloads(t)
			survivors := c.nodes[:2]
			c.crash(survivors[1-currentIndex])
			c.write(survivors[currentIndex], 5)
			c.stop(c.nodes...)

			c.prepareRecovery(survivors[0], make([]byte, 1), survivors...)
			epoch := c.prepareRecovery(survivors[1], make([]byte, 2), survivors...)
			c.start(survivors...)
			c.waitForEpoch(epoch, survivors...)
			c.verify(survivors...)
			require.ElementsMatch(t, []int{1, 2}, listPayloadSizes())
		})
	}
}

func TestEpochStartsWithPayloadsAboveTheFrameLimit(t *testing.T) {
	t.Parallel()
	c, listPayloadSizes := startClusterWithPayloads(t)
	c.stop(c.nodes...)
	const size = 2 * smallFrameSize
	epoch := c.prepareRecovery(c.nodes[1], make([]byte, size), c.nodes[:2]...)
	c.start(c.nodes[:2]...)
	c.waitForEpoch(epoch, c.nodes[:2]...)
	require.Equal(t, []int{size}, listPayloadSizes())
}

func TestSurvivorRefusesARecoveryThatHasMissedItsEpoch(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	survivors := c.nodes[:2]
	current, outdated := survivors[0], survivors[1]
	c.stop(c.nodes...)
	loadOldDisk := copyDisks([]*testNode{outdated})
	c.start(outdated)
	c.waitForEpoch(c.recover(current, survivors...), survivors...)
	c.write(current, 5)
	backup := c.takeBackup(current)
	c.stop(survivors...)
	loadOldDisk()

	_, err := Recover(RecoverConfig{
		DataDirectory: dataDirectory, FS: outdated.disk, MemberNames: listNames(survivors),
		Backup: bytes.NewReader(backup.Bytes()),
	})
	require.ErrorContains(t, err, "which this controller has missed")
	c.prepareRecovery(outdated, nil, survivors...)
	c.start(survivors...)
	for _, n := range survivors {
		c.waitForReason(n, "`fathom cluster recover` on controller-1")
	}
	c.waitForEpoch(c.recover(current, survivors...), survivors...)
	c.verify(survivors...)
}

func TestRecoveryUsesTheLatestOfItsBackups(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	survivor := c.nodes[2]
	c.stop(survivor)
	var backups []*bytes.Buffer
	for range 2 {
		c.write(c.nodes[0], 3)
		backups = append(backups, c.takeBackup(c.nodes[0]))
	}
	c.crash(c.nodes[:2]...)
	for _, index := range []int{0, 1, 0} {
		_, err := Recover(RecoverConfig{
			DataDirectory: dataDirectory, FS: survivor.disk, MemberNames: listNames(c.nodes[2:]),
			Backup: bytes.NewReader(backups[index].Bytes()),
		})
		require.NoError(t, err)
	}
	c.start(survivor)
	c.verify(survivor)
}

func TestVotersWaitForALearnerThatMayHaveARestore(t *testing.T) {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{memberCount: 4, shardCount: 1, electionTimeout: fastElectionTimeout})
	voters, learner := c.nodes[:3], c.nodes[3]
	require.Eventually(t, func() bool { return len(voters[0].getProcess().Members()[3].Metadata) > 0 },
		testTimeout, testPollInterval)
	c.verify(voters...)
	backup := c.takeBackup(learner)
	c.stop(c.nodes...)
	epoch := c.restore(learner, backup)
	c.start(voters...)
	c.waitForReason(voters[0], "no restore is prepared: that needs an answer from controller-4")
	c.requireNotServing(voters...)
	c.start(learner)
	c.waitForEpoch(epoch, c.nodes...)
}

func TestImageOfADiscardedHistoryDoesNotReplaceTheRecoveredOne(t *testing.T) {
	for name, isRecoveredAgain := range map[string]bool{"restart": false, "second recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			first, returned := c.nodes[0], c.nodes[2]
			c.stop(c.nodes...)
			loadFirstImages := copyDisks(c.nodes)
			c.start(c.nodes...) // The restart raises the term.
			c.write(returned, 20)
			c.stop(c.nodes...)
			loadSecondImage := copyDisks([]*testNode{returned})
			epoch := c.recoverFromImages(loadFirstImages)
			loadSecondImage()
			if isRecoveredAgain {
				epoch = c.prepareRecovery(first, nil, c.nodes...)
			}
			c.start(c.nodes...)
			c.waitForEpoch(epoch, c.nodes...)
			c.verify(c.nodes...)
		})
	}
}

func TestServersStayKnownAcrossARestore(t *testing.T) {
	t.Parallel()
	observedName := "in the backup"
	c := startTestCluster(t, clusterOptions{memberCount: 2, configure: func(_ *testNode, config *Config) {
		name := observedName
		config.Servers = &ServerConfig{
			ListObserved: func() []*shardv1.Server { return []*shardv1.Server{{Name: name}} },
			IsRetired:    func(server *shardv1.Server) bool { return server.Name == "" },
		}
	}})
	waitForServerCount := func(expected int) {
		t.Helper()
		c.waitUntil(func() error {
			for _, n := range c.nodes {
				if servers := n.getProcess().cluster.Load().Membership.Servers; len(servers) != expected {
					return fmt.Errorf("%s records the servers %v, expected %d", n.member.Name, servers, expected)
				}
			}
			return nil
		})
	}
	waitForServerCount(1)
	backup := c.takeBackup(c.nodes[0])
	c.stop(c.nodes...)
	observedName = "later"
	c.start(c.nodes...)
	waitForServerCount(2)
	observedName = ""
	for _, expectedCount := range []int{2, 1} {
		c.stop(c.nodes...)
		if expectedCount == 1 {
			c.nodes[1].wipeDisk()
		}
		epoch := c.restore(c.nodes[0], backup)
		c.start(c.nodes...)
		c.waitForEpoch(epoch, c.nodes...)
		waitForServerCount(expectedCount)
	}
}

func TestBackupOfADiscardedHistoryDoesNotOutrankASurvivor(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	current, emptied := c.nodes[0], c.nodes[1]
	c.stop(c.nodes...)
	loadImages := copyDisks(c.nodes)
	c.start(c.nodes...) // The restart raises the term.
	c.write(current, 20)
	backup := c.takeBackup(current)
	c.stop(c.nodes...)
	c.recoverFromImages(loadImages)
	require.NoError(t, emptied.disk.RemoveAll(dataDirectory+"/data"))

	epoch, err := Recover(
		RecoverConfig{DataDirectory: dataDirectory, FS: emptied.disk, MemberNames: listNames(c.nodes), Backup: backup},
	)
	require.NoError(t, err)
	c.start(c.nodes...)
	c.waitForEpoch(epoch, c.nodes...)
	c.verify(c.nodes...)
}

// recoverFromImages rolls the stopped nodes back, recovers them, saves new writes, and stops them again.
func (c *testCluster) recoverFromImages(loadImages func()) (epoch uint64) {
	loadImages()
	c.ledger.minEpoch.Store(1)
	c.ledger.truncate(systemShard, 0)
	c.ledger.truncate(tenantShard, 0)
	epoch = c.prepareRecovery(c.nodes[0], nil, c.nodes...)
	c.start(c.nodes...)
	c.write(c.nodes[0], 5)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	c.verify(c.nodes...)
	c.stop(c.nodes...)
	return epoch
}

func TestRestoreUnderANewNameDiscardsNoLaterWrite(t *testing.T) {
	for _, decision := range []string{"no later write", "keep the write", "discard the write"} {
		t.Run(decision, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: 1})
			member := c.nodes[0]
			c.write(member, 1)
			backup := c.takeBackup(member)
			c.stop(member)
			prepared := c.addNode()
			config := prepared.newRestoreConfig()
			config.Bootstrap.Members = []Member{member.member, prepared.member}
			epoch, err := Restore(config, backup)
			require.NoError(t, err)
			c.start(member)
			c.waitUntilServing(member)
			if decision == "no later write" {
				c.start(prepared)
				c.waitForEpoch(epoch, c.nodes...)
				return
			}
			c.write(member, 1)
			c.start(prepared)
			const expectedReason = "it has saved writes since the restore was prepared on controller-2"
			c.waitForReason(member, expectedReason)
			c.crash(member)
			c.start(member)
			c.waitForReason(member, expectedReason)
			if decision == "keep the write" {
				c.waitForEpoch(c.recover(member, member), member)
				c.verify(member)
				return
			}
			c.stop(member)
			member.wipeDisk()
			c.start(member)
			c.waitForEpoch(epoch, c.nodes...)
		})
	}
}
