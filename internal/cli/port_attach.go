package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	"fathom.example/fathom/internal/cli/output"
)

// attachmentTable includes what the guest's resolv.conf needs, because the agent does not write that.
var attachmentTable = output.Table{
	Columns: attachmentColumns + " dns_servers search_domains",
	Computed: map[string]func(output.Object) any{
		"dns_servers":    func(port output.Object) any { return joinAddressSettings(port, "dns_servers") },
		"search_domains": func(port output.Object) any { return joinAddressSettings(port, "search_domains") },
	},
}

// joinAddressSettings returns the distinct elements of the list field in the port's address configurations.
func joinAddressSettings(port output.Object, field string) (values []any) {
	for _, configuration := range port["address_configurations"].([]any) {
		for _, value := range configuration.(output.Object)[field].([]any) {
			if !slices.Contains(values, value) {
				values = append(values, value)
			}
		}
	}
	return values
}

func newPortAttachCommand() *cobra.Command {
	s := &session{}
	request := &agentv1.AttachPortRequest{}
	command := s.newLocalCommand(
		"attach PORT_ID",
		"Connect a TAP device or a network namespace to a port, through the local agent",
		func(ctx context.Context, agent agentv1connect.AgentServiceClient, portID uint64) error {
			request.PortId = portID
			return s.printResponse(attachmentTable)(agent.AttachPort(ctx, request))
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
