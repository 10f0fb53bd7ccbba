package load

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/model/input"
)

const (
	// maxLoadOperations bounds the operations in progress while tenants are loaded or deleted, and minTenantWeight is
	// the least that a tenant counts for. With a fixed number of tenants at a time, the latency of one write would
	// limit the rate of small ones.
	maxLoadOperations = 128 * input.MaxOperationsPerWrite
	minTenantWeight   = 128
	// maxWritesPerTenant batches of ports are in progress at a time, so that a large tenant does not end the load alone.
	maxWritesPerTenant = 8
	// loadTimeout bounds the attempts of one write that the cluster is too busy to save.
	loadTimeout = 5 * time.Minute
	// maxLoadBytes keeps a write of wide rules well below the API's limits on requests and results.
	maxLoadBytes = 200 << 10
)

// LoadInitialState creates the driver's tenants with their initial resources, except the transient ones.
func (d *Driver) LoadInitialState(ctx context.Context) error {
	defer d.plan.ReleaseInitialRules()
	return d.forEachTenant(ctx, func(ctx context.Context, tenant int32) error {
		if d.plan.Tenants[tenant].IsTransient {
			return nil
		}
		return d.loadTenant(ctx, tenant)
	})
}

// DeleteTenants removes the tenants that the driver created. The deletions are not recorded.
func (d *Driver) DeleteTenants(ctx context.Context) error {
	return d.forEachTenant(ctx, func(ctx context.Context, tenant int32) error {
		if d.tenantIDs[tenant].Load() == 0 {
			return nil
		}
		err := writeUnrecorded(ctx, d.target.Client, d.plan.Tenants[tenant].Name, buildDeleteTenant())
		if d.plan.Tenants[tenant].IsTransient && connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	})
}

// writeUnrecorded makes a write that is not part of the history, and repeats it while the cluster is busy.
func writeUnrecorded(ctx context.Context, api *client.Client, tenant string, operation *fathomv1.Operation) error {
	_, err := writePersistently(ctx, func(int) (*fathomv1.WriteResponse, error) {
		return api.Write(ctx, &fathomv1.WriteRequest{Tenant: tenant, Operations: []*fathomv1.Operation{operation}})
	})
	return err
}

// changeTransientTenant creates or deletes a tenant during the run. The first failure makes the run invalid.
func (d *Driver) changeTransientTenant(ctx context.Context, change *plan.Change) {
	var err error
	if change.Kind == plan.CreateTenant {
		err = d.loadTenant(ctx, change.Tenant)
	} else {
		_, err = d.writeUnmeasured(ctx, change.Tenant, "delete", []*fathomv1.Operation{buildDeleteTenant()})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil && len(d.failures) == 0 {
		d.failures = append(d.failures, "transient_tenants: "+err.Error())
	}
}

// writeUnmeasured makes and records a write without a due time, and repeats it while the cluster is busy.
func (d *Driver) writeUnmeasured(
	ctx context.Context, tenant int32, requestPrefix string, operations []*fathomv1.Operation,
) (*fathomv1.WriteResponse, error) {
	return writePersistently(ctx, func(attempt int) (*fathomv1.WriteResponse, error) {
		requestID := d.requestIDPrefix + requestPrefix + "-" + strconv.Itoa(attempt)
		return d.write(ctx, writeCall{tenant: tenant, requestID: requestID, operations: operations})
	})
}

func (d *Driver) forEachTenant(ctx context.Context, action func(context.Context, int32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	operations := semaphore.NewWeighted(maxLoadOperations)
	for index := range int32(len(d.plan.Tenants)) {
		tenant := &d.plan.Tenants[index]
		if tenant.IsInOtherShare {
			continue
		}
		weight := min(max(int64(tenant.Ports.Count+tenant.Rules.Count+tenant.Routes.Count), minTenantWeight),
			input.MaxOperationsPerWrite)
		if err := operations.Acquire(ctx, weight); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer operations.Release(weight)
			return action(ctx, index)
		})
	}
	return group.Wait()
}

func (d *Driver) loadTenant(ctx context.Context, index int32) error {
	tenant := &d.plan.Tenants[index]
	operations := buildCreateTenant(tenant)
	firstPortResult := len(operations)
	steps := []plan.Change{
		{Kind: plan.CreatePort, Resources: tenant.Ports},
		{Kind: plan.CreateRule, Resources: tenant.Rules},
		{Kind: plan.CreateRoute, Resources: tenant.Routes},
	}
	for _, step := range steps {
		operations = append(operations, d.buildOperations(&step)...)
	}
	results := make([]*fathomv1.OperationResult, len(operations))
	writeBatch := func(first int, batch []*fathomv1.Operation) error {
		response, err := d.writeUnmeasured(ctx, index, "load-"+strconv.Itoa(first), batch)
		if err == nil {
			d.tenantIDs[index].Store(response.TenantId)
			copy(results[first:], response.Results)
		}
		return err
	}
	// The first batch creates the tenant, and routes name ports. Only the batches between those are independent.
	var portWrites errgroup.Group
	portWrites.SetLimit(maxWritesPerTenant)
	for end := 0; end < len(operations); {
		first, batch := end, selectBatch(operations[end:])
		end += len(batch)
		if first > 0 && end < firstPortResult+int(tenant.Ports.Count) {
			portWrites.Go(func() error { return writeBatch(first, batch) })
			continue
		}
		if err := portWrites.Wait(); err != nil {
			return err
		}
		if err := writeBatch(first, batch); err != nil {
			return err
		}
	}
	for _, step := range steps {
		d.noteSaved(&step, results[firstPortResult:])
	}
	d.LoadedPortCount.Add(int64(tenant.Ports.Count))
	return nil
}

// selectBatch returns as many of the first operations as fit in one write.
func selectBatch(operations []*fathomv1.Operation) []*fathomv1.Operation {
	operations = operations[:min(len(operations), input.MaxOperationsPerWrite)]
	byteCount := 0
	for index, operation := range operations {
		byteCount += operation.SizeVT()
		if byteCount > maxLoadBytes {
			return operations[:index+1]
		}
	}
	return operations
}

// writePersistently repeats write while it is not saved for a temporary reason. Each attempt needs a new request ID.
func writePersistently(
	ctx context.Context, write func(attempt int) (*fathomv1.WriteResponse, error),
) (*fathomv1.WriteResponse, error) {
	attempt := 0
	delays := &backoff.ExponentialBackOff{
		InitialInterval:     20 * time.Millisecond,
		RandomizationFactor: 0.5,
		Multiplier:          2,
		MaxInterval:         500 * time.Millisecond,
	}
	return backoff.Retry(ctx, func() (*fathomv1.WriteResponse, error) {
		attempt++
		response, err := write(attempt)
		if !errors.Is(err, client.ErrNotSaved) || errors.Is(err, client.ErrRefused) {
			return response, backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(loadTimeout))
}
