package raftnode

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
)

// failAcknowledgedFile makes every write of the file at path fail.
func failAcknowledgedFile(t *testing.T, path string) {
	require.NoError(t, os.Symlink(t.TempDir(), path))
}

// stallAcknowledgedFile makes every write of the file at path block until the test ends.
func stallAcknowledgedFile(t *testing.T, path string) {
	pipePath := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Symlink(pipePath, path))
	t.Cleanup(func() {
		reader, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(pipePath))
		require.NoError(t, reader.Close())
	})
}

var credentialsFaults = map[string]func(*testing.T, string){"failure": failAcknowledgedFile, "stall": stallAcknowledgedFile}

func (n *testNode) getAcknowledgedPath() string {
	return filepath.Join(n.credentials.Directory(), witness.AcknowledgedFileName)
}

// startWithCredentialsDirectories returns once each node has saved in its directory.
func (c *testCluster) startWithCredentialsDirectories() {
	for _, n := range c.nodes {
		n.saveCredentials()
	}
	c.start(c.nodes...)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	for _, n := range c.nodes {
		c.write(n, 1)
		c.waitUntil(n.getProcess().CheckCredentialsDirectory)
	}
}

// injectCredentialsFault requires that the file exists. The first save replaces it, and later ones overwrite it.
func (n *testNode) injectCredentialsFault(t *testing.T, injectFault func(t *testing.T, path string)) {
	injectFault(t, n.getAcknowledgedPath()+".fault")
	require.NoError(t, os.Rename(n.getAcknowledgedPath()+".fault", n.getAcknowledgedPath()))
}

func TestPeerSavesAnAcknowledgementIfTheCredentialsDiskDoesNot(t *testing.T) {
	t.Parallel()
	for name, injectFault := range credentialsFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, clusterOptions{})
			c.startWithCredentialsDirectories()
			for _, n := range c.nodes[:2] {
				n.injectCredentialsFault(t, injectFault)
			}
			const index = 1 << 30
			errs := make(chan error, 1)
			a := c.nodes[0].getProcess().acknowledger
			applied := a.commitProposal(errs, 0)
			applied.shardIndex = tenantShard
			voterIDs := getPlacement(c.nodes[0].getProcess().cluster.Load().Membership, tenantShard).ReplicaIds
			applied.proposal.save = a.addCommitted(tenantShard, witness.AcknowledgedEntry{Term: 1 << 40, Index: index}, voterIDs)
			a.acknowledge(applied)
			a.requestSave()
			require.NoError(t, <-errs)
			saved := witness.OpenProgressStore(c.nodes[2].credentials).GetProgress()
			require.EqualValues(t, index, witness.GetShardProgress(saved, 0, tenantShard).GetIndex())
		})
	}
}

func TestWriteThatNoCredentialsDiskRecordsHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for name, injectFault := range credentialsFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, clusterOptions{})
			c.startWithCredentialsDirectories()
			for _, n := range c.nodes {
				n.injectCredentialsFault(t, injectFault)
			}
			process := c.nodes[0].getProcess()
			err := c.ledger.propose(t.Context(), process, tenantShard)
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.ErrorContains(t, err, "no controller of shard 1 could record the write in its credentials directory")
			require.ErrorContains(t, process.CheckCredentialsDirectory(), c.nodes[0].credentials.Directory())
		})
	}
}

func TestRecordOfALearnerDoesNotAcknowledgeAWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{memberCount: 4})
	c.bootstrap.ReplicaCount = 3
	for _, n := range c.nodes {
		n.saveCredentials()
	}
	c.start(c.nodes...)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	voterIDs := getPlacement(c.nodes[0].getProcess().cluster.Load().Membership, systemShard).ReplicaIds
	var learner, voter *testNode
	for _, n := range c.nodes {
		c.waitUntilServing(n)
		c.waitUntil(n.getProcess().CheckCredentialsDirectory)
		if findReplicaID(voterIDs, n.getProcess().acknowledger.saver.engine.Load().selfID) == 0 {
			learner = n
		} else {
			voter = n
			n.injectCredentialsFault(t, failAcknowledgedFile)
		}
	}
	err := c.ledger.propose(t.Context(), learner.getProcess(), systemShard)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, "no controller of shard 0 could record the write")
	require.NoError(t, os.Remove(voter.getAcknowledgedPath()))
	require.NoError(t, c.ledger.propose(t.Context(), learner.getProcess(), systemShard))
}

func TestRepairOfOneCredentialsDirectoryResumesTheWrites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{})
	c.startWithCredentialsDirectories()
	for _, n := range c.nodes {
		n.injectCredentialsFault(t, failAcknowledgedFile)
	}
	writer, repaired := c.nodes[0].getProcess(), c.nodes[1]
	require.ErrorIs(t, c.ledger.propose(t.Context(), writer, tenantShard), ErrOutcomeUnknown)
	require.NoError(t, os.Remove(repaired.getAcknowledgedPath()))
	require.NoError(t, c.ledger.propose(t.Context(), writer, tenantShard))
	require.NoError(t, repaired.getProcess().CheckCredentialsDirectory())
	require.Error(t, writer.CheckCredentialsDirectory())
	c.verify(c.nodes...)
}

func TestSlowCredentialsDiskLetsTheNextSaveAskPeersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saver := &progressSaver{saveProgress: func(*witnessv1.Progress) error {
			time.Sleep(4 * peerSaveDelay)
			return nil
		}}
		for _, expected := range []time.Duration{0, 4 * peerSaveDelay} {
			save, recentDuration := saver.requestLocalSave(nil)
			require.Equal(t, expected, recentDuration)
			<-save.done
		}
	})
}

func TestPeersAreAskedWithoutADelayAfterASlowSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saver := newLoneAcknowledger(t, func(*witnessv1.Progress) error {
			time.Sleep(4 * peerSaveDelay)
			return nil
		}).saver
		for _, expected := range []time.Duration{peerSaveDelay, 0} {
			startTime := time.Now()
			// No shard needs a peer, so the call returns when it would ask them.
			saver.saveEntries(nil, nil)
			require.Equal(t, expected, time.Since(startTime))
			saver.writers.Wait()
		}
	})
}
