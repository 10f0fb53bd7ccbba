package waits

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
)

const failurePollInterval = 100 * time.Millisecond

// waitForRepair returns an error if a frontend or gateway still has a lasting failure of the tenant at deadline. Such a
// server acknowledges the positions of changes that it has skipped, so this check must follow the reading of those.
func (v *Waiter) waitForRepair(ctx context.Context, tenantID uint64, deadline time.Time) error {
	for v.members.Hub.HasLastingFailure(tenantID) {
		if time.Until(deadline) <= 0 || notify.Sleep(ctx, min(failurePollInterval, time.Until(deadline))) != nil {
			return apierror.New(connect.CodeFailedPrecondition,
				"the version is not in force, because a frontend or gateway has an internal error for this tenant; `fathom status` names it")
		}
	}
	return nil
}
