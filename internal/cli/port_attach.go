package cli

import (
	"context"

	"github.com/spf13/cobra"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	"fathom.example/fathom/internal/cli/output"
)

func newPortAttachCommand() *cobra.Command {
	s := &session{}
	request := &agentv1.AttachPortRequest{}
	command := s.newLocalCommand(
		"attach PORT_ID",
		"Connect a TAP device or a network namespace to a port, through the local agent",
		func(ctx context.Context, agent agentv1connect.AgentServiceClient, portID uint64) error {
			request.PortId = portID
			return s.printResponse(output.Table{Columns: attachmentColumns})(agent.AttachPort(ctx, request))
		},
	)
	s.flags.StringVar(
		&request.Tap, "tap", "", "`name` of the TAP device for a hypervisor to open; it is created if it is absent",
	)
	s.flags.StringVar(&request.Netns, "netns", "", "`name` or absolute path of a network namespace")
	s.flags.StringVar(&request.Interface, "interface", "", "`name` of the new interface in the namespace (default eth0)")
	s.flags.BoolVar(
		&request.NoConfigure, "no-configure", false, "leave the namespace's addresses and routes to a DHCP client",
	)
	command.MarkFlagsOneRequired("tap", "netns")
	for _, name := range []string{"netns", "interface", "no-configure"} {
		command.MarkFlagsMutuallyExclusive("tap", name)
	}
	return command
}

func newPortDetachCommand() *cobra.Command {
	s := &session{}
	return s.newLocalCommand("detach PORT_ID", "Disconnect a port from its device, through the local agent",
		func(ctx context.Context, agent agentv1connect.AgentServiceClient, portID uint64) error {
			request := &agentv1.DetachPortRequest{PortId: portID}
			return s.printResponse(output.Table{Columns: "port_id state"})(agent.DetachPort(ctx, request))
		})
}
