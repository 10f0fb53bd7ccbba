package cli

import (
	"context"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

func newLatencyCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.ListHopLatenciesRequest{}
	const description = "List how long each hop of recent boots, revocations and offloads took; works without a quorum"
	const columns = "operation hop count p50_ms p99_ms max_ms slowest_process slowest_tenant_id slowest_version"
	list := s.newCommand("list", description, func(ctx context.Context, _ []string) error {
		return s.printResponse(
			output.Table{List: "hops", Columns: columns},
			output.Table{Title: "Unresponsive", List: "unresponsive"},
		)(s.client.ListHopLatencies(ctx, request))
	})
	addDecimalFlag(s.flags, &request.TenantId, "tenant-id", "only the samples of the tenant with this ID")
	addDecimalFlag(s.flags, &request.Version, "version", "only the change that made this version")
	return newGroupCommand("latency", "Find where changes spend their time (operators only)", list)
}
