package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// Rendezvous synchronizes the generators of one run through a tenant of the cluster under test, so that they
// need no connection to each other. The first generator opens, starts and closes it; the others poll it.
type Rendezvous struct {
	api            *client.Client
	tenant         string
	generatorCount int
}

// NewRendezvous must be called before the plan is divided. Generators with different plans do not meet.
func NewRendezvous(api *client.Client, p *plan.Plan, seed uint64, generatorCount int) *Rendezvous {
	tenant := fmt.Sprintf("generators.%d.%d.%d.%d", seed, generatorCount, len(p.Changes), len(p.Flows))
	return &Rendezvous{api, tenant, generatorCount}
}

// Open lets the other generators load their tenants.
func (r *Rendezvous) Open(ctx context.Context) error {
	creation := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}
	return writeUnrecorded(ctx, r.api, r.tenant, &fathomv1.Operation{Kind: creation})
}

// PublishStartTime is called by the first generator.
func (r *Rendezvous) PublishStartTime(ctx context.Context, startTime int64) error {
	return r.publishValue(ctx, 0, startTime)
}

// PublishPortCount is called by each other generator of a run that continues another, once its tenants are ready.
func (r *Rendezvous) PublishPortCount(ctx context.Context, generatorIndex, portCount int) error {
	return r.publishValue(ctx, generatorIndex, int64(portCount))
}

// Close tells the other generators that the recording has ended.
func (r *Rendezvous) Close(ctx context.Context) error {
	return writeUnrecorded(ctx, r.api, r.tenant, buildDeleteTenant())
}

// CheckOpen returns nil between Open and Close.
func (r *Rendezvous) CheckOpen(ctx context.Context) error {
	_, err := r.api.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: r.tenant})
	return err
}

// CheckClosed returns nil after Close.
func (r *Rendezvous) CheckClosed(ctx context.Context) error {
	err := r.CheckOpen(ctx)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("tenant %s exists", r.tenant))
}

// ReadStartTime fails until PublishStartTime has been called.
func (r *Rendezvous) ReadStartTime(ctx context.Context) (int64, error) {
	values, err := r.readValues(ctx)
	if _, isPublished := values[0]; !isPublished {
		return 0, cmp.Or(err, errors.New("it has published no start time"))
	}
	return values[0], nil
}

// SumPortCounts fails until each generator but the first has called PublishPortCount.
func (r *Rendezvous) SumPortCounts(ctx context.Context) (portCount int, err error) {
	values, err := r.readValues(ctx)
	if len(values) < r.generatorCount-1 {
		return 0, cmp.Or(err, fmt.Errorf("%d of %d are ready", len(values), r.generatorCount-1))
	}
	for _, value := range values {
		portCount += int(value)
	}
	return portCount, nil
}

// publishValue stores the one value of a generator in the name of a subnet.
func (r *Rendezvous) publishValue(ctx context.Context, generatorIndex int, value int64) error {
	subnet := &fathomv1.Subnet{Name: fmt.Sprintf("%d-%d", generatorIndex, value), Prefix: fmt.Sprintf("10.0.%d.0/24", generatorIndex)}
	creation := &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}
	return writeUnrecorded(ctx, r.api, r.tenant, &fathomv1.Operation{Kind: creation})
}

// readValues returns the published values by generator index.
func (r *Rendezvous) readValues(ctx context.Context) (map[int]int64, error) {
	response, err := r.api.ListSubnets(ctx, &fathomv1.ListRequest{Tenant: r.tenant})
	values := map[int]int64{}
	for _, subnet := range response.GetSubnets() {
		var generatorIndex int
		var value int64
		if _, err := fmt.Sscanf(subnet.Name, "%d-%d", &generatorIndex, &value); err != nil {
			return nil, fmt.Errorf("subnet %q of tenant %s: %w", subnet.Name, r.tenant, err)
		}
		values[generatorIndex] = value
	}
	return values, err
}
