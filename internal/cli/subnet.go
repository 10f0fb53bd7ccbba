package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func init() { register(newSubnetCommand) }

var subnetKind = resourceKind{
	noun: "subnet", columns: "name prefix router_address used_address_count", fetchPage: (*session).fetchSubnets,
	get: func(s *session, ctx context.Context, request *fathomv1.GetRequest) (proto.Message, error) {
		return s.client.GetSubnet(ctx, request)
	},
}

func newSubnetCommand() *cobra.Command {
	var prefix, newName string
	create := subnetKind.newWriteCommand(&writer{}, "create", "Create a subnet", func(name string) (*fathomv1.Operation, error) {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: &fathomv1.Subnet{Name: name, Prefix: prefix}}}, nil
	})
	update := subnetKind.newWriteCommand(&writer{}, "update", "Change a subnet's name or prefix; one with ports can only grow", func(name string) (*fathomv1.Operation, error) {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: &fathomv1.UpdateSubnet{Name: name, Prefix: prefix, NewName: newName}}}, nil
	})
	for _, command := range []*cobra.Command{create, update} {
		command.Flags().StringVar(&prefix, "prefix", "", "IPv4 or IPv6 `prefix`")
	}
	requireFlags(create, "prefix")
	update.Flags().StringVar(&newName, "new-name", "", "new `name` of the subnet")
	update.MarkFlagsOneRequired("prefix", "new-name")
	deletion := subnetKind.newWriteCommand(&writer{}, "delete", "Delete a subnet that no port uses", func(name string) (*fathomv1.Operation, error) {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: name}}}, nil
	})
	return newGroupCommand("subnet", "Manage subnets", create, update, deletion, subnetKind.newGetCommand(), subnetKind.newListCommand(&session{}, true))
}
