package waits

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/model"
)

// CheckHostIsEmpty returns the refusal of a host's deletion, given the shards' answers to its barrier. Waits do not count
// a deleted host, so one that may have run must have confirmed that its ports left, or have stopped after a fence.
func (v *Waiter) CheckHostIsEmpty(ctx context.Context, host model.Host, answers []*commandv1.ShardAnswer) error {
	defer containment.StopProcessOnPanic()
	var portCount uint64
	for _, answer := range answers {
		portCount += answer.GetHostPortCount()
	}
	if portCount > 0 {
		return apierror.New(connect.CodeFailedPrecondition, "name %q: the host still has %d ports", host.Name, portCount)
	}
	epoch, previousEpochHostIDs := v.shards.System.ListPreviousEpochHosts()
	mayHoldDiscardedState := slices.Contains(previousEpochHostIDs, host.ID)
	if !mayHoldDiscardedState && v.areAllFrontendsLinked() && !v.claims.mayHaveConnected(host.ID) {
		return nil
	}
	isUnconfirmed := func(answer *commandv1.ShardAnswer) bool {
		last := answer.GetLastDeparture()
		return last != nil && !v.claims.hasSaved(host.ID, model.ShardOfID(last.TenantId), epoch, last.Index)
	}
	deadline := time.Now().Add(reconnectTimeout)
	for slices.ContainsFunc(answers, isUnconfirmed) || mayHoldDiscardedState && !v.claims.hasSaved(host.ID, model.SystemShard, epoch, 0) {
		if v.shards.System.FindHostByID(host.ID).HasStopped() {
			return nil
		}
		if time.Now().After(deadline) || notify.Sleep(ctx, pendingListLifetime) != nil {
			return apierror.New(connect.CodeFailedPrecondition,
				"name %q: the host has not confirmed that its ports have left; "+
					"if it is shut down, run 'fathom host fence %[1]s --stopped' first", host.Name)
		}
	}
	return nil
}
