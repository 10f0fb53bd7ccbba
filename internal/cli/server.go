package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

const listedServerColumns = "role name address state"

func newServerCommand() *cobra.Command {
	return newGroupCommand("server", "Manage the list of frontends and gateways that waits count (operators only)",
		newServerListCommand(), newServerRemoveCommand())
}

func newServerListCommand() *cobra.Command {
	s := &session{}
	return s.newCommand("list", "List the frontends and gateways; works without a quorum", func(ctx context.Context, _ []string) error {
		status, err := s.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		object := output.Object{"servers": output.FromMessage(status)["listed_servers"]}
		return s.printObject(object, output.Table{List: "servers", Columns: listedServerColumns})
	})
}

func newServerRemoveCommand() *cobra.Command {
	s := &session{}
	const description = "Stop waiting for a frontend or gateway that is down; it is listed again if it returns"
	command := s.newCommand("remove ROLE NAME", description, func(ctx context.Context, arguments []string) error {
		request := &fathomv1.RemoveServerRequest{RequestId: s.requestID, Role: arguments[0], Name: arguments[1]}
		if _, err := s.client.RemoveServer(ctx, request); err != nil {
			return err
		}
		normalize := func(value string) string { return strings.ToLower(strings.TrimSpace(value)) }
		return s.printObject(output.Object{"role": normalize(request.Role), "name": normalize(request.Name)}, output.Table{Columns: "role name"})
	})
	s.addRequestIDFlag()
	return command
}
