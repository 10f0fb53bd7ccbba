package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model/input"
)

const (
	readInterval = 25 * time.Millisecond
	// finalReadCount is the number of tenants whose resources are listed after the run.
	finalReadCount = 100
)

// RunReads reads the version of the last changed tenant at a fixed rate until ctx ends, so that
// the checker can tell a stale read. A failed read promises nothing, and is not recorded.
func (d *Driver) RunReads(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for notify.Sleep(ctx, readInterval) == nil {
		index := d.lastChangedTenant.Load()
		if index == plan.None {
			continue
		}
		readers.Go(func() {
			name := d.plan.Tenants[index].Name
			invokeTime := history.Now()
			if tenant, err := d.target.Client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: name}); err == nil {
				d.history.AddRead(&simv1.Read{
					InvokeTime: invokeTime,
					ReturnTime: history.Now(),
					TenantId:   tenant.Id,
					Version:    tenant.Version,
				})
			}
		})
	}
}

// ReadFinalState records all resources of the tenants of evenly spaced changes. No write may be in progress.
func (d *Driver) ReadFinalState(ctx context.Context) error {
	tenants := map[int32]bool{0: true}
	for index := 0; index < len(d.plan.Changes); index += 1 + len(d.plan.Changes)/finalReadCount {
		tenants[d.plan.Changes[index].Tenant] = true
	}
	var group errgroup.Group
	group.SetLimit(8)
	for tenant := range tenants {
		if d.plan.Tenants[tenant].IsTransient || d.tenantIDs[tenant].Load() == 0 {
			continue
		}
		group.Go(func() error {
			if err := d.readResources(ctx, tenant); err != nil {
				return fmt.Errorf("list the resources of tenant %s: %w", d.plan.Tenants[tenant].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (d *Driver) readResources(ctx context.Context, tenant int32) error {
	request := &fathomv1.ListRequest{Tenant: d.plan.Tenants[tenant].Name, PageSize: input.MaxPageSize}
	read := &simv1.Read{InvokeTime: history.Now(), TenantId: d.tenantIDs[tenant].Load()}
	rules, err := d.target.Client.ListRules(ctx, request)
	if err != nil {
		return err
	}
	routes, err := d.target.Client.ListRoutes(ctx, request)
	if err != nil {
		return err
	}
	read.Version = rules.Version
	read.Rules = rules.Rules
	read.Routes = routes.Routes
	read.AllRules = rules.NextPageToken == ""
	read.AllRoutes = routes.NextPageToken == ""
	for !read.AllPorts {
		ports, err := d.target.Client.ListPorts(ctx, request)
		if err != nil {
			return err
		}
		if ports.Version != read.Version {
			return fmt.Errorf("version changed from %d to %d after the last write returned", read.Version, ports.Version)
		}
		read.Ports = append(read.Ports, ports.Ports...)
		read.AllPorts = ports.NextPageToken == ""
		request.PageToken = ports.NextPageToken
	}
	read.ReturnTime = history.Now()
	d.history.AddRead(read)
	return nil
}
