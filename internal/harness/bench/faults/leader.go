package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// leaderSelector aims faults at the controller that leads the most shards, or at its zone.
type leaderSelector struct {
	target *target.Target
	// status was read for the faults that start at statusAt. The first of them may stop the leader.
	status   *fathomv1.GetStatusResponse
	statusAt time.Duration
}

// restrictTargets changes only a fault that selects the leader or its zone.
func (s *leaderSelector) restrictTargets(ctx context.Context, fault *plan.Fault) (err error) {
	if !fault.SelectsLeader && !fault.SelectsLeaderZone {
		return nil
	}
	if s.status == nil || s.statusAt != fault.At {
		s.statusAt = fault.At
		if s.status, err = s.target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{}); err != nil {
			return fmt.Errorf("fault %s at %s: find the leader: %w", fault.Kind, fault.At, err)
		}
	}
	leader := FindLeader(s.status, s.target.ListByRole(inventory.Controller))
	candidates := s.target.ListByRole(inventory.Role(fault.Role))
	fault.Targets = slices.DeleteFunc(slices.Clone(fault.Targets), func(number uint32) bool {
		candidate := candidates[number-1]
		return candidate.Zone != leader.Zone || fault.SelectsLeader && candidate.Name != leader.Name
	})
	return nil
}

// FindLeader returns the one of controllers that leads the most shards.
func FindLeader(status *fathomv1.GetStatusResponse, controllers []inventory.Process) inventory.Process {
	ledCounts := map[string]int{}
	for _, shard := range status.Shards {
		ledCounts[shard.Leader]++
	}
	return slices.MaxFunc(controllers, func(a, b inventory.Process) int { return ledCounts[a.Name] - ledCounts[b.Name] })
}
