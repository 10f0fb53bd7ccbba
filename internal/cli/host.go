package cli

import (
	"context"
	"maps"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
)

const hostColumns = "name id underlay_address cordoned fenced fence_unconfirmed"

func newHostCommand() *cobra.Command {
	lister := &session{}
	readdress := &fathomv1.UpdateHostRequest{}
	update := newHostUpdateCommand("update", "Change a host's underlay address", readdress)
	update.Flags().StringVar(&readdress.UnderlayAddress, "underlay-address", "", underlayAddressUsage)
	requireFlags(update, "underlay-address")
	return newGroupCommand("host", "Manage hosts; only operators change them",
		newHostEnrollCommand(), newHostGetCommand(), update, newHostDeleteCommand(),
		lister.newListCommand("List hosts", output.Table{List: "hosts", Columns: hostColumns + " state release"},
			lister.fetchHosts),
		newHostUpdateCommand("cordon", "Refuse new ports on a host", &fathomv1.UpdateHostRequest{Cordoned: new(true)}),
		newHostUpdateCommand("uncordon", "Accept new ports on a host again",
			&fathomv1.UpdateHostRequest{Cordoned: new(false)}),
		newHostFenceCommand())
}

// flattenField moves the fields of a nested object to the top level.
func flattenField(object output.Object, field string) output.Object {
	nested, _ := object[field].(output.Object)
	delete(object, field)
	maps.Copy(object, nested)
	return object
}

func newHostGetCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand("get NAME", "Show a host's applied versions, direct rules and last contact",
		func(ctx context.Context, arguments []string) error {
			response, err := s.client.GetHost(ctx, &fathomv1.GetHostRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return s.printObject(flattenField(output.FromMessage(response), "host"),
				output.Table{Columns: hostColumns + " port_count state release disk_error"},
				output.Table{Columns: "connected frontend last_contact_age_ms packet_key_set_version staleness_ms"},
				output.Table{
					Title:   "Tenants",
					List:    "tenants",
					Columns: "tenant applied_version slice_version current_version",
				},
				output.Table{Title: "Direct rules", List: "direct_rules", Columns: flowColumns},
				output.Table{Title: "Drops", List: "drop_counters", Columns: dropColumns})
		})
	command.ValidArgsFunction = s.completeNames("hosts", s.fetchHosts)
	return command
}

func (s *session) newHostWriteCommand(
	verb, short string, call func(ctx context.Context, name string) (*fathomv1.HostWriteResponse, error),
) *cobra.Command {
	command := s.newCommand(verb+" NAME", short, func(ctx context.Context, arguments []string) error {
		response, err := call(ctx, arguments[0])
		if err != nil {
			return err
		}
		return s.printObject(flattenField(output.FromMessage(response), "host"),
			output.Table{Columns: hostColumns + " version"})
	})
	s.addRequestIDFlag()
	command.ValidArgsFunction = s.completeNames("hosts", s.fetchHosts)
	return command
}

func newHostUpdateCommand(verb, short string, request *fathomv1.UpdateHostRequest) *cobra.Command {
	s := &session{}
	return s.newHostWriteCommand(verb, short,
		func(ctx context.Context, name string) (*fathomv1.HostWriteResponse, error) {
			request.RequestId = s.requestID
			request.Name = name
			return s.client.UpdateHost(ctx, request)
		})
}

func newHostFenceCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.UpdateHostRequest{Fence: true}
	command := s.newHostWriteCommand("fence", "Permanently revoke a host's certificate and exclude it from key rotation",
		func(ctx context.Context, name string) (*fathomv1.HostWriteResponse, error) {
			request.RequestId = s.requestID
			request.Name = name
			response, err := s.client.UpdateHost(ctx, request)
			if host := response.GetHost(); host.GetFenceUnconfirmed() {
				s.printWarning("%s", client.DescribeUnconfirmedFences([]string{host.GetName()}))
			}
			return response, err
		})
	command.Long = command.Short + ".\n\n" +
		"A running host removes its ports and confirms that. Until then it may still forward packets, so waits count it.\n" +
		"A dead host cannot confirm: make sure that it is shut down, and pass --stopped, also if it is already fenced."
	command.Flags().BoolVar(&request.Stopped, "stopped", false,
		"state that the host is shut down, so that waits need no confirmation from it")
	return command
}

func newHostDeleteCommand() *cobra.Command {
	s := &session{}
	return s.newHostWriteCommand("delete", "Delete a cordoned host that has no ports",
		func(ctx context.Context, name string) (*fathomv1.HostWriteResponse, error) {
			return s.client.DeleteHost(ctx, &fathomv1.DeleteHostRequest{RequestId: s.requestID, Name: name})
		})
}
