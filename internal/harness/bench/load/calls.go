package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/model/input"
)

// RunCalls makes the calls of the named tenants from origin until duration has passed. The error is
// for a tenant whose token could not be created.
func (d *Driver) RunCalls(ctx context.Context, origin int64, duration time.Duration) error {
	var tenants errgroup.Group
	for index, tenant := range d.plan.Tenants {
		if len(tenant.Calls) == 0 || d.tenantIDs[index].Load() == 0 {
			continue
		}
		tenants.Go(func() error {
			api, err := d.target.OpenTenantClient(ctx, tenant.Name)
			if err != nil {
				return err
			}
			defer api.Close()
			var streams sync.WaitGroup
			for _, calls := range tenant.Calls {
				stream := &callStream{driver: d, api: api, tenant: int32(index), Calls: calls}
				streams.Go(func() { stream.run(ctx, origin, duration) })
			}
			streams.Wait()
			return nil
		})
	}
	return tenants.Wait()
}

// callStream makes one element of a tenant's calls.
type callStream struct {
	workload.Calls
	driver *Driver
	api    *client.Client
	tenant int32
}

func (s *callStream) run(ctx context.Context, origin int64, duration time.Duration) {
	d := s.driver
	counts := record.CallCounts{Tenant: d.plan.Tenants[s.tenant].Group, Kind: s.Kind}
	var callers errgroup.Group
	callers.SetLimit(max(1, s.Concurrency))
	interval := time.Duration(float64(time.Second) / s.Rate)
	for due := time.Duration(0); due < duration && sleepUntil(ctx, origin+int64(due)); due += interval {
		callers.TryGo(func() error {
			err := s.makeCall(ctx)
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if err == nil {
				counts.SuccessCount++
			} else {
				counts.Refusal.Count++
			}
			return err
		})
	}
	if err := callers.Wait(); err != nil {
		counts.Refusal.Example = err.Error()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.calls = append(d.calls, counts)
}

func (s *callStream) makeCall(ctx context.Context) (err error) {
	name := s.driver.plan.Tenants[s.tenant].Name
	list := &fathomv1.ListRequest{Tenant: name, PageSize: input.MaxPageSize}
	switch s.Kind {
	case workload.CallWait:
		err = s.waitForLatestVersion(ctx, name)
	case workload.CallListPorts:
		_, err = s.api.ListPorts(ctx, list)
	case workload.CallListRules:
		_, err = s.api.ListRules(ctx, list)
	case workload.CallListAuditRecords:
		_, err = s.api.ListAuditRecords(ctx, list)
	case workload.CallExportAuditRecords:
		request := &fathomv1.ListAllAuditRecordsRequest{PageSize: input.MaxPageSize}
		_, err = s.driver.target.FloodClient.ListAllAuditRecords(ctx, request)
	case workload.CallListFlows:
		_, err = s.api.ListFlows(ctx, &fathomv1.ListFlowsRequest{Tenant: name, Limit: input.MaxPageSize})
	case workload.CallListDropCounters:
		_, err = s.api.ListDropCounters(ctx, &fathomv1.ListDropCountersRequest{Tenant: name})
	case workload.CallDryRun:
		_, err = s.api.Write(ctx, &fathomv1.WriteRequest{Tenant: name, Operations: s.buildUpdates(), DryRun: true})
	case workload.CallUpdateRule:
		_, err = s.driver.write(ctx, writeCall{
			tenant:          s.tenant,
			requestID:       client.NewRequestID(),
			operations:      s.buildUpdates(),
			supersededCount: s.Operations - 1,
			api:             s.api,
		})
	}
	return err
}

func (s *callStream) waitForLatestVersion(ctx context.Context, name string) error {
	tenant, err := s.api.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: name})
	if err != nil {
		return err
	}
	_, err = s.api.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		Tenant: name, Version: tenant.Version, TimeoutMs: uint32(inForceTimeout.Milliseconds()),
	})
	return err
}

// buildUpdates returns operations that each give the tenant's UpdatedRule a random priority.
func (s *callStream) buildUpdates() []*fathomv1.Operation {
	const (
		firstPriority = 100
		priorityCount = 60_000
	)
	name := formatRuleName(s.driver.plan.Tenants[s.tenant].UpdatedRule)
	operations := make([]*fathomv1.Operation, s.Operations)
	for index := range operations {
		rule := &fathomv1.FirewallRule{Name: name, Priority: new(firstPriority + rand.Uint32N(priorityCount))}
		update := &fathomv1.Operation_UpdateRule{UpdateRule: &fathomv1.UpdateRule{Rule: rule}}
		operations[index] = &fathomv1.Operation{Kind: update}
	}
	return operations
}
