package raftnode

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
)

const (
	reasonOldDisks         = "a witness knows a later state"
	reasonMissingWitnesses = "fathom cluster confirm"
)

func startWitnessedCluster(t *testing.T, memberCount int) *testCluster {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{
		memberCount: memberCount, witnessCount: 3, electionTimeout: fastElectionTimeout,
	})
	c.waitForWitnesses(c.nodes...)
	c.verifyReplicas(c.nodes[0])
	return c
}

// grow adds count running members to members, and returns all once they are balanced.
func (c *testCluster) grow(count int, members ...*testNode) []*testNode {
	members = slices.Clone(members)
	for range count {
		added := c.addNode()
		c.start(added)
		c.addMember(members[0], added)
		members = append(members, added)
	}
	c.waitUntilBalanced(members...)
	c.waitForWitnesses(members...)
	return members
}

func listNames(nodes []*testNode) (names []string) {
	for _, n := range nodes {
		names = append(names, n.member.Name)
	}
	return names
}

func TestFirstMemberOnAnImageFromBeforeGrowthDoesNotServe(t *testing.T) {
	for name, isWholeMachine := range map[string]bool{"whole machine": true, "data directory": false} {
		t.Run(name, func(t *testing.T) {
			c := startWitnessedCluster(t, 1)
			first := c.nodes[0]
			image := first.takeImage()
			c.grow(2, first)
			c.verifyReplicas(first)
			c.crash(first)
			if !isWholeMachine {
				image.record = first.takeImage().record
				c.witnesses.setRunning(false, c.witnesses.processes...)
			}
			first.loadImage(image)
			c.partition(first)
			c.start(first)
			c.requireNotServing(first)
			c.waitForReason(first, reasonOldDisks)
			c.requireNotServing(first)
			c.network.heal()
			c.verifyReplicas(c.nodes[1])
		})
	}
}

func TestSurvivorsOnImagesOfTheirRecoveryDoNotServe(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	survivors := c.nodes[:2]
	c.crash(c.nodes[2])
	c.waitForEpoch(c.recover(survivors[0], survivors...), survivors...)
	c.waitForWitnesses(survivors...)
	images := []machineImage{survivors[0].takeImage(), survivors[1].takeImage()}
	members := c.grow(1, survivors...)
	c.verifyReplicas(members[2])
	c.crash(survivors...)
	for index, n := range survivors {
		n.loadImage(images[index])
	}
	c.partition(survivors...)
	c.start(survivors...)
	c.requireNotServing(survivors...)
	c.network.heal()
	c.verifyReplicas(members[2])
}

func TestReplacedMembersOnOldImagesDoNotServe(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	former := slices.Clone(c.nodes)
	var images []machineImage
	for _, n := range former {
		images = append(images, n.takeImage())
	}
	current := c.grow(3, former...)[3:]
	for _, n := range former {
		c.startRemoval(current[0], n)
	}
	c.waitUntilBalanced(current...)
	c.verifyReplicas(current[0])
	startFormer := func() {
		c.crash(former...)
		for index, n := range former {
			n.loadImage(images[index])
		}
		c.start(former...)
	}
	startFormer()
	c.requireNotServing(former...)
	c.waitForReason(former[0], reasonOldDisks)
	c.requireNotServing(former...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*fastElectionTimeout)
	defer cancel()
	require.ErrorContains(t, former[0].getProcess().ConfirmMembership(ctx, listNames(former)), reasonOldDisks)

	// Witnesses that have lost their records abstain.
	c.crash(current...)
	c.witnesses.eraseRecords(c.witnesses.processes...)
	startFormer()
	c.waitForReason(former[0], reasonMissingWitnesses)
	c.requireNotServing(former...)
}

func TestEmptyMachinesFormNoSecondCluster(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	c.crash(c.nodes...)
	for _, n := range c.nodes {
		n.wipeDisk()
		n.recordFile.replaceRecord(nil)
	}
	c.start(c.nodes...)
	c.waitForReason(c.nodes[0], reasonOldDisks)
	c.requireNotServing(c.nodes...)
}

func TestRunningMembersStopServingAfterARecoveryWithoutThem(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	survivor := c.nodes[0]
	c.partition(survivor)
	c.waitForEpoch(c.recover(survivor, survivor), survivor)
	c.waitForReason(c.nodes[1], "cannot prove")
	c.waitForReason(c.nodes[2], "cannot prove")
	c.requireNotServing(c.nodes[1:]...)
}

func TestColdStartNeedsAMajorityOfWitnessesOrTheOperator(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	witnesses := slices.Clone(c.witnesses.processes)
	c.crash(c.nodes...)
	c.witnesses.setRunning(false, witnesses...)
	c.start(c.nodes...)
	c.waitForReason(c.nodes[0], "gateway/gateway-3 did not answer")
	c.witnesses.setRunning(true, witnesses[:2]...)
	c.verifyReplicas(c.nodes[0])

	c.crash(c.nodes...)
	c.witnesses.setRunning(false, witnesses...)
	c.addWitness()
	c.start(c.nodes...)
	c.waitForReason(c.nodes[0], reasonMissingWitnesses)
	process := c.nodes[2].getProcess()
	require.ErrorIs(t, process.ConfirmMembership(t.Context(), listNames(c.nodes[1:])), ErrInvalidArgument)
	require.NoError(t, process.ConfirmMembership(t.Context(), listNames(c.nodes)))
	c.waitForWitnesses(c.nodes...)
	c.crash(c.nodes...)
	c.start(c.nodes...)
	c.verifyReplicas(c.nodes[0])
}

func TestVotersDoNotChangeWithoutAMajorityOfWitnesses(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	first := c.nodes[0]
	added := c.addNode()
	c.addMember(first, added)
	c.witnesses.setRunning(false, c.witnesses.processes[1:]...)
	c.start(added)
	c.waitUntil(func() error {
		if first.getProcess().Status().WitnessProblem == "" {
			return errors.New("the status has no witness problem")
		}
		return nil
	})
	placement := first.getProcess().Status().Placements[systemShard]
	require.Equal(t, ShardPlacement{Voters: listNames(c.nodes[:1]), Target: added.member.Name, MoveStep: "copying"}, placement)
	err := first.getProcess().AddMember(t.Context(), c.addNode().member)
	require.ErrorIs(t, err, ErrNotSaved)
	require.ErrorContains(t, err, reasonMissingWitnesses)

	require.NoError(t, first.getProcess().ConfirmMembership(t.Context(), listNames(c.nodes[:2])))
	c.waitUntilBalanced(first, added)
}

func TestLostWitnessIsReplaced(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	witnesses := slices.Clone(c.witnesses.processes)
	c.addWitness()
	c.witnesses.setRunning(false, witnesses[0])
	c.waitForWitnesses(c.nodes...)
	c.crash(c.nodes...)
	c.witnesses.setRunning(false, witnesses[1])
	c.start(c.nodes...)
	c.verifyReplicas(c.nodes[0])
}

func TestRecordWithAnInvalidMACIsIgnored(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	damaged := c.witnesses.processes[0]
	c.witnesses.setRunning(false, damaged)
	record := damaged.file.openStore().GetState().Record.CloneVT()
	record.Epoch = uint64(time.Now().UnixMicro())
	damaged.file.replaceRecord(record)
	c.witnesses.setRunning(true, damaged)
	c.crash(c.nodes...)
	c.start(c.nodes...)
	c.verifyReplicas(c.nodes[0])
}

func TestChooseWitnessesSpreadsAnOddNumberOverZones(t *testing.T) {
	var holders []witness.Witness
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3", "c1"} {
		holders = append(holders, witness.Witness{Name: name, Zone: name[:1], State: &witnessv1.State{}})
	}
	require.Empty(t, chooseWitnesses(nil))
	require.Equal(t, []string{"a1"}, chooseWitnesses(holders[:2]))
	require.Equal(t, []string{"a1", "b1", "a2"}, chooseWitnesses(holders[:4]))
	require.Equal(t, []string{"a1", "b1", "c1", "a2", "b2"}, chooseWitnesses(holders))
}

func TestAllMembersOnOldImagesWaitForARecovery(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	var images []machineImage
	for _, n := range c.nodes {
		images = append(images, n.takeImage())
	}
	c.verifyReplicas(c.nodes[0])
	c.waitForWitnesses(c.nodes...)
	c.crash(c.nodes...)
	for index, n := range c.nodes {
		n.loadImage(images[index])
	}
	c.ledger = newLedger(t)
	c.start(c.nodes...)
	c.requireNotServing(c.nodes...)
	c.waitForReason(c.nodes[0], reasonOldDisks)
	c.requireNotServing(c.nodes...)
	c.waitForEpoch(c.recover(c.nodes[0], c.nodes...), c.nodes...)
}
