package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/agentclient"
	"fathom.example/fathom/internal/cli/daemons"
	"fathom.example/fathom/internal/cli/output"
)

const attachmentColumns = "port_id state addresses mac device netns interface"

var countersTable = output.Table{Title: "Counters", List: "counters", Columns: "name value"}

func newAgentCommand() *cobra.Command {
	command := daemons.NewAgentCommand()
	command.AddCommand(newAgentStatusCommand(), newAgentPortCommand())
	return command
}

// newLocalCommand returns a command that calls the agent of this machine. Its argument, if use names one, is a port ID.
func (s *session) newLocalCommand(
	use, short string, run func(ctx context.Context, agent agentv1connect.AgentServiceClient, portID uint64) error,
) *cobra.Command {
	var socketPath string
	command := s.newOfflineCommand(use, short, func(ctx context.Context, arguments []string) error {
		var portID uint64
		if len(arguments) > 0 && (decimalFlag[uint64]{&portID}).Set(arguments[0]) != nil {
			return newUsageError("PORT_ID %q: expected the decimal ID that 'fathom port get' prints", arguments[0])
		}
		if err := s.checkFlags(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		return run(ctx, agentclient.New(socketPath), portID)
	})
	s.flags.StringVar(&socketPath, "socket", "", agentclient.SocketUsage)
	s.flags.DurationVar(&s.timeout, "timeout", client.DefaultTimeout, "limit on the call")
	return command
}

func newAgentStatusCommand() *cobra.Command {
	s := &session{}
	return s.newLocalCommand(
		"status",
		"Show the local agent's tables and counters",
		func(ctx context.Context, agent agentv1connect.AgentServiceClient, _ uint64) error {
			return s.printResponse(
				output.Table{Columns: "host_id underlay_address frontend synchronized underlay_fault session_error"},
				output.Table{Title: "Tenants", List: "tenants", Columns: "tenant_id slice_version applied_version"},
				output.Table{Title: "Ports", List: "ports", Columns: attachmentColumns + " tenant_id connection_count"},
				output.Table{
					Title: "Direct rules",
					List:  "direct_rules",
					Columns: "port_id local_prefix remote_prefix peer_port_id peer_address outbound " +
						"inbound confirmed bytes_per_second",
				},
				output.Table{Title: "Gateways", List: "gateways", Columns: "address in_use failed"},
				countersTable,
			)(agent.GetStatus(ctx, &agentv1.GetStatusRequest{}))
		},
	)
}

func newAgentPortCommand() *cobra.Command {
	s := &session{}
	return s.newLocalCommand(
		"port PORT_ID",
		"Show one port of the local agent with its counters",
		func(ctx context.Context, agent agentv1connect.AgentServiceClient, portID uint64) error {
			status, err := agent.GetStatus(ctx, &agentv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			index := slices.IndexFunc(status.Ports, func(port *agentv1.Port) bool { return port.PortId == portID })
			if index < 0 {
				return fmt.Errorf("PORT_ID %d is neither bound to this host nor attached on it", portID)
			}
			return s.printObject(
				output.FromMessage(status.Ports[index]),
				output.Table{Columns: attachmentColumns + " tenant_id generation connection_count"},
				countersTable,
			)
		},
	)
}
