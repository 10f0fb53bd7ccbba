package raftnode

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

// saveCredentials gives the stopped node a credentials directory.
func (n *testNode) saveCredentials() {
	t := n.cluster.t
	directory := t.TempDir()
	t.Cleanup(func() { n.cluster.crash(n) })
	require.NoError(t, n.credentials.Save(directory))
	var err error
	n.credentials, err = auth.LoadCredentials(directory, auth.RoleController)
	require.NoError(t, err)
}

func TestRollbackRightAfterAnAcknowledgementIsNoticed(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	n := c.nodes[0]
	c.stop(n)
	n.saveCredentials()
	c.start(n)
	c.waitUntilServing(n)
	c.witnesses.setRunning(false, c.witnesses.processes...)
	image := n.takeImage()
	c.write(n, 1)
	c.crash(n)
	// The power loss precedes the periodic save.
	require.NoError(t, os.RemoveAll(filepath.Join(n.credentials.Directory(), witness.ProgressFileName)))
	n.loadImage(image)
	c.ledger = newLedger(t)
	c.witnesses.setRunning(true, c.witnesses.processes...)
	c.start(n)
	c.waitForReason(n, reasonOldDisks)
}

// newLoneAcknowledger returns an acknowledger without peers, whose saves call saveProgress.
func newLoneAcknowledger(t *testing.T, saveProgress func(*witnessv1.Progress) error) *acknowledger {
	a := newAcknowledger(nil)
	a.saver = &progressSaver{saveProgress: saveProgress}
	e := &engine{ctx: t.Context(), node: &Node{}, selfID: 1}
	e.node.cluster.Store(&shardv1.Cluster{Membership: &shardv1.Membership{}})
	a.saver.engine.Store(e)
	return a
}

// commitProposal returns the acknowledgement of a committed proposal that sends its error to errs.
func (a *acknowledger) commitProposal(errs chan<- error, commandSize int) acknowledgement {
	return acknowledgement{proposal: &proposal{
		replica: &replica{}, data: newEntryData(kindCommand, 0, 0, make([]byte, commandSize)),
		done: func(_ Result, err error) { errs <- err }, save: a.addCommitted(0, witness.AcknowledgedEntry{Index: 1}, []uint64{1}),
	}}
}

func TestSaveRunsWhileItsEntriesAreApplied(t *testing.T) {
	for saveError, expectedError := range map[error]error{nil: nil, syscall.EROFS: ErrOutcomeUnknown} {
		saveCount := 0
		a := newLoneAcknowledger(t, func(*witnessv1.Progress) error {
			saveCount++
			return saveError
		})
		errs := make(chan error, 2)
		first := a.commitProposal(errs, 0)
		a.runNextSave(false)
		require.Empty(t, errs)
		second := a.commitProposal(errs, 0)
		a.acknowledge(second)
		require.Empty(t, errs, "an earlier save does not cover the second entry")
		a.acknowledge(first)
		require.ErrorIs(t, <-errs, expectedError)
		require.Equal(t, 1, saveCount)
		a.runNextSave(true)
		require.ErrorIs(t, <-errs, expectedError)
	}
}

func TestSlowRecipientOfLargeResultsDelaysNoOtherResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newLoneAcknowledger(t, func(*witnessv1.Progress) error { return nil })
		blockedErrs, errs := make(chan error), make(chan error, 1)
		a.acknowledge(a.commitProposal(blockedErrs, minParallelResultBytes))
		a.acknowledge(a.commitProposal(errs, 0))
		a.runNextSave(false)
		require.NoError(t, <-errs)
		require.NoError(t, <-blockedErrs)
	})
}

func TestResultWaitsForItsSave(t *testing.T) {
	for name, test := range map[string]struct {
		saveDuration, expectedDelay time.Duration
		saveError, expectedError    error
	}{
		"fast":    {saveDuration: time.Millisecond, expectedDelay: time.Millisecond},
		"slow":    {saveDuration: time.Second, expectedDelay: time.Second},
		"failed":  {time.Millisecond, time.Millisecond, syscall.EROFS, ErrOutcomeUnknown},
		"stalled": {time.Hour, saveTimeout + peerSaveDelay, nil, ErrOutcomeUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newLoneAcknowledger(t, func(*witnessv1.Progress) error {
				time.Sleep(test.saveDuration)
				return test.saveError
			})
			defer a.saver.writers.Wait()
			for range 3 {
				errs, startTime := make(chan error, 1), time.Now()
				a.acknowledge(a.commitProposal(errs, 0))
				a.runNextSave(false)
				require.ErrorIs(t, <-errs, test.expectedError, name)
				require.InDelta(t, test.expectedDelay, time.Since(startTime), float64(test.expectedDelay/50), name)
			}
		})
	}
}

func TestSaveDelayIgnoresOneSlowSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var duration time.Duration
		n := &Node{acknowledger: newLoneAcknowledger(t, func(*witnessv1.Progress) error {
			time.Sleep(duration)
			return nil
		})}
		var delays []time.Duration
		for _, duration = range []time.Duration{time.Millisecond, 200 * time.Millisecond, time.Second, time.Second, time.Millisecond} {
			n.acknowledger.commitProposal(nil, 0)
			n.acknowledger.runNextSave(false)
			delays = append(delays, n.GetSaveDelay())
		}
		require.Equal(t, []time.Duration{0, time.Millisecond, 200 * time.Millisecond, time.Second, time.Millisecond}, delays)
	})
}

func TestIdleNodeFollowsTheStateOfItsCredentialsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		a := newLoneAcknowledger(t, func(*witnessv1.Progress) error { return <-results })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go a.run(ctx)
		require.ErrorContains(t, a.saver.checkLocalSaves(), "the first write has not ended")
		for _, expected := range []error{syscall.EROFS, nil, syscall.ENOSPC, nil} {
			results <- expected
			synctest.Wait()
			require.Equal(t, expected, a.saver.checkLocalSaves())
		}
		time.Sleep(2*probeInterval + saveTimeout)
		require.ErrorContains(t, a.saver.checkLocalSaves(), "in progress for over 5s")
		close(results)
	})
}
