package cli

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
)

var tenantColumns, quotaColumns = listTenantColumns()

func listTenantColumns() (tenant, quota string) {
	tenant, quota = "name id version", "name"
	for _, kind := range kinds.All {
		tenant, quota = tenant+" "+kind.Name+"_count", quota+" quota.max_"+kind.Plural
	}
	return tenant, quota + " quota.max_writes_per_second"
}

func getQuotaFlag(kind *kinds.Kind) string { return kinds.FormatForCommandLine("max_" + kind.Plural) }

func newTenantCommand() *cobra.Command {
	lister := &session{}
	return newGroupCommand(
		"tenant",
		"Manage tenants",
		newTenantCreateCommand(),
		newTenantGetCommand(),
		newTenantUpdateCommand(),
		newTenantDeleteCommand(),
		newTenantExportCommand(),
		lister.newListCommand("List tenants", output.Table{List: "tenants", Columns: tenantColumns},
			lister.fetchTenants),
	)
}

func addQuotaFlags(flags *pflag.FlagSet, quota *fathomv1.Quota) {
	for _, kind := range kinds.All {
		addDecimalFlag(flags, kind.SelectQuotaField(quota), getQuotaFlag(kind), "quota of "+kind.Description)
	}
	addDecimalFlag(flags, &quota.MaxWritesPerSecond, "max-writes-per-second", "limit on the write rate")
}

// countQuotaFlags returns the number of quota flags set. It refuses 0, which the API reads as "unchanged".
func countQuotaFlags(flags *pflag.FlagSet) (count int, err error) {
	var names []string
	for _, kind := range kinds.All {
		names = append(names, getQuotaFlag(kind))
	}
	for _, name := range append(names, "max-writes-per-second") {
		if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "0" {
			return 0, newUsageError(`--%s "0": must be at least 1`, name)
		} else if flag.Changed {
			count++
		}
	}
	return count, nil
}

func newTenantCreateCommand() *cobra.Command {
	w := &writer{}
	create := &fathomv1.CreateTenant{}
	quota := &fathomv1.Quota{}
	command := w.newWriteCommand(
		"create NAME",
		"Create a tenant with the rule allow-internal",
		tenantColumns,
		func(name string) (*fathomv1.Operation, error) {
			count, err := countQuotaFlags(w.flags)
			w.tenant = name
			if count > 0 {
				create.Quota = quota
			}
			return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: create}}, err
		},
	)
	w.flags.StringSliceVar(
		&create.Subnets, "subnet", nil, "`prefixes` of subnets to create, named subnet-1, subnet-2 and so on",
	)
	addQuotaFlags(w.flags, quota)
	return command
}

func (s *session) printTenant(ctx context.Context, name, columns string) error {
	request := &fathomv1.GetTenantRequest{Name: name}
	return s.printResponse(output.Table{Columns: columns})(s.client.GetTenant(ctx, request))
}

func newTenantGetCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand("get NAME", "Show a tenant", func(ctx context.Context, arguments []string) error {
		return s.printTenant(ctx, arguments[0], tenantColumns)
	})
	command.ValidArgsFunction = s.completeNames("tenants", s.fetchTenants)
	return command
}

// newQuotaWriteCommand takes the tenant from its argument if use has one.
func (w *writer) newQuotaWriteCommand(use string) *cobra.Command {
	quota := &fathomv1.Quota{}
	command := w.newWriteCommand(
		use,
		"Change a tenant's quotas",
		quotaColumns,
		func(name string) (*fathomv1.Operation, error) {
			count, err := countQuotaFlags(w.flags)
			if err == nil && count == 0 {
				err = newUsageError("no flag selects a quota to update")
			}
			if name != "" {
				w.tenant = name
			}
			return &fathomv1.Operation{
				Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{Quota: quota}},
			}, err
		},
	)
	addQuotaFlags(w.flags, quota)
	return command
}

func newTenantUpdateCommand() *cobra.Command {
	w := &writer{}
	command := w.newQuotaWriteCommand("update NAME")
	command.ValidArgsFunction = w.completeNames("tenants", w.fetchTenants)
	return command
}

func newTenantDeleteCommand() *cobra.Command {
	w := &writer{}
	deletion := &fathomv1.DeleteTenant{}
	command := w.newWriteCommand(
		"delete NAME",
		"Delete a tenant and all its resources",
		tenantColumns,
		func(name string) (*fathomv1.Operation, error) {
			w.tenant = name
			return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: deletion}}, nil
		},
	)
	w.flags.BoolVar(&deletion.Force, "force", false, "delete it even if ports are bound to hosts")
	command.ValidArgsFunction = w.completeNames("tenants", w.fetchTenants)
	return command
}

func newQuotaCommand() *cobra.Command {
	s := &session{}
	w := &writer{}
	get := s.newCommand("get", "Show a tenant's quotas", func(ctx context.Context, _ []string) error {
		return s.printTenant(ctx, s.tenant, quotaColumns)
	})
	s.addRequiredTenantFlag(get)
	update := w.newQuotaWriteCommand("update")
	w.addRequiredTenantFlag(update)
	return newGroupCommand("quota", "Manage per-tenant quotas and rate limits", get, update)
}
