package load

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// inForceTimeout is the time after which a sample of in_force_ms is infinite.
	inForceTimeout = 5 * time.Second
)

// earlyWaitTimeouts are used in turn. They end while hosts are still behind, so the answers list pending hosts.
var earlyWaitTimeouts = []time.Duration{0, 300 * time.Millisecond}

// RunEarlyWaits calls WaitForVersion for the last saved write every interval until ctx ends. The
// checker judges the answers; their latency is not measured.
func (d *Driver) RunEarlyWaits(ctx context.Context, interval time.Duration) {
	var waiters sync.WaitGroup
	defer waiters.Wait()
	for index := 0; notify.Sleep(ctx, interval) == nil; index++ {
		write := d.lastSavedWrite.Load()
		timeout := earlyWaitTimeouts[index%len(earlyWaitTimeouts)]
		waiters.Go(func() { d.waitForVersion(ctx, write.GetTenantId(), write.GetVersion(), timeout) })
	}
}

// measureInForce records one sample of in_force_ms. response is nil if change was not saved.
func (d *Driver) measureInForce(
	ctx context.Context, change *plan.Change, origin int64, response *fathomv1.WriteResponse,
) {
	sample := record.Wait{DueTime: origin + int64(change.Due), TenantID: d.tenantIDs[change.Tenant].Load()}
	if response != nil {
		wait := d.waitForVersion(ctx, response.TenantId, response.Version, inForceTimeout)
		if wait.GetInForce() {
			sample.InForceTime = wait.ReturnTime
		}
		sample.PendingHosts = wait.GetPendingHosts()
		sample.PendingHostCount = int(wait.GetPendingHostCount())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waits = append(d.waits, sample)
}

// waitForVersion records one call in the history. A failed call promises nothing, so it returns nil instead.
func (d *Driver) waitForVersion(ctx context.Context, tenantID, version uint64, timeout time.Duration) *simv1.Wait {
	wait := &simv1.Wait{InvokeTime: history.Now(), TenantId: tenantID, Version: version}
	response, err := d.target.Client.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		TenantId: tenantID, Version: version, TimeoutMs: uint32(timeout.Milliseconds()),
	})
	if err != nil {
		return nil
	}
	wait.ReturnTime = history.Now()
	wait.InForce = response.InForce
	wait.PendingHostCount = response.PendingHostCount
	for _, name := range response.PendingHosts {
		if host, err := strconv.ParseUint(strings.TrimPrefix(name, "host-"), 10, 32); err == nil {
			wait.PendingHosts = append(wait.PendingHosts, uint32(host))
		}
	}
	d.history.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: wait}})
	return wait
}
