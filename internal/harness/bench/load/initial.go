package load

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/bench/plan"
)

const (
	// maxOperationsPerWrite is the API's limit.
	maxOperationsPerWrite = 1000
	// loadConcurrency is the number of tenants that are loaded, or deleted, at a time.
	loadConcurrency = 128
	// loadTimeout bounds the attempts of one write that the cluster is too busy to save.
	loadTimeout = 5 * time.Minute
)

// LoadInitialState creates all tenants with their initial resources.
func (d *Driver) LoadInitialState(ctx context.Context) error {
	return d.forEachTenant(ctx, d.loadTenant)
}

// DeleteTenants removes the tenants that LoadInitialState created. The deletions are not recorded.
func (d *Driver) DeleteTenants(ctx context.Context) error {
	return d.forEachTenant(ctx, func(ctx context.Context, tenant int32) error {
		if d.tenantIDs[tenant] == 0 {
			return nil
		}
		_, err := writePersistently(ctx, func(int) (*fathomv1.WriteResponse, error) {
			return d.target.Client.Write(ctx, &fathomv1.WriteRequest{
				Tenant:     d.plan.Tenants[tenant].Name,
				Operations: []*fathomv1.Operation{{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}},
			})
		})
		return err
	})
}

func (d *Driver) forEachTenant(ctx context.Context, action func(context.Context, int32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for tenant := range int32(len(d.plan.Tenants)) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return action(ctx, tenant)
		})
	}
	return group.Wait()
}

func (d *Driver) loadTenant(ctx context.Context, index int32) error {
	tenant := &d.plan.Tenants[index]
	operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{
		Subnets: []string{tenant.Subnet.String()}, Quota: &fathomv1.Quota{MaxWritesPerSecond: tenant.MaxWritesPerSecond},
	}}}}
	steps := []plan.Change{{Kind: plan.CreatePort, Resources: tenant.Ports}, {Kind: plan.CreateRule, Resources: tenant.Rules}, {Kind: plan.CreateRoute, Resources: tenant.Routes}}
	for _, step := range steps {
		operations = append(operations, d.buildOperations(&step)...)
	}
	var results []*fathomv1.OperationResult
	for batch := range slices.Chunk(operations, maxOperationsPerWrite) {
		response, err := writePersistently(ctx, func(attempt int) (*fathomv1.WriteResponse, error) {
			return d.write(ctx, index, "load-"+strconv.Itoa(len(results))+"-"+strconv.Itoa(attempt), 0, batch)
		})
		if err != nil {
			return err
		}
		d.tenantIDs[index] = response.TenantId
		results = append(results, response.Results...)
	}
	for _, step := range steps {
		d.noteSaved(step.Kind, step.Resources, results[1:])
	}
	d.LoadedPortCount.Add(int64(tenant.Ports.Count))
	return nil
}

// writePersistently repeats write while it is not saved for a temporary reason. Each attempt needs a new request ID.
func writePersistently(ctx context.Context, write func(attempt int) (*fathomv1.WriteResponse, error)) (*fathomv1.WriteResponse, error) {
	attempt := 0
	delays := &backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 500 * time.Millisecond}
	return backoff.Retry(ctx, func() (*fathomv1.WriteResponse, error) {
		attempt++
		response, err := write(attempt)
		if !errors.Is(err, client.ErrNotSaved) || errors.Is(err, client.ErrRefused) {
			return response, backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(loadTimeout))
}
