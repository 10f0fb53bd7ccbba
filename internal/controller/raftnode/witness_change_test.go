package raftnode

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOperatorReplacesWitnessesThatCannotWrite(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	first := c.nodes[0]
	c.witnesses.mutex.Lock()
	for _, failed := range c.witnesses.processes[:2] {
		require.NoError(t, os.RemoveAll(failed.file.credentials.Directory()))
	}
	c.witnesses.mutex.Unlock()
	added := c.addNode()
	c.addMember(first, added)
	c.start(added)
	c.waitUntil(func() error {
		if first.getProcess().Status().WitnessProblem == "" {
			return errors.New("the status has no witness problem")
		}
		return nil
	})
	c.waitUntilServing(added)
	require.ErrorContains(t, added.getProcess().CheckVoterCounts(), "waiting for a replica of shard 0")

	require.NoError(t, first.getProcess().ConfirmMembership(t.Context(), listNames(c.nodes)))
	c.waitUntilBalanced(c.nodes...)
	c.waitUntil(added.getProcess().CheckVoterCounts)
	require.Eventually(t, func() bool {
		return slices.Equal(first.getProcess().Status().WitnessNames, []string{c.witnesses.processes[2].name})
	}, testTimeout, testPollInterval)
}

func TestOutdatedViewLosesNoWitness(t *testing.T) {
	view := &witnessView{contactTimes: map[string]time.Time{}}
	synctest.Test(t, func(t *testing.T) {
		view.updateContactTimes(new(witnessView), []string{"gateway"})
		time.Sleep(2 * lossTimeout)
		require.False(t, view.isLost("gateway"))
	})
}
