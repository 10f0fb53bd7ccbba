package raftnode

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitForVoters waits until each of nodes lists exactly nodes, as voters with their metadata.
func (c *testCluster) waitForVoters(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil(func() error {
			status := n.getProcess().Status()
			isExpected := slices.EqualFunc(status.Members, nodes, func(member MemberStatus, expected *testNode) bool {
				return member.Name == expected.member.Name && !member.IsLearner && member.IsReachable &&
					string(member.Metadata) == "api of "+member.Name
			})
			if !isExpected || status.WaitReason != "" {
				return fmt.Errorf("%s has members %+v and wait reason %q", n.member.Name, status.Members,
					status.WaitReason)
			}
			return nil
		})
	}
}

func (c *testCluster) addMember(through, added *testNode) {
	c.waitUntil(func() error { return through.getProcess().AddMember(c.t.Context(), added.member) })
}

func TestReplaceEveryMemberWhileServing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{snapshotThreshold: 8 << 10})
	for range 3 {
		c.start(c.addNode())
	}
	c.waitForReason(c.nodes[3], "is not a member")
	stopLoad := c.startLoad(4)
	for i := range 3 {
		removed := c.nodes[i]
		added := c.nodes[i+3]
		c.addMember(removed, added)
		c.waitForVoters(c.nodes[i : i+4]...)
		require.NoError(t, added.getProcess().RemoveMember(t.Context(), removed.member.Name))
		c.waitForReason(removed, "is not a member")
		c.stop(removed)
	}
	stopLoad()
	members := c.nodes[3:]
	c.verify(members...)

	// No member is in the bootstrap file any longer.
	c.crash(members...)
	members[0].wipeDisk()
	c.start(members...)
	c.write(members[0], 5)
	c.verify(members...)
}

func TestRemoveADeadMemberAndAddItAgain(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.waitForVoters(c.nodes...)
	c.write(c.nodes[0], 5)
	c.crash(c.nodes[2])
	c.write(c.nodes[0], 5)
	require.NoError(t, c.nodes[0].getProcess().RemoveMember(t.Context(), "controller-3"))
	c.addMember(c.nodes[1], c.nodes[2])
	c.start(c.nodes[2])
	c.waitForVoters(c.nodes...)
	require.EqualValues(t, 4, c.nodes[2].getProcess().Members()[2].ID)
	c.verify(c.nodes...)
}

func TestGrowFromOneMemberAndShrinkBack(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	first := c.nodes[0]
	c.write(first, 5)
	for range 2 {
		added := c.addNode()
		c.addMember(first, added)
		c.start(added)
	}
	c.waitForVoters(c.nodes...)

	// The bootstrap file names only this node.
	c.crash(first)
	first.wipeDisk()
	c.start(first)
	c.verify(c.nodes...)

	last := c.nodes[2]
	require.NoError(t, last.getProcess().RemoveMember(t.Context(), "controller-1"))
	require.NoError(t, last.getProcess().RemoveMember(t.Context(), "controller-2"))
	c.crash(c.nodes...)
	c.start(last)
	c.write(last, 5)
	c.verify(last)
	require.ErrorContains(t, last.getProcess().RemoveMember(t.Context(), "controller-3"), "would leave 0 voters")
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	process := c.nodes[0].getProcess()
	c.crash(c.nodes[2])
	c.waitUntil(func() error {
		if process.Status().Members[2].IsReachable {
			return errors.New("controller-3 is still reachable")
		}
		return nil
	})
	c.write(c.nodes[0], 1)
	for expected, err := range map[string]error{
		"would leave 2 voters of which 1 are reachable": process.RemoveMember(t.Context(), "controller-2"),
		`no member is named "other"`:                    process.RemoveMember(t.Context(), "other"),
		`conflicts with member "controller-2"`: process.AddMember(t.Context(),
			Member{Name: "controller-2", PeerAddress: "127.0.0.1:9"}),
		`peer_address "nowhere"`: process.AddMember(t.Context(), Member{Name: "other", PeerAddress: "nowhere"}),
	} {
		require.ErrorIs(t, err, ErrNotSaved)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, process.AddMember(t.Context(), c.nodes[1].member))
	require.Len(t, process.Members(), 3)
}
