package cli

import (
	"context"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

func newUsageCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.ListTenantUsageRequest{}
	const description = "List the tenants that cost each role the most CPU time; works without a quorum"
	list := s.newCommand("list", description, func(ctx context.Context, _ []string) error {
		return s.printResponse(
			output.Table{List: "tenants", Columns: "role tenant tenant_id cpu_cores bytes_per_second busiest_process"},
			output.Table{Title: "Unresponsive", List: "unresponsive"},
		)(s.client.ListTenantUsage(ctx, request))
	})
	addDecimalFlag(s.flags, &request.Limit, "limit", "number of tenants per role, at most 100 (default 10)")
	return newGroupCommand("usage", "Find the most expensive tenants (operators only)", list)
}
