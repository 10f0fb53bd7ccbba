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
		if write == nil {
			continue
		}
		timeout := earlyWaitTimeouts[index%len(earlyWaitTimeouts)]
		waiters.Go(func() { d.waitForVersion(ctx, write.TenantId, write.Version, timeout) })
	}
}

// measureInForce records one sample of in_force_ms for the change at index. response is nil if it was not saved.
func (d *Driver) measureInForce(ctx context.Context, index int32, origin int64, response *fathomv1.WriteResponse) {
	change := &d.plan.Changes[index]
	sample := record.Wait{DueTime: origin + int64(change.Due), TenantID: d.tenantIDs[change.Tenant].Load()}
	if response != nil {
		sample.Version = response.Version
		sample.WriteLatency = d.changes[index].latency
		if wait := d.waitForVersion(ctx, response.TenantId, response.Version, inForceTimeout); wait.InForce {
			sample.InForceTime = wait.ReturnTime
			d.sendRevokedPacket(ctx, index)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waits = append(d.waits, sample)
}

// sendRevokedPacket sends one more packet of the probe that the change at index denies, if there is one. The probe's own
// next packet would leave an early in_force up to probes.interval to come true.
func (d *Driver) sendRevokedPacket(ctx context.Context, index int32) {
	revoked := d.revokedFlows[index]
	if revoked == nil {
		return
	}
	flow := d.buildFlow(revoked, 0)
	flow.Id = plan.GetCompanionFlowID(flow.Id)
	flow.StartTime = 0
	flow.PacketCount = 1
	for _, simulator := range d.target.Simulators {
		if simulator.HasHost(flow.Host) && flow.PortId != 0 {
			ctx, cancel := context.WithTimeout(ctx, inForceTimeout)
			// A simulator with a fault sends no packet.
			_, _ = simulator.StartFlows(ctx, &simv1.StartFlowsRequest{Flows: []*simv1.Flow{flow}})
			cancel()
		}
	}
}

// waitForVersion records one call in the history.
func (d *Driver) waitForVersion(ctx context.Context, tenantID, version uint64, timeout time.Duration) *simv1.Wait {
	wait := &simv1.Wait{InvokeTime: history.Now(), TenantId: tenantID, Version: version, Timeout: int64(timeout)}
	response, err := d.target.Client.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		TenantId: tenantID, Version: version, TimeoutMs: uint32(timeout.Milliseconds()),
	})
	wait.ReturnTime = history.Now()
	wait.Failed = err != nil
	wait.InForce = response.GetInForce()
	wait.PendingHostCount = response.GetPendingHostCount()
	for _, name := range response.GetPendingHosts() {
		if host, err := strconv.ParseUint(strings.TrimPrefix(name, "host-"), 10, 32); err == nil {
			wait.PendingHosts = append(wait.PendingHosts, uint32(host))
		}
	}
	d.history.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: wait}})
	return wait
}
