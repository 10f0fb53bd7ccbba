package public

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/input"
)

// Limits of NATs.
const (
	DefaultNATQuota    = 16
	MaxNATQuota        = 256
	MaxAddressesPerNAT = 64
	minBlockSize       = 64
	maxBlockSize       = 32768
	// minNATPort excludes the well-known ports, which outside firewalls often filter as sources.
	minNATPort = 1024
)

// NATKind describes NATs to the catalog.
var NATKind = kinds.Kind{
	ID:               external.NATKind,
	Plural:           "nats",
	Message:          (*fathomv1.Nat)(nil),
	Describe:         func(view kinds.View, entry kinds.Entry) proto.Message { return describeNAT(view, entry) },
	Count:            func(view kinds.View) int { return external.GetNATs(getTables(view)).Len() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.NatCount },
	Quota: kinds.Quota{
		Default:     DefaultNATQuota,
		Max:         MaxNATQuota,
		SelectField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxNats },
	},
	Operations: []kinds.Operation{
		kinds.NewOperation(kinds.GrowthPolicy, createNAT),
		kinds.NewOperation(kinds.GrowthPolicy, updateNAT),
		kinds.NewOperation(kinds.NoGrowthPolicy, deleteNAT),
	},
	ListReferences: func(tenant *model.Tenant) iter.Seq[uint64] {
		var ids []uint64
		for _, nat := range external.GetNATs(tenant.GenericTables()).All() {
			ids = append(ids, nat.PublicAddressIDs...)
		}
		return slices.Values(ids)
	},
}

func getNAT(view kinds.View, id uint64) *external.NAT {
	nat, _ := external.GetNATs(getTables(view)).Get(id)
	return nat
}

// countBlocksPerAddress returns the number of blocks of one address. The last of them ends with port 65535.
func countBlocksPerAddress(nat *external.NAT) int {
	return (math.MaxUint16 + 1 - minNATPort) / nat.BlockSize
}

// findUser describes a port, NAT or load balancer that has the public IP address, which is that of addressID or in its /64.
// It returns "" if there is none.
func findUser(view kinds.View, addressID uint64, address netip.Addr) string {
	for _, candidate := range view.GetReplica().ListBalancersByAddress(address) {
		if candidate.IsPublic() {
			return "load balancer " + view.GetName(balancer.Kind, candidate.ID)
		}
	}
	return FindTranslationUser(view, addressID, address)
}

// FindTranslationUser is findUser without the load balancers.
func FindTranslationUser(view kinds.View, addressID uint64, address netip.Addr) string {
	if portID, mapping := external.FindMapping(getTables(view), address, 0); mapping != nil {
		return "port " + view.GetName(portKind, portID)
	}
	for id, nat := range external.GetNATs(getTables(view)).All() {
		if slices.Contains(nat.PublicAddressIDs, addressID) {
			return "nat " + view.GetName(external.NATKind, id)
		}
	}
	return ""
}

// replaceNATAddresses refuses to remove an address of which a port has a block.
func replaceNATAddresses(w kinds.Write, nat *external.NAT, names []string) error {
	const field = "public_addresses"
	if len(names) == 0 {
		return input.NewInvalidError(field, "[]", "a nat needs at least one public address")
	}
	ids, err := findAddressIDs(w, names, MaxAddressesPerNAT)
	if err != nil {
		return err
	}
	for _, id := range ids {
		name := w.GetName(external.PublicAddressKind, id)
		if !getAddress(w, id).Prefix.Addr().Is4() {
			return input.NewInvalidError(field, name, "is IPv6, but NAT covers only IPv4")
		}
		if !slices.Contains(nat.PublicAddressIDs, id) {
			if user := findUser(w, id, getAddress(w, id).Prefix.Addr()); user != "" {
				return input.NewError(input.AlreadyExists, field, name, "is in use by %s", user)
			}
		}
		w.CountReference(id, 1)
	}
	for _, id := range nat.PublicAddressIDs {
		if count := external.CountMappings(getTables(w), getAddress(w, id).Prefix.Addr()); count > 0 && !slices.Contains(ids, id) {
			return input.NewError(input.FailedPrecondition, field, w.GetName(external.PublicAddressKind, id),
				"cannot be removed while ports have blocks of it (%d)", count)
		}
		w.CountReference(id, -1)
	}
	nat.PublicAddressIDs = ids
	return nil
}

// findAddressIDs returns the IDs for the field public_addresses, in ascending order and without duplicates.
func findAddressIDs(w kinds.Write, names []string, maxCount int) ([]uint64, error) {
	ids, err := input.ParseList("public_addresses", names, maxCount, func(field, name string) (uint64, error) {
		return w.FindReference(external.PublicAddressKind, field, name)
	})
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func formatAddressNames(view kinds.View, ids []uint64) []string {
	names := input.FormatList(ids, func(id uint64) string { return view.GetName(external.PublicAddressKind, id) })
	slices.Sort(names)
	return names
}

func countUsedBlocks(view kinds.View, nat *external.NAT) (count int) {
	for _, id := range nat.PublicAddressIDs {
		count += external.CountMappings(getTables(view), getAddress(view, id).Prefix.Addr())
	}
	return count
}

func replaceBlockSize(view kinds.View, nat *external.NAT, value uint32) error {
	size := int(cmp.Or(value, input.DefaultNATBlockSize))
	if size < minBlockSize || size > maxBlockSize || bits.OnesCount(uint(size)) != 1 {
		return input.NewInvalidError("block_size", value, "must be a power of two from %d to %d", minBlockSize, maxBlockSize)
	}
	if count := countUsedBlocks(view, nat); count > 0 && size != nat.BlockSize {
		return input.NewError(input.FailedPrecondition, "block_size", value,
			"cannot change while ports have blocks (%d); move them to another nat", count)
	}
	nat.BlockSize = size
	return nil
}

func createNAT(w kinds.Write, operation *fathomv1.Operation_CreateNat) (*fathomv1.OperationResult, error) {
	entry, err := w.Create(external.NATKind, operation.CreateNat.GetName())
	if err != nil {
		return nil, err
	}
	nat := &external.NAT{}
	if err := replaceBlockSize(w, nat, operation.CreateNat.BlockSize); err != nil {
		return nil, err
	}
	if err := replaceNATAddresses(w, nat, operation.CreateNat.PublicAddresses); err != nil {
		return nil, err
	}
	putRecord(w, external.NATKind, entry.ID, nat)
	return makeNATResult(w, entry), nil
}

func updateNAT(w kinds.Write, operation *fathomv1.Operation_UpdateNat) (*fathomv1.OperationResult, error) {
	update := operation.UpdateNat
	entry, err := w.Find(external.NATKind, update.GetName())
	if err != nil {
		return nil, err
	}
	nat := *getNAT(w, entry.ID)
	err = kinds.ReplaceFields(nil, []kinds.Field{
		kinds.NewField("block_size", update.BlockSize != 0, func() error { return replaceBlockSize(w, &nat, update.BlockSize) }),
		kinds.NewField("public_addresses", len(update.PublicAddresses) > 0, func() error {
			return replaceNATAddresses(w, &nat, update.PublicAddresses)
		}),
	})
	if err != nil {
		return nil, err
	}
	putRecord(w, external.NATKind, entry.ID, &nat)
	return makeNATResult(w, entry), nil
}

func deleteNAT(w kinds.Write, operation *fathomv1.Operation_DeleteNat) (*fathomv1.OperationResult, error) {
	entry, err := w.Find(external.NATKind, operation.DeleteNat.GetName())
	if err != nil {
		return nil, err
	}
	if err := w.Delete(external.NATKind, entry); err != nil {
		return nil, err
	}
	result := makeNATResult(w, entry)
	for _, id := range getNAT(w, entry.ID).PublicAddressIDs {
		w.CountReference(id, -1)
	}
	deleteRecord(w, external.NATKind, entry.ID)
	return result, nil
}

func makeNATResult(view kinds.View, entry kinds.Entry) *fathomv1.OperationResult {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Nat{Nat: describeNAT(view, entry)}}
}

func describeNAT(view kinds.View, entry kinds.Entry) *fathomv1.Nat {
	nat := getNAT(view, entry.ID)
	return &fathomv1.Nat{
		Id: entry.ID, Name: entry.Name, PublicAddresses: formatAddressNames(view, nat.PublicAddressIDs), BlockSize: uint32(nat.BlockSize),
		BlockCount: uint32(countBlocksPerAddress(nat) * len(nat.PublicAddressIDs)), UsedBlockCount: uint32(countUsedBlocks(view, nat)),
	}
}

// allocateBlock takes the blocks in turn, so a new port rarely gets port numbers that servers still have in TIME_WAIT.
func allocateBlock(w kinds.Write, natID uint64) (external.Mapping, error) {
	nat := *getNAT(w, natID)
	perAddressCount := countBlocksPerAddress(&nat)
	blockCount := perAddressCount * len(nat.PublicAddressIDs)
	lowestPort := math.MaxUint16 + 1 - perAddressCount*nat.BlockSize
	// The search ends with the start of its first address. In a state of release 5 it may find nothing, because the
	// count can include the blocks of another NAT with a lost duplicate of an address.
	visitCount := len(nat.PublicAddressIDs) + 1
	if countUsedBlocks(w, &nat) == blockCount {
		visitCount = 0
	}
	for index := nat.NextBlockIndex % blockCount; visitCount > 0; visitCount-- {
		addressIndex := index / perAddressCount
		addressID := nat.PublicAddressIDs[addressIndex]
		address := getAddress(w, addressID)
		firstPort, isFree := external.FindFreeBlock(getTables(w), address.Prefix.Addr(), lowestPort+index%perAddressCount*nat.BlockSize, nat.BlockSize)
		index = (addressIndex + 1) * perAddressCount % blockCount
		if isFree {
			nat.NextBlockIndex = addressIndex*perAddressCount + (firstPort-lowestPort)/nat.BlockSize + 1
			putRecord(w, external.NATKind, natID, &nat)
			return external.Mapping{
				PublicAddressID: addressID, ReservationID: address.ReservationID, Public: address.Prefix.Addr(),
				NATID: natID, FirstPort: uint16(firstPort), PortCount: uint16(nat.BlockSize),
			}, nil
		}
	}
	return external.Mapping{}, input.NewError(input.QuotaExceeded, "nat", w.GetName(external.NATKind, natID),
		"all its %d blocks are in use; add a public address to it", blockCount)
}
