package load

import (
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/model/input"
)

// State is what a driver has learned from the answers to its writes. Its lists are indexed like those of the plan.
type State struct {
	TenantIDs, PortIDs                           []uint64
	PortOccupants, RuleOccupants, RouteOccupants []int32
}

// GetState must not be called while a write is in progress.
func (d *Driver) GetState() *State {
	state := &State{
		TenantIDs: make([]uint64, len(d.tenantIDs)), PortIDs: make([]uint64, len(d.portIDs)),
		PortOccupants: d.ports.occupants, RuleOccupants: d.rules.occupants, RouteOccupants: d.routes.occupants,
	}
	for index := range d.tenantIDs {
		state.TenantIDs[index] = d.tenantIDs[index].Load()
	}
	for index := range d.portIDs {
		state.PortIDs[index] = d.portIDs[index].Load()
	}
	return state
}

// RestoreState takes the state of the run that the plan continues.
func (d *Driver) RestoreState(state *State) {
	for index, id := range state.TenantIDs {
		d.tenantIDs[index].Store(id)
	}
	// A run that only loads has planned resources that it never created.
	for index := range min(len(state.PortIDs), len(d.portIDs)) {
		d.portIDs[index].Store(state.PortIDs[index])
	}
	copy(d.ports.occupants, state.PortOccupants)
	copy(d.rules.occupants, state.RuleOccupants)
	copy(d.routes.occupants, state.RouteOccupants)
	d.plan.ReleaseInitialRules()
}

// DeleteLeftoverPorts deletes the ports that the bursts of the previous run booted in the driver's tenants.
func (d *Driver) DeleteLeftoverPorts(ctx context.Context) error {
	deletions := map[int32][]*fathomv1.Operation{}
	for _, ports := range d.plan.LeftoverPorts {
		change := plan.Change{Kind: plan.DeletePort, Resources: ports}
		tenant := d.plan.Ports[ports.First].Tenant
		deletions[tenant] = append(deletions[tenant], d.buildOperations(&change)...)
		d.noteSaved(&change, nil) // A failure ends the run.
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxWritesPerTenant)
	for tenant, operations := range deletions {
		for number, batch := range slices.Collect(slices.Chunk(operations, input.MaxOperationsPerWrite)) {
			group.Go(func() error {
				_, err := d.writeUnmeasured(ctx, tenant, "leftover-"+strconv.Itoa(number), batch)
				return err
			})
		}
	}
	return group.Wait()
}

// CountEarlierPorts returns the number of ports that the earlier runs left in the driver's tenants. It must precede RunChanges.
func (d *Driver) CountEarlierPorts() (portCount int) {
	// Only the last port of each slot names its current occupant.
	hasSuccessor := make([]bool, d.plan.EarlierPortCount)
	for port := d.plan.EarlierPortCount - 1; port >= 0; port-- {
		if predecessor := d.plan.Ports[port].Predecessor; predecessor != plan.None {
			hasSuccessor[predecessor] = true
		}
		if !hasSuccessor[port] && d.ports.occupants[port] != plan.None {
			portCount++
		}
	}
	return portCount
}
