package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/history"
)

// waitTimeouts are used in turn: a short one catches hosts that are behind, and a long one those that are unreachable.
var waitTimeouts = []time.Duration{0, 300 * time.Millisecond, 3 * time.Second}

// RunWaits calls WaitForVersion for the last saved write every interval until ctx ends. A failed call
// promises nothing, and is not recorded.
func (d *Driver) RunWaits(ctx context.Context, interval time.Duration) {
	var waiters sync.WaitGroup
	defer waiters.Wait()
	for index := 0; notify.Sleep(ctx, interval) == nil; index++ {
		waiters.Go(func() { d.waitForVersion(ctx, d.lastSavedWrite.Load(), waitTimeouts[index%len(waitTimeouts)]) })
	}
}

func (d *Driver) waitForVersion(ctx context.Context, write *simv1.Write, timeout time.Duration) {
	wait := &simv1.Wait{InvokeTime: history.Now(), TenantId: write.TenantId, Version: write.Version}
	response, err := d.target.Client.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{TenantId: wait.TenantId, Version: wait.Version, TimeoutMs: uint32(timeout.Milliseconds())})
	if err != nil {
		return
	}
	wait.ReturnTime, wait.InForce, wait.PendingHostCount = history.Now(), response.InForce, response.PendingHostCount
	for _, name := range response.PendingHosts {
		var host uint32
		if _, err := fmt.Sscanf(name, "host-%d", &host); err == nil {
			wait.PendingHosts = append(wait.PendingHosts, host)
		}
	}
	d.history.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: wait}})
}
