package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
)

func newPortCommand() *cobra.Command {
	return newGroupCommand(
		"port",
		"Manage ports, the network interfaces of VMs",
		newPortCreateCommand(),
		newResourceGetCommand(kinds.Port),
		newPortListCommand(),
		newPortUpdateCommand(),
		newPortMoveCommand(),
		newPortDeleteCommand(),
		newPortAttachCommand(),
		newPortDetachCommand(),
	)
}

func (s *session) addHostFlag(command *cobra.Command, host *string, usage string) {
	s.flags.StringVar(host, "host", "", usage)
	s.completeFlag(command, "host", "hosts", s.fetchHosts)
}

func (s *session) addPortFlags(addresses, tags *[]string, mac *string, ipForwarding *bool) {
	s.flags.StringSliceVar(addresses, "address", nil, "IP `addresses` of the port")
	s.flags.StringSliceVar(tags, "tag", nil, "`tags` for firewall rules to match")
	s.flags.StringVar(mac, "mac", "", "Ethernet `address` (default derived from the port ID)")
	s.flags.BoolVar(ipForwarding, "ip-forwarding", false, "let the port send from addresses that it does not own")
}

func (s *session) addRateLimitFlags(bitsPerSecond, packetsPerSecond *uint64) {
	addDecimalFlag(s.flags, bitsPerSecond, "max-bits-per-second",
		"limit on the bits that the port sends; 0 is none (not with a tenant token)")
	addDecimalFlag(s.flags, packetsPerSecond, "max-packets-per-second",
		"limit on the packets that the port sends; 0 is none (not with a tenant token)")
}

func (s *session) addAccessFlags(command *cobra.Command, publicAddresses *[]string, nat *string) {
	s.flags.StringSliceVar(publicAddresses, "public-address", nil, "`names` of the port's public addresses, at most one of each family")
	s.flags.StringVar(nat, "nat", "", "`name` of the NAT through which the port opens connections to the outside")
	s.completeFlag(command, "public-address", kinds.PublicAddress.Plural, s.makeResourceFetcher(kinds.PublicAddress))
	s.completeFlag(command, "nat", kinds.NAT.Plural, s.makeResourceFetcher(kinds.NAT))
}

const drainingUsage = "keep the port's connections through load balancers, but prefer other backends for new ones"

func newPortCreateCommand() *cobra.Command {
	w := &writer{waitsForPort: true}
	create := &fathomv1.CreatePort{}
	command := w.newResourceWriteCommand(kinds.Port, "create", "Create a port", func(name string) (*fathomv1.Operation, error) {
		create.Name = name
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: create}}, nil
	})
	command.Long = "Create a port. Without --address and --subnet it gets one address of each family\n" +
		"that has a subnet. --wait waits only for the gateways, the port's host, and hosts that\n" +
		"may still deliver its packets to a former receiver."
	w.addHostFlag(command, &create.Host, "`name` of the host to bind the port to (not with a tenant token)")
	w.addPortFlags(&create.Addresses, &create.Tags, &create.Mac, &create.IpForwarding)
	w.addAccessFlags(command, &create.PublicAddresses, &create.Nat)
	w.flags.BoolVar(&create.Draining, "draining", false, drainingUsage)
	w.addRateLimitFlags(&create.MaxBitsPerSecond, &create.MaxPacketsPerSecond)
	w.flags.StringSliceVar(&create.Subnets, "subnet", nil, "`names` of subnets to allocate one address from each")
	w.completeFlag(command, "subnet", "subnets", w.makeResourceFetcher(kinds.Subnet))
	return command
}

func newPortUpdateCommand() *cobra.Command {
	fields := []kinds.FlagField{
		{Flag: "new-name", Field: "new_name"},
		{Flag: "address", Field: "addresses"},
		{Flag: "mac", Field: "mac", IsClearable: true},
		{Flag: "tag", Field: "tags", IsClearable: true},
		{Flag: "ip-forwarding", Field: "ip_forwarding", IsClearable: true},
		{Flag: "public-address", Field: "public_addresses", IsClearable: true},
		{Flag: "nat", Field: "nat", IsClearable: true},
		{Flag: "draining", Field: "draining", IsClearable: true},
		{Flag: "max-bits-per-second", Field: "max_bits_per_second", IsClearable: true},
		{Flag: "max-packets-per-second", Field: "max_packets_per_second", IsClearable: true},
	}
	w := &writer{}
	update := &fathomv1.UpdatePort{}
	command := w.newResourceWriteCommand(
		kinds.Port,
		"update",
		"Replace the given fields of a port",
		func(name string) (_ *fathomv1.Operation, err error) {
			update.Name = name
			update.UpdateFields, err = w.listUpdateFields(fields)
			return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}, err
		},
	)
	w.addPortFlags(&update.Addresses, &update.Tags, &update.Mac, &update.IpForwarding)
	w.flags.StringVar(&update.NewName, "new-name", "", "new `name` of the port, which keeps its ID and attachment")
	w.addAccessFlags(command, &update.PublicAddresses, &update.Nat)
	w.flags.BoolVar(&update.Draining, "draining", false, drainingUsage)
	w.addRateLimitFlags(&update.MaxBitsPerSecond, &update.MaxPacketsPerSecond)
	w.addClearFlag(command, fields)
	return command
}

// bindingFunc returns the expected generation and bound version of a port. Each is nil if its flag is not set.
type bindingFunc func() (*uint32, *uint64)

// addBindingFlags adds the flags that make a write conditional on a port's binding.
func (s *session) addBindingFlags() bindingFunc {
	var generation uint32
	var boundVersion uint64
	addDecimalFlag(
		s.flags, &generation, "expected-generation", "refuse the write unless the port's binding has this generation",
	)
	addDecimalFlag(s.flags, &boundVersion, "expected-bound-version",
		"refuse the write unless the port has this bound_version, which does not repeat after a restore")
	return func() (*uint32, *uint64) {
		return getOptional(s, "expected-generation", generation), getOptional(s, "expected-bound-version", boundVersion)
	}
}

func newPortMoveCommand() *cobra.Command {
	w := &writer{}
	move := &fathomv1.MovePort{}
	var getBinding bindingFunc
	command := w.newResourceWriteCommand(
		kinds.Port,
		"move",
		"Bind a port to another host (not with a tenant token)",
		func(name string) (*fathomv1.Operation, error) {
			move.Name = name
			move.ExpectedGeneration, move.ExpectedBoundVersion = getBinding()
			return &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: move}}, nil
		},
	)
	getBinding = w.addBindingFlags()
	w.addHostFlag(command, &move.Host, "`name` of the new host")
	w.flags.BoolVar(&move.Unbind, "unbind", false, "leave the port without a host")
	command.MarkFlagsOneRequired("host", "unbind")
	command.MarkFlagsMutuallyExclusive("host", "unbind")
	return command
}

func newPortDeleteCommand() *cobra.Command {
	w := &writer{}
	var getBinding bindingFunc
	command := w.newResourceWriteCommand(
		kinds.Port,
		"delete",
		"Delete a port and free its addresses",
		func(name string) (*fathomv1.Operation, error) {
			deletion := &fathomv1.DeletePort{Name: name}
			deletion.ExpectedGeneration, deletion.ExpectedBoundVersion = getBinding()
			return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: deletion}}, nil
		},
	)
	getBinding = w.addBindingFlags()
	return command
}

func newPortListCommand() *cobra.Command {
	s := &session{}
	var host string
	const summary = "List a tenant's ports, or a host's ports with their attachment state"
	command := s.newListCommand(summary, getListTable(kinds.Port), s.fetchPorts)
	s.addTenantFlag(command)
	s.addHostFlag(command, &host, "`name` of the host (not with a tenant token)")
	command.MarkFlagsOneRequired("tenant", "host")
	command.MarkFlagsMutuallyExclusive("host", "page-size")
	command.MarkFlagsMutuallyExclusive("host", "page-token")
	listByTenant := command.RunE
	listByHost := s.makeRunner(func(ctx context.Context, _ []string) error { return s.printHostPorts(ctx, host) })
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if s.flags.Changed("host") {
			return listByHost(command, arguments)
		}
		return listByTenant(command, arguments)
	}
	return command
}

func (s *session) printHostPorts(ctx context.Context, host string) error {
	response, err := s.client.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: host})
	if err != nil {
		return err
	}
	ports := []any{}
	for _, item := range slices.DeleteFunc(response.Ports, func(item *fathomv1.HostPort) bool {
		return s.tenant != "" && item.Port.GetTenant() != input.Trim(s.tenant)
	}) {
		port := output.FromMessage(item.Port)
		port["attachment_state"] = item.AttachmentState
		ports = append(ports, port)
	}
	return s.printObject(
		output.Object{"ports": ports},
		output.Table{List: "ports", Columns: "tenant name id addresses generation attachment_state"},
	)
}
