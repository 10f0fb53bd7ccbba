package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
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

func TestControllerOfALargeClusterReportsItsStateAtItsStart(t *testing.T) {
	controllers := startControllers(t, raftnode.DefaultReplicaCount+1)
	started := controllers[0]
	commitFirstEntry(t, started)
	// Only a report that differs is visible on another replica.
	var position raftnode.Position
	started.system.Read(func(state machine.SystemState) { position = state.Position })
	started.system.StartEpoch(position)
	require.Eventually(t, func() bool {
		// A start is repeated, because an election can lose its report.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_ = started.compareStates(ctx, time.Hour) // It returns the error of ctx.
		return len(controllers[1].listDifferingControllers(model.SystemShard)) == 1
	}, clusterTimeout, time.Millisecond)
}
