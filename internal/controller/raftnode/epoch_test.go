package raftnode

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// recover stops n, overrides the membership with survivors, and starts it again.
func (c *testCluster) recover(n *testNode, survivors ...*testNode) uint64 {
	c.stop(n)
	config := RecoverConfig{DataDirectory: dataDirectory, FS: n.disk}
	for _, survivor := range survivors {
		config.MemberNames = append(config.MemberNames, survivor.member.Name)
	}
	epoch, err := Recover(config)
	require.NoError(c.t, err)
	c.start(n)
	return epoch
}

func (c *testCluster) waitForEpoch(expected uint64, nodes ...*testNode) {
	for _, n := range nodes {
		c.waitUntil(func() error {
			for shardIndex, shard := range n.getProcess().Status().Shards {
				if !shard.IsServing || shard.Applied.Epoch != expected {
					return fmt.Errorf("shard %d of %s is not serving in epoch %d", shardIndex, n.member.Name, expected)
				}
			}
			return nil
		})
	}
}

func TestRecoverUsesTheMostRecentSurvivor(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{snapshotThreshold: 2 << 10})
	lost := c.nodes[0]
	current := c.nodes[1]
	stale := c.nodes[2]
	c.crash(stale)
	c.waitForSnapshots(current)
	c.crash(lost)
	c.start(stale)
	c.waitForReason(stale, "an answer from controller-1")

	epoch := c.recover(stale, current, stale)
	c.waitForEpoch(epoch, current, stale)
	c.write(stale, 5)
	c.verify(current, stale)

	c.start(lost)
	c.waitForReason(lost, "is not a member")
	c.addMember(current, lost)
	c.waitForVoters(current, stale, lost)
	c.waitForEpoch(epoch, lost)
	c.verify(c.nodes...)
}

func TestRecoverRefusesInvalidMembers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	config := RecoverConfig{DataDirectory: dataDirectory, FS: c.nodes[0].disk, MemberNames: []string{"controller-2"}}
	_, err := Recover(config)
	require.ErrorContains(t, err, "another process may be using")
	c.stop(c.nodes[0])
	_, err = Recover(config)
	require.ErrorContains(t, err, `omit "controller-1"`)
	config.MemberNames = []string{"controller-1", "other"}
	_, err = Recover(config)
	require.ErrorContains(t, err, `no member is named "other"`)
	c.start(c.nodes[0])
	c.waitForEpoch(0, c.nodes...)
}

func (n *testNode) newRestoreConfig() RestoreConfig {
	return RestoreConfig{
		Name: n.member.Name, DataDirectory: dataDirectory, Bootstrap: n.cluster.bootstrap, FS: n.disk,
		CredentialsDirectory: n.credentials.Directory(),
	}
}

func TestRestoreReplacesLaterWritesOnAllMembers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.write(c.nodes[0], 10)
	var backup bytes.Buffer
	require.NoError(t, c.nodes[1].getProcess().Backup(t.Context(), &backup))
	backedUpValues := c.nodes[1].getProcess().stateMachines[1].getValues()
	backedUpLengths := []int{len(c.nodes[1].getProcess().stateMachines[0].getValues()), len(backedUpValues)}
	c.write(c.nodes[0], 10)
	c.verify(c.nodes...)

	// One node restores, one is empty, and one keeps running with the later writes.
	restored := c.nodes[0]
	c.crash(c.nodes[:2]...)
	c.nodes[0].wipeDisk()
	c.nodes[1].wipeDisk()
	epoch, err := Restore(restored.newRestoreConfig(), &backup)
	require.NoError(t, err)
	for shardIndex, length := range backedUpLengths {
		c.ledger.truncate(shardIndex, length)
	}
	c.start(c.nodes[:2]...)
	c.waitForEpoch(epoch, c.nodes...)
	require.Equal(t, backedUpValues, c.nodes[2].getProcess().stateMachines[1].getValues())
	c.write(c.nodes[2], 5)

	c.crash(c.nodes...)
	restored.wipeDisk()
	c.start(c.nodes...)
	c.waitForEpoch(epoch, c.nodes...)
	c.verify(c.nodes...)
}

func TestRestoreRefusesInvalidInput(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	n := c.nodes[0]
	c.write(n, 10)
	var buffer bytes.Buffer
	require.NoError(t, n.getProcess().Backup(t.Context(), &buffer))
	backup := buffer.Bytes()
	c.stop(n)
	restore := func(config RestoreConfig, content []byte) error {
		_, err := Restore(config, bytes.NewReader(content))
		return err
	}
	require.ErrorContains(t, restore(n.newRestoreConfig(), backup), "is not empty")

	n.wipeDisk()
	config := n.newRestoreConfig()
	for length := range backup {
		require.Error(t, restore(config, backup[:length]), "truncated to %d bytes", length)
	}
	for index := range backup {
		damaged := slices.Clone(backup)
		damaged[index] ^= 1
		require.Error(t, restore(config, damaged), "damaged at byte %d", index)
	}
	config.Name = "other"
	require.ErrorContains(t, restore(config, backup), `name "other"`)
	config.Bootstrap.Members = nil
	require.ErrorContains(t, restore(config, backup), `name "other" is not among the members ["controller-1"]`)
	config = n.newRestoreConfig()
	config.Bootstrap.ShardCount = 3
	require.ErrorContains(t, restore(config, backup), "with 2 shards, expected")

	require.NoError(t, restore(n.newRestoreConfig(), backup))
	c.start(n)
	c.verify(n)
}
