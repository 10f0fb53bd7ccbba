package shards

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/raftnode"
)

func TestOnlyAMajorityOfItsReplicasStopsAShard(t *testing.T) {
	status := raftnode.Status{
		Members:    make([]raftnode.MemberStatus, 7),
		Placements: []raftnode.ShardPlacement{{}, {Voters: []string{"a", "b", "c", "d", "e"}}},
	}
	require.False(t, isMajorityOfReplicas([]string{"a", "b", "c"}, status, 0))
	require.True(t, isMajorityOfReplicas([]string{"a", "b", "f", "g"}, status, 0))
	require.False(t, isMajorityOfReplicas([]string{"a", "f", "g"}, status, 1))
	require.True(t, isMajorityOfReplicas([]string{"a", "b", "c"}, status, 1))
}
