package access

import (
	"context"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// ReadTenant calls read with the state of the tenant with this name, if the caller may see it.
func ReadTenant(
	ctx context.Context, set *shards.Set, prepare shards.Consistency, name string, read func(machine.TenantState, *model.Tenant) error,
) error {
	name, err := input.NormalizeName("tenant", name)
	if err != nil {
		return err
	}
	caller := GetCaller(ctx)
	if !caller.IsOperator() && caller.FindTenantID(name) == 0 {
		return machine.NewTenantDeniedError(name)
	}
	tenants := set.GetTenantShard(name)
	if err := prepare(ctx, tenants.Index); err != nil {
		return err
	}
	return set.ReadContained(tenants.Index, name, func(state machine.TenantState) error {
		tenant, err := state.Catalog.FindTenant(name)
		switch {
		case !caller.IsOperator() && (err != nil || !caller.ReachesTenant(tenant.ID())):
			err = apierror.New(connect.CodePermissionDenied, "tenant %q: the token belongs to another or a deleted tenant; %s",
				name, input.DeletedTenantReason)
		case err == nil:
			containment.InjectPanic(containment.SiteRead, tenant.ID())
			err = read(state, tenant)
		}
		return err
	})
}

// ReadTenantByID calls read with the current state of the tenant's shard, if the caller may see the tenant.
// The tenant need not exist.
func ReadTenantByID(ctx context.Context, set *shards.Set, tenantID uint64, read func(machine.TenantState) error) error {
	if !GetCaller(ctx).ReachesTenant(tenantID) {
		return machine.NewTenantDeniedError(apicall.FormatName("", tenantID))
	}
	shardIndex := model.ShardOfID(tenantID)
	if shardIndex == model.SystemShard || shardIndex >= len(set.Tenants) {
		return NewTenantIDError(tenantID)
	}
	err := set.WaitForShard(ctx, shardIndex)
	if err == nil {
		err = set.ReadContained(shardIndex, "", read)
	}
	return err
}

// NewTenantIDError returns the error for a tenant_id that no tenant has.
func NewTenantIDError(tenantID uint64) error {
	return apierror.New(connect.CodeNotFound, "tenant_id %d: no such tenant", tenantID)
}
