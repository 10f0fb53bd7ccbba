package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// Rendezvous synchronizes the generators of one run through a tenant of the cluster under test, so that they
// need no connection to each other. The first generator opens, starts and closes it; the others poll it.
type Rendezvous struct {
	api    *client.Client
	tenant string
}

// NewRendezvous must be called before the plan is divided. Generators with different plans do not meet.
func NewRendezvous(api *client.Client, p *plan.Plan, seed uint64, generatorCount int) *Rendezvous {
	return &Rendezvous{api, fmt.Sprintf("generators.%d.%d.%d.%d", seed, generatorCount, len(p.Changes), len(p.Flows))}
}

// Open lets the other generators load their tenants.
func (r *Rendezvous) Open(ctx context.Context) error {
	creation := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}
	return writeUnrecorded(ctx, r.api, r.tenant, &fathomv1.Operation{Kind: creation})
}

// PublishStartTime stores startTime as the name of a subnet.
func (r *Rendezvous) PublishStartTime(ctx context.Context, startTime int64) error {
	subnet := &fathomv1.Subnet{Name: strconv.FormatInt(startTime, 10), Prefix: "10.0.0.0/24"}
	creation := &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}
	return writeUnrecorded(ctx, r.api, r.tenant, &fathomv1.Operation{Kind: creation})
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
	response, err := r.api.ListSubnets(ctx, &fathomv1.ListRequest{Tenant: r.tenant})
	if len(response.GetSubnets()) == 0 {
		return 0, cmp.Or(err, errors.New("it has published no start time"))
	}
	return strconv.ParseInt(response.Subnets[0].Name, 10, 64)
}
