package kinds

import (
	"slices"

	"github.com/spf13/pflag"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// Subnet describes subnets.
var Subnet = &Kind{
	Name:             "subnet",
	Plural:           "subnets",
	Description:      "subnets",
	Columns:          "name prefix router_address used_address_count dns_servers search_domain",
	Get:              adaptGet((*client.Client).GetSubnet),
	List:             adaptList((*client.Client).ListSubnets),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxSubnets },
	Writes: []Write{
		{"create", "Create a subnet", defineSubnetCreation},
		{"update", "Replace the given fields of a subnet; one with ports can only grow", defineSubnetUpdate},
		newDeletionWrite("Delete a subnet that no port uses", BuildSubnetDeletion),
	},
}

func addSubnetFlags(flags *pflag.FlagSet, prefix *string, dnsServers *[]string, searchDomain *string) {
	flags.StringVar(prefix, "prefix", "", "IPv4 or IPv6 `prefix`")
	flags.StringSliceVar(dnsServers, "dns-server", nil, "`addresses` of the guests' DNS servers, in order of preference")
	flags.StringVar(searchDomain, "search-domain", "", "`domain` that guests append to unqualified names")
}

func defineSubnetCreation(command Command) BuildFunc {
	subnet := &fathomv1.Subnet{}
	addSubnetFlags(command.GetCobraCommand().Flags(), &subnet.Prefix, &subnet.DnsServers, &subnet.SearchDomain)
	command.RequireFlags("prefix")
	return func(name string) (*fathomv1.Operation, error) {
		subnet.Name = name
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}}, nil
	}
}

func defineSubnetUpdate(command Command) BuildFunc {
	update, flags := &fathomv1.UpdateSubnet{}, command.GetCobraCommand().Flags()
	addSubnetFlags(flags, &update.Prefix, &update.DnsServers, &update.SearchDomain)
	flags.StringVar(&update.NewName, "new-name", "", "new `name` of the subnet")
	listUpdateFields := command.AddUpdateFields(
		FlagField{Flag: "prefix", Field: "prefix"},
		FlagField{Flag: "new-name", Field: "new_name"},
		FlagField{Flag: "dns-server", Field: "dns_servers", IsClearable: true},
		FlagField{Flag: "search-domain", Field: "search_domain", IsClearable: true},
	)
	return func(name string) (*fathomv1.Operation, error) {
		update.Name = name
		selected, err := listUpdateFields()
		// A cluster that is being upgraded accepts a new prefix or name only without update_fields.
		if slices.Contains(selected, "dns_servers") || slices.Contains(selected, "search_domain") {
			update.UpdateFields = selected
		}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}, err
	}
}

// BuildSubnetDeletion returns the operation that deletes the subnet with this name.
func BuildSubnetDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: name}}}
}
