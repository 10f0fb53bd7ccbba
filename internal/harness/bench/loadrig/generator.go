package loadrig

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/contextpool"
	"fathom.example/fathom/internal/harness/bench/stats"
)

const (
	probesPerSecond = 200
	probeTimeout    = 5 * time.Second
	// A port is deleted once minDeletionBacklog later ones of its client exist.
	minDeletionBacklog = 1 << 10
	maxDeletionBacklog = 1 << 16
	// maxIdleWorkers bounds the goroutines of one client that remain after a stall.
	maxIdleWorkers = 1024
)

// dueChange is a change that a worker must make.
type dueChange struct {
	period  *period
	dueTime time.Time
}

// generator makes one client's share of the changes, open loop: 40% port creations, 40% deletions and 20% rule updates.
type generator struct {
	*rig
	client    *client.Client
	deletions chan *fathomv1.WriteRequest
	// idleWorkerCount counts those that wait for a change.
	idleWorkerCount atomic.Int32
}

// run returns when every change of periods has its result.
func (g *generator) run(ctx context.Context, periods []*period) {
	contexts, cancel := contextpool.New(ctx)
	defer cancel()
	var workers sync.WaitGroup
	defer workers.Wait()
	// A worker that is reused has a grown stack, which halves the generator's CPU time.
	changes := make(chan dueChange)
	defer close(changes)
	for _, current := range periods {
		meanInterval := float64(time.Second) * float64(len(g.clients)) / float64(current.rate)
		for dueTime := current.startTime; current.rate > 0 && dueTime.Before(current.endTime) && ctx.Err() == nil; {
			time.Sleep(time.Until(dueTime))
			change := dueChange{current, dueTime}
			select {
			case changes <- change:
			default:
				workers.Go(func() { g.runWorker(contexts.DrawContext(), change, changes) })
			}
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * meanInterval))
		}
	}
}

func (g *generator) runWorker(ctx context.Context, change dueChange, changes <-chan dueChange) {
	for isOpen := true; isOpen; change, isOpen = g.waitForChange(changes) {
		request := g.drawRequest()
		lateness := time.Since(change.dueTime)
		_, err := g.client.Write(ctx, request)
		change.period.recordWrite(change.dueTime, lateness, err)
		if creation := request.Operations[0].GetCreatePort(); creation != nil && err == nil {
			request.Operations[0].Kind = &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: creation.Name}}
			select {
			case g.deletions <- request:
			default:
			}
		}
	}
}

// waitForChange returns false if the worker is no longer needed.
func (g *generator) waitForChange(changes <-chan dueChange) (change dueChange, ok bool) {
	defer g.idleWorkerCount.Add(-1)
	if g.idleWorkerCount.Add(1) <= maxIdleWorkers {
		change, ok = <-changes
	}
	return change, ok
}

func (g *generator) drawRequest() *fathomv1.WriteRequest {
	draw := rand.N(5)
	if draw < 2 && len(g.deletions) > minDeletionBacklog {
		select {
		case request := <-g.deletions:
			return request
		default:
		}
	}
	if draw < 4 {
		// A host without an agent never confirms a deletion, so the controllers would examine each one again every second.
		hostNumber := 1 + rand.N(g.HostCount)
		if hostNumber > g.connectedHostCount {
			hostNumber = 0
		}
		return &fathomv1.WriteRequest{Tenant: g.drawTenant(), Operations: []*fathomv1.Operation{g.newPortCreation(hostNumber)}}
	}
	return &fathomv1.WriteRequest{Tenant: g.drawTenant(), Operations: []*fathomv1.Operation{newRuleUpdate()}}
}

// runProbes measures the port latency throughout the measured part of current.
func (r *rig) runProbes(ctx context.Context, current *period) {
	if current.rate == 0 || r.connectedHostCount == 0 {
		return
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	for dueTime := current.measurementTime; dueTime.Before(current.endTime); dueTime = dueTime.Add(time.Second / probesPerSecond) {
		if notify.Sleep(ctx, time.Until(dueTime)) != nil {
			return
		}
		probes.Go(func() { current.portLatencies.add(r.probePort(ctx, dueTime)) })
	}
}

// probePort creates a port on a host with an agent, and returns the time until that host and the gateways enforce it.
func (r *rig) probePort(ctx context.Context, dueTime time.Time) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	creation := r.newPortCreation(1 + rand.N(r.connectedHostCount))
	written, err := r.probeClient.Write(ctx, &fathomv1.WriteRequest{Tenant: r.drawTenant(), Operations: []*fathomv1.Operation{creation}})
	if err != nil {
		return stats.Infinite
	}
	response, err := r.probeClient.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		TenantId: written.TenantId, Version: written.Version, Ports: []string{creation.GetCreatePort().Name},
		TimeoutMs: uint32(probeTimeout.Milliseconds()),
	})
	if err != nil || !response.InForce {
		return stats.Infinite
	}
	return time.Since(dueTime)
}
