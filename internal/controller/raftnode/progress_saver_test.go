package raftnode

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
	"fathom.example/fathom/test/knownissues"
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

// countSavedAcknowledgements injects a fault into faultCount nodes, and lets the first acknowledge an entry.
// It returns the number of files that have the entry at that moment.
func countSavedAcknowledgements(t *testing.T, faultCount int, injectFault func(t *testing.T, path string)) int {
	c := newTestCluster(t, clusterOptions{})
	for _, n := range c.nodes {
		n.saveCredentials()
	}
	c.start(c.nodes...)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	for _, n := range c.nodes[:faultCount] {
		path := filepath.Join(n.credentials.Directory(), witness.AcknowledgedFileName)
		c.write(n, 1)
		// The first save replaces the file, and later ones overwrite it.
		c.waitUntil(func() error { _, err := os.Stat(path); return err })
		injectFault(t, path+".fault")
		require.NoError(t, os.Rename(path+".fault", path))
	}
	const index = 1 << 30
	savedCounts := make(chan int, 1)
	// The start time extends the wait for the save, so that a loaded machine does not end it.
	p := &proposal{replica: &replica{}, data: newEntryData(kindCommand, 0, 0, nil), term: 1 << 40, startTime: time.Now().Add(-testTimeout)}
	p.done = func(Result, error) {
		savedCount := 0
		for _, n := range c.nodes {
			info, err := os.Stat(filepath.Join(n.credentials.Directory(), witness.AcknowledgedFileName))
			if err != nil || !info.Mode().IsRegular() {
				continue
			}
			if witness.GetShardProgress(witness.OpenProgressStore(n.credentials).GetProgress(), 0, tenantShard).GetIndex() == index {
				savedCount++
			}
		}
		savedCounts <- savedCount
	}
	c.nodes[0].getProcess().acknowledger.acknowledge(acknowledgement{p, tenantShard, Result{Position: Position{Index: index}}})
	return <-savedCounts
}

func TestPeerSavesAnAcknowledgementIfTheCredentialsDiskDoesNot(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, string){"failure": failAcknowledgedFile, "stall": stallAcknowledgedFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, 1, countSavedAcknowledgements(t, 2, injectFault))
		})
	}
}

// See journal/stalled-credentials-disk-hides-rollback.md.
func TestKnownIssueWriteIsAcknowledgedAlthoughNoCredentialsDiskRecordsIt(t *testing.T) {
	t.Parallel()
	savedCount := countSavedAcknowledgements(t, 3, failAcknowledgedFile)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, savedCount) })
}

func TestSlowCredentialsDiskLetsTheNextSaveAskPeersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saver := &progressSaver{saveProgress: func(*witnessv1.Progress) bool {
			time.Sleep(4 * peerSaveDelay)
			return true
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
		saver := &progressSaver{saveProgress: func(*witnessv1.Progress) bool {
			time.Sleep(4 * peerSaveDelay)
			return true
		}}
		e := &engine{ctx: t.Context(), node: &Node{}}
		e.node.cluster.Store(&shardv1.Cluster{Membership: &shardv1.Membership{}})
		saver.engine.Store(e)
		for _, expected := range []time.Duration{peerSaveDelay, 0} {
			startTime := time.Now()
			// An entry of index 0 needs no peer, so the call returns when it would ask them.
			saver.saveEntries(map[int]witness.AcknowledgedEntry{systemShard: {}})
			require.Equal(t, expected, time.Since(startTime))
			saver.writers.Wait()
		}
	})
}
