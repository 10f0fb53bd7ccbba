package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
)

const (
	addressPoolColumns = "name prefix state free_count reserved_count released_count quarantine_seconds between_tenants " +
		"private_destinations pending_uplinks"
	uplinkColumns = "name id state acknowledged_version"
)

// newCallCommand returns the command "verb NAME", which prints the result of call.
func (s *session) newCallCommand(verb, short, columns string, call func(ctx context.Context, name string) (proto.Message, error)) *cobra.Command {
	command := s.newCommand(verb+" NAME", short, func(ctx context.Context, arguments []string) error {
		return s.printResponse(output.Table{Columns: columns})(call(ctx, arguments[0]))
	})
	if verb != "get" {
		s.addRequestIDFlag()
	}
	return command
}

func newAddressPoolCommand() *cobra.Command {
	getter, lister, deleter := &session{}, &session{}, &session{}
	return newGroupCommand("address-pool", "Manage the pools of public addresses; only operators see them",
		newAddressPoolCreateCommand(), newAddressPoolUpdateCommand(),
		getter.newCallCommand("get", "Show an address pool", addressPoolColumns, func(ctx context.Context, name string) (proto.Message, error) {
			return getter.client.GetAddressPool(ctx, &fathomv1.GetByNameRequest{Name: name})
		}),
		lister.newCommand("list", "List address pools", func(ctx context.Context, _ []string) error {
			table := output.Table{List: "address_pools", Columns: addressPoolColumns}
			return lister.printResponse(table)(lister.client.ListAddressPools(ctx, &fathomv1.ListAllRequest{}))
		}),
		deleter.newCallCommand("delete", "Delete an address pool of which no tenant has an address", "name prefix",
			func(ctx context.Context, name string) (proto.Message, error) {
				return deleter.client.DeleteAddressPool(ctx, &fathomv1.DeleteAddressPoolRequest{RequestId: deleter.requestID, Name: name})
			}),
	)
}

// addPoolFlags returns a function that gives the quarantine, which is nil if its flag is not set.
func (s *session) addPoolFlags(betweenTenants *bool, privateDestinations *[]string) func() (*uint32, error) {
	var quarantine time.Duration
	s.flags.DurationVar(&quarantine, "quarantine", 0, "time for which no other tenant gets a released address (default 24h)")
	s.flags.BoolVar(betweenTenants, "between-tenants", false,
		"let different tenants reach each other's public addresses, if both pools have this flag")
	s.flags.StringSliceVar(privateDestinations, "private-destination", nil, "private `prefixes` on the outside that the addresses may reach")
	return func() (*uint32, error) {
		if quarantine < 0 || quarantine%time.Second != 0 || quarantine/time.Second > math.MaxUint32 {
			return nil, newUsageError("--quarantine %s: expected 0 or a positive number of whole seconds", quarantine)
		}
		return getOptional(s, "quarantine", uint32(quarantine/time.Second)), nil
	}
}

func (s *session) warnOfPendingUplinks(pool *fathomv1.AddressPool) {
	if pool.GetState() == "pending" {
		s.printWarning("the pool gives out no address and carries no packets until these uplinks have acknowledged it: %v", pool.GetPendingUplinks())
	}
}

func newAddressPoolCreateCommand() *cobra.Command {
	s := &session{}
	pool := &fathomv1.AddressPool{}
	var getQuarantine func() (*uint32, error)
	command := s.newCallCommand("create", "Create an address pool", addressPoolColumns, func(ctx context.Context, name string) (_ proto.Message, err error) {
		if pool.QuarantineSeconds, err = getQuarantine(); err != nil {
			return nil, err
		}
		pool.Name = name
		created, err := s.client.CreateAddressPool(ctx, &fathomv1.CreateAddressPoolRequest{RequestId: s.requestID, Pool: pool})
		s.warnOfPendingUplinks(created)
		return created, err
	})
	s.flags.StringVar(&pool.Prefix, "prefix", "", "IPv4 or IPv6 `prefix` that the outside routes to the uplinks")
	getQuarantine = s.addPoolFlags(&pool.BetweenTenants, &pool.PrivateDestinations)
	requireFlags(command, "prefix")
	return command
}

func newAddressPoolUpdateCommand() *cobra.Command {
	fields := []kinds.FlagField{
		{Flag: "quarantine", Field: "quarantine_seconds", IsClearable: true},
		{Flag: "between-tenants", Field: "between_tenants", IsClearable: true},
		{Flag: "private-destination", Field: "private_destinations", IsClearable: true},
		{Flag: "confirm-uplinks", Field: "confirm_uplinks"},
	}
	w := &writer{}
	update := &fathomv1.UpdateAddressPoolRequest{}
	var getQuarantine func() (*uint32, error)
	command := w.newCallCommand("update", "Replace the given fields of an address pool", addressPoolColumns,
		func(ctx context.Context, name string) (_ proto.Message, err error) {
			if update.QuarantineSeconds, err = getQuarantine(); err != nil {
				return nil, err
			}
			if update.UpdateFields, err = w.listUpdateFields(fields); err != nil {
				return nil, err
			}
			update.RequestId, update.Name = cmp.Or(w.requestID, client.NewRequestID()), name
			return w.updatePool(ctx, update)
		})
	getQuarantine = w.addPoolFlags(&update.BetweenTenants, &update.PrivateDestinations)
	w.flags.BoolVar(&update.ConfirmUplinks, "confirm-uplinks", false,
		"after a restore or recovery, state that 'uplink list' has every gateway that may announce the pool, and that no tenant holds an address that it had lost")
	w.addClearFlag(command, fields)
	return command
}

// updatePool waits up to the timeout for the uplinks if update may take a peer away. The controllers recognize the repeated
// request, and only wait again.
func (s *session) updatePool(ctx context.Context, update *fathomv1.UpdateAddressPoolRequest) (*fathomv1.AddressPool, error) {
	deadline := time.Now().Add(min(s.timeout, client.MaxTimeout))
	pool, err := s.client.UpdateAddressPool(ctx, update)
	s.warnOfPendingUplinks(pool)
	mayRestrict := slices.Contains(update.UpdateFields, "private_destinations") ||
		slices.Contains(update.UpdateFields, "between_tenants") && !update.BetweenTenants
	for mayRestrict && len(pool.GetPendingUplinks()) > 0 {
		names := strings.Join(pool.GetPendingUplinks(), ", ")
		if pool = nil; time.Now().Before(deadline) {
			pool, _ = s.client.UpdateAddressPool(ctx, update) // The update is saved, whatever the outcome of this call.
		}
		if pool == nil {
			return nil, exitError{fmt.Errorf("address pool %s is saved, but these uplinks may still permit the earlier peers: %s; "+
				"repeat the command to wait again, or stop them", update.Name, names), ExitHostsPending}
		}
	}
	return pool, err
}

func newUplinkCommand() *cobra.Command {
	creator, getter, lister, deleter := &session{}, &session{}, &session{}, &session{}
	deletion := deleter.newCallCommand("delete", "State that a gateway no longer exchanges packets with the outside", "name id",
		func(ctx context.Context, name string) (proto.Message, error) {
			return deleter.client.DeleteUplink(ctx, &fathomv1.DeleteUplinkRequest{RequestId: deleter.requestID, Name: name})
		})
	deletion.Long = deletion.Short + ".\n\n" +
		"A gateway that reaches a quorum of the controllers closes its uplink. Stop any other first: released\n" +
		"addresses no longer wait for it, and it would deliver them to their former tenants."
	return newGroupCommand("uplink", "Manage the gateways that connect tenants to the outside; only operators see them",
		creator.newCallCommand("create", "Let the gateway with this name open its uplink", uplinkColumns,
			func(ctx context.Context, name string) (proto.Message, error) {
				uplink, err := creator.client.CreateUplink(ctx, &fathomv1.CreateUplinkRequest{RequestId: creator.requestID, Name: name})
				if err == nil && uplink.GetState() != "open" {
					creator.printWarning("uplink %s is %s: run the gateway of this name with --uplink-netns, and check the interface there", uplink.GetName(), uplink.GetState())
				}
				return uplink, err
			}),
		getter.newCallCommand("get", "Show an uplink", uplinkColumns, func(ctx context.Context, name string) (proto.Message, error) {
			return getter.client.GetUplink(ctx, &fathomv1.GetByNameRequest{Name: name})
		}),
		lister.newCommand("list", "List uplinks", func(ctx context.Context, _ []string) error {
			table := output.Table{List: "uplinks", Columns: uplinkColumns}
			return lister.printResponse(table)(lister.client.ListUplinks(ctx, &fathomv1.ListAllRequest{}))
		}),
		deletion,
	)
}
