package raftnode

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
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

func TestWitnessIsReplacedDuringARollingReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		serverNames, lostNames, expectedNames []string
	}{
		"both may be restarting": {[]string{"a", "b"}, nil, []string{"/a", "/b", "/c", "/d", "/e"}},
		"one is revoked":         {[]string{"a"}, nil, []string{"/a", "/c", "/d", "/e", "/f"}},
		"one is lost":            {[]string{"a", "b"}, []string{"/b"}, []string{"/a", "/c", "/d", "/e", "/f"}},
	} {
		membership := &shardv1.Membership{Witnesses: &shardv1.Witnesses{Names: []string{"/a", "/b", "/c", "/d", "/e"}}}
		for _, serverName := range test.serverNames {
			membership.Servers = append(membership.Servers, &shardv1.Server{Name: serverName})
		}
		view := &witnessView{pollTime: time.Now(), contactTimes: map[string]time.Time{}}
		for _, lostName := range test.lostNames {
			view.contactTimes[lostName] = view.pollTime.Add(-2 * lossTimeout)
		}
		for _, holderName := range []string{"/c", "/d", "/e", "/f", "/g"} {
			view.holders = append(view.holders, witness.Witness{Name: holderName, State: &witnessv1.State{Record: &witnessv1.Record{}}})
		}
		for range 5 {
			view.updateWitnesses(membership)
		}
		assert.Equal(t, test.expectedNames, membership.Witnesses.Names, name)
	}
}
