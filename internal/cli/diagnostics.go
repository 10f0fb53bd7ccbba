package cli

import (
	"context"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

const (
	flowColumns = "tenant port host local_prefix peer_port peer_host remote_prefix bytes_per_second age_ms path"
	dropColumns = "tenant reason rule location host packet_count"
)

func newStatusCommand() *cobra.Command {
	s := &session{}
	return s.newCommand("status", "Show shards, leaders and lagging components; works without a quorum",
		func(ctx context.Context, _ []string) error {
			return s.printResponse(
				output.Table{Columns: "cluster_id epoch controller host_count connected_host_count " +
					"feature_version certificate_expire_time staleness_ms"},
				output.Table{Title: "Problems", List: "problems"},
				output.Table{
					Title:   "Controllers",
					List:    "controllers",
					Columns: "name zone api_address reachable learner leaving impaired replica_count leader_count release",
				},
				output.Table{
					Title: "Shards",
					List:  "shards",
					Columns: "index leader term commit_index applied_index serving tenant_count port_count staleness_ms " +
						"replicas move_step move_source move_target wait_reason",
				},
				output.Table{
					Title:   "Frontends",
					List:    "frontends",
					Columns: "name address state lag_entry_count session_count release",
				},
				output.Table{
					Title:   "Gateways",
					List:    "gateways",
					Columns: "name address state lag_entry_count load release",
				},
				output.Table{Title: "Server list", List: "listed_servers", Columns: listedServerColumns},
				output.Table{Title: "Agents", List: "host_releases", Columns: "release host_count"},
				output.Table{Title: "Witnesses", List: "witnesses"},
			)(s.client.GetStatus(ctx, &fathomv1.GetStatusRequest{}))
		})
}

func newTraceCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.TraceRequest{}
	command := s.newCommand("trace", "Show the rules, route, path and verdict for a packet; works without a quorum",
		func(ctx context.Context, _ []string) error {
			request.Tenant = s.tenant
			return s.printResponse(
				output.Table{Columns: "verdict reason path protocol port route route_prefix load_balancer version staleness_ms"},
				output.Table{
					Title:   "Source (egress)",
					Columns: "source.port source.address source.host source.applied_version source.rule source.action source.public_address",
				},
				output.Table{
					Title: "Destination (ingress)",
					Columns: "destination.port destination.address destination.host " +
						"destination.applied_version destination.rule destination.action destination.public_address",
				},
			)(s.client.Trace(ctx, request))
		})
	s.addPacketFlags(command, &request.From, &request.To, &request.Port)
	s.flags.StringVar(&request.Protocol, "protocol", "",
		"tcp, udp, icmp, icmpv6 or a protocol number (default ICMP of the address family)")
	s.flags.StringVar(&request.SourceAddress, "source-address", "", "source `address` (default the sending port's)")
	command.Flag("from").Usage += ", or external with --source-address"
	return command
}

// addPacketFlags adds the flags that describe a packet's ends.
func (s *session) addPacketFlags(command *cobra.Command, from, to *string, port *uint32) {
	s.addRequiredTenantFlag(command)
	s.flags.StringVar(from, "from", "", "`name` of the sending port")
	s.flags.StringVar(to, "to", "", "destination `address` or port name")
	addDecimalFlag(s.flags, port, "port", "TCP or UDP destination port")
	requireFlags(command, "from", "to")
	s.completeFlag(command, "from", "ports", s.fetchPorts)
	s.completeFlag(command, "to", "ports", s.fetchPorts)
}

func newFlowCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.ListFlowsRequest{}
	list := s.newCommand("list", "List offloaded flows, heaviest first; works without a quorum",
		func(ctx context.Context, _ []string) error {
			request.Tenant = s.tenant
			return s.printResponse(output.Table{List: "flows", Columns: flowColumns},
				output.Table{Columns: "total_count staleness_ms incomplete unresponsive"})(
				s.client.ListFlows(ctx, request))
		})
	s.addTenantFlag(list)
	s.addHostFlag(list, &request.Host, "list only flows of the host with this `name`")
	s.flags.StringVar(&request.Port, "port", "", "list only flows of the port with this `name`; needs --tenant")
	addDecimalFlag(s.flags, &request.Limit, "limit", "highest number of flows to list (default 500)")
	return newGroupCommand("flow", "Inspect offloaded flows", list)
}

func newDropCommand() *cobra.Command {
	s := &session{}
	list := s.newCommand("list", "List drop counters by tenant and reason; works without a quorum",
		func(ctx context.Context, _ []string) error {
			return s.printResponse(output.Table{List: "counters", Columns: dropColumns},
				output.Table{Columns: "staleness_ms incomplete unresponsive"})(
				s.client.ListDropCounters(ctx, &fathomv1.ListDropCountersRequest{Tenant: s.tenant}))
		})
	s.addTenantFlag(list)
	return newGroupCommand("drop", "Inspect dropped packets", list)
}
