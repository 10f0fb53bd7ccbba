package raftnode

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

func TestResultWaitsForItsSaveUnlessTheDiskIsSlow(t *testing.T) {
	for saveDuration, expectedDelays := range map[time.Duration][]time.Duration{
		time.Millisecond: {time.Millisecond, time.Millisecond, time.Millisecond},
		time.Second:      {saveTimeoutMargin, saveTimeoutMargin, 0},
		time.Hour:        {saveTimeoutMargin, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newAcknowledger(nil)
			a.saveEntries = func(map[int]witness.AcknowledgedEntry) { time.Sleep(saveDuration) }
			ctx, cancel := context.WithCancel(t.Context())
			var delays []time.Duration
			go func() {
				defer cancel()
				for range expectedDelays {
					p := &proposal{replica: &replica{}, data: newEntryData(kindCommand, 0, 0, nil), startTime: time.Now()}
					p.done = func(Result, error) { delays = append(delays, time.Since(p.startTime)) }
					a.acknowledge(acknowledgement{proposal: p})
					time.Sleep(time.Minute)
				}
			}()
			a.run(ctx)
			require.Equal(t, expectedDelays, delays, "each save takes %s", saveDuration)
		})
	}
}

func TestSaveDelayIgnoresOneSlowSaveAndIsBounded(t *testing.T) {
	n := &Node{acknowledger: newAcknowledger(nil)}
	var delays []time.Duration
	for _, duration := range []time.Duration{time.Millisecond, 200 * time.Millisecond, time.Hour, time.Hour, time.Millisecond} {
		n.acknowledger.finishSave(duration)
		delays = append(delays, n.GetSaveDelay())
	}
	require.Equal(t, []time.Duration{0, time.Millisecond, 200 * time.Millisecond, saveTimeoutMargin, time.Millisecond}, delays)
}
