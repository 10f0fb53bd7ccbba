// Package public validates and applies the operations on a tenant's public addresses and NATs, and on the fields of ports
// that refer to them.
package public

import (
	"iter"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// The default quota of public addresses, and the highest that an operator can set.
const (
	DefaultAddressQuota = 16
	MaxAddressQuota     = 10_000
)

// AddressKind describes public addresses to the catalog.
var AddressKind = kinds.Kind{
	ID:               external.PublicAddressKind,
	Plural:           "public_addresses",
	Message:          (*fathomv1.PublicAddress)(nil),
	Describe:         func(view kinds.View, entry kinds.Entry) proto.Message { return describeAddress(view, entry) },
	Count:            func(view kinds.View) int { return external.GetPublicAddresses(getTables(view)).Len() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.PublicAddressCount },
	Quota: kinds.Quota{
		Default:     DefaultAddressQuota,
		Max:         MaxAddressQuota,
		SelectField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxPublicAddresses },
	},
	Operations: []kinds.Operation{
		kinds.NewOperation(kinds.GrowthPolicy, createAddress),
		kinds.NewOperation(kinds.NoGrowthPolicy, deleteAddress),
	},
	ListReferences: listPortReferences,
}

func getTables(view kinds.View) *resource.Tables { return view.GetReplica().GenericTables() }

func getAddress(view kinds.View, id uint64) *external.PublicAddress {
	address, _ := external.GetPublicAddresses(getTables(view)).Get(id)
	return address
}

func putRecord(w kinds.Write, kind resource.KindID, id uint64, record resource.Record) {
	w.Mutate(resource.WrapMutation(resource.NewPut(kind, id, record)))
}

func deleteRecord(w kinds.Write, kind resource.KindID, id uint64) {
	w.Mutate(resource.WrapMutation(resource.NewDeletion(kind, id)))
}

// listPortReferences yields the public addresses and NATs that the tenant's ports have.
func listPortReferences(tenant *model.Tenant) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, access := range external.GetAccesses(tenant.GenericTables()).All() {
			for index := range access.Mappings {
				if !yield(getReferenceID(&access.Mappings[index])) {
					return
				}
			}
		}
	}
}

func createAddress(w kinds.Write, operation *fathomv1.Operation_CreatePublicAddress) (*fathomv1.OperationResult, error) {
	creation := operation.CreatePublicAddress
	entry, err := w.Create(external.PublicAddressKind, creation.GetName())
	if err != nil {
		return nil, err
	}
	if creation.Address != "" {
		return nil, input.NewInvalidError("address", creation.Address, "is output only; the pool selects the address")
	}
	reserved := w.TakeReservedAddress()
	prefix, err := netipcodec.DecodePrefix(reserved.GetPrefix())
	if err != nil || reserved.GetTenantId() != 0 && reserved.GetTenantId() != w.GetReplica().ID() {
		return nil, input.NewError(input.Conflict, "name", entry.Name, "the tenant was replaced during the write; send a new request")
	}
	// Mappings and blocks are indexed by IP address, so a tenant must not have one twice. A pool gives out only a lost one again.
	for id, other := range external.GetPublicAddresses(getTables(w)).All() {
		if other.Prefix == prefix && w.GetFeatureVersion() >= feature.Version6 {
			return nil, input.NewError(input.FailedPrecondition, "name", entry.Name,
				"would get %s, which the tenant has as the lost public address %s; delete that first", prefix, w.GetName(external.PublicAddressKind, id))
		}
	}
	putRecord(w, external.PublicAddressKind, entry.ID, &external.PublicAddress{
		ReservationID: reserved.GetReservationId(), Prefix: prefix, PoolName: reserved.GetPool(),
	})
	return makeAddressResult(w, entry), nil
}

// deleteAddress changes only the tenant. Controllers release every reservation that no tenant holds.
func deleteAddress(w kinds.Write, operation *fathomv1.Operation_DeletePublicAddress) (*fathomv1.OperationResult, error) {
	entry, err := w.Find(external.PublicAddressKind, operation.DeletePublicAddress.GetName())
	if err != nil {
		return nil, err
	}
	if err := w.Delete(external.PublicAddressKind, entry); err != nil {
		return nil, err
	}
	result := makeAddressResult(w, entry)
	deleteRecord(w, external.PublicAddressKind, entry.ID)
	return result, nil
}

func makeAddressResult(view kinds.View, entry kinds.Entry) *fathomv1.OperationResult {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_PublicAddress{PublicAddress: describeAddress(view, entry)}}
}

func describeAddress(view kinds.View, entry kinds.Entry) *fathomv1.PublicAddress {
	address := getAddress(view, entry.ID)
	description := &fathomv1.PublicAddress{Id: entry.ID, Name: entry.Name, Pool: address.PoolName, Address: address.Prefix.String()}
	if address.Prefix.IsSingleIP() {
		description.Address = address.Prefix.Addr().String()
	}
	return description
}
