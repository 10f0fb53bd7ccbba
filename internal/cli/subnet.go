package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

var subnetKind = resourceKind{
	noun:      "subnet",
	columns:   "name prefix router_address used_address_count dns_servers search_domain",
	fetchPage: (*session).fetchSubnets,
	get: func(s *session, ctx context.Context, request *fathomv1.GetRequest) (proto.Message, error) {
		return s.client.GetSubnet(ctx, request)
	},
}

func newSubnetCommand() *cobra.Command {
	return newGroupCommand("subnet", "Manage subnets", newSubnetCreateCommand(), newSubnetUpdateCommand(),
		newSubnetDeleteCommand(), subnetKind.newGetCommand(), subnetKind.newListCommand())
}

func (s *session) addSubnetFlags(prefix *string, dnsServers *[]string, searchDomain *string) {
	s.flags.StringVar(prefix, "prefix", "", "IPv4 or IPv6 `prefix`")
	s.flags.StringSliceVar(dnsServers, "dns-server", nil,
		"`addresses` of the guests' DNS servers, in order of preference")
	s.flags.StringVar(searchDomain, "search-domain", "", "`domain` that guests append to unqualified names")
}

func newSubnetCreateCommand() *cobra.Command {
	w := &writer{}
	subnet := &fathomv1.Subnet{}
	command := subnetKind.newWriteCommand(w, "create",
		"Create a subnet", func(name string) (*fathomv1.Operation, error) {
			subnet.Name = name
			return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}}, nil
		})
	w.addSubnetFlags(&subnet.Prefix, &subnet.DnsServers, &subnet.SearchDomain)
	requireFlags(command, "prefix")
	return command
}

func newSubnetUpdateCommand() *cobra.Command {
	const summary = "Replace the given fields of a subnet; one with ports can only grow"
	fields := []flagField{
		{flag: "prefix", field: "prefix"},
		{flag: "new-name", field: "new_name"},
		{flag: "dns-server", field: "dns_servers", isClearable: true},
		{flag: "search-domain", field: "search_domain", isClearable: true},
	}
	w := &writer{}
	update := &fathomv1.UpdateSubnet{}
	command := subnetKind.newWriteCommand(w, "update", summary, func(name string) (*fathomv1.Operation, error) {
		update.Name = name
		selected, err := w.listUpdateFields(fields)
		// A cluster that is being upgraded accepts a new prefix or name only without update_fields.
		if slices.Contains(selected, "dns_servers") || slices.Contains(selected, "search_domain") {
			update.UpdateFields = selected
		}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}, err
	})
	w.addSubnetFlags(&update.Prefix, &update.DnsServers, &update.SearchDomain)
	w.flags.StringVar(&update.NewName, "new-name", "", "new `name` of the subnet")
	w.addClearFlag(command, fields)
	return command
}

func newSubnetDeleteCommand() *cobra.Command {
	const summary = "Delete a subnet that no port uses"
	return subnetKind.newWriteCommand(&writer{}, "delete", summary, func(name string) (*fathomv1.Operation, error) {
		deletion := &fathomv1.DeleteResource{Name: name}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: deletion}}, nil
	})
}
