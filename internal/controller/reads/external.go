package reads

import (
	"context"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
)

// reservationIDs has the reservation of each public address that a call has read.
type reservationIDs map[*fathomv1.PublicAddress]uint64

func (ids reservationIDs) addAddresses(state *catalog.Shard, tenantName string, addresses ...*fathomv1.PublicAddress) {
	tenant, _ := state.FindTenant(tenantName)
	for _, address := range addresses {
		if address != nil {
			record, _ := external.GetPublicAddresses(tenant.GenericTables()).Get(address.Id)
			ids[address] = record.ReservationID
		}
	}
}

// markLostAddresses sets the field lost. Only a restore or recovery separates an address from its reservation, so an
// address that has been deleted and released since it was read is not reported as lost in the first epoch.
func (r *Reader) markLostAddresses(ctx context.Context, ids reservationIDs) error {
	if len(ids) == 0 {
		return nil
	}
	err := r.shards.WaitForShard(ctx, model.SystemShard)
	r.shards.System.Read(func(state machine.SystemState) {
		reservations := external.GetReservations(state.Registry.Replica().GenericTables())
		for address, id := range ids {
			reservation, found := reservations.Get(id)
			address.Lost = state.Position.Epoch != 0 && (!found || reservation.IsReleased())
		}
	})
	return err
}

// GetPublicAddress implements NetworkService.
func (r *Reader) GetPublicAddress(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.PublicAddress, error) {
	ids := reservationIDs{}
	address, err := getResource(ctx, r.shards, request, func(state *catalog.Shard, tenant, name string) (*fathomv1.PublicAddress, error) {
		address, err := catalog.GetResource[fathomv1.PublicAddress](state, tenant, name)
		ids.addAddresses(state, tenant, address)
		return address, err
	})
	if err != nil {
		return nil, err
	}
	return address, r.markLostAddresses(ctx, ids)
}

// ListPublicAddresses implements NetworkService.
func (r *Reader) ListPublicAddresses(ctx context.Context, request *fathomv1.ListRequest) (*fathomv1.ListPublicAddressesResponse, error) {
	ids := reservationIDs{}
	page, err := listResources(ctx, r.shards, request,
		func(state *catalog.Shard, tenant string, page catalog.Page) ([]*fathomv1.PublicAddress, string, error) {
			addresses, nextToken, err := catalog.ListResources[fathomv1.PublicAddress](state, tenant, page)
			ids.addAddresses(state, tenant, addresses...)
			return addresses, nextToken, err
		})
	if err != nil {
		return nil, err
	}
	response := &fathomv1.ListPublicAddressesResponse{PublicAddresses: page.items, NextPageToken: page.nextToken, Version: page.version}
	return response, r.markLostAddresses(ctx, ids)
}

// GetNat implements NetworkService.
func (r *Reader) GetNat(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Nat, error) {
	return getResource(ctx, r.shards, request, catalog.GetResource[fathomv1.Nat])
}

// ListNats implements NetworkService.
func (r *Reader) ListNats(ctx context.Context, request *fathomv1.ListRequest) (*fathomv1.ListNatsResponse, error) {
	page, err := listResources(ctx, r.shards, request, catalog.ListResources[fathomv1.Nat])
	return &fathomv1.ListNatsResponse{Nats: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}
