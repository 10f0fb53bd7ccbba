package external

import (
	"net/netip"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// The kinds of a tenant. Packets depend only on AccessKind, whose records copy what they need from the other two.
var (
	PublicAddressKind = registerKind(19, "public_address", func() resource.Table { return resource.NewRecords(decodePublicAddress) })
	NATKind           = registerKind(20, "nat", func() resource.Table { return resource.NewRecords(decodeNAT) })
	AccessKind        = registerKind(21, "port_access", newAccessTable)
)

// PublicAddress is a statev1.PublicAddress.
type PublicAddress struct {
	withoutEffect
	ReservationID uint64
	Prefix        netip.Prefix
	PoolName      string
}

// GetPublicAddresses returns the public addresses in the tables of a tenant.
func GetPublicAddresses(tables *resource.Tables) *resource.Records[*PublicAddress] {
	return resource.GetTable[*resource.Records[*PublicAddress]](tables, PublicAddressKind)
}

func decodePublicAddress(message *statev1.PublicAddress) (*PublicAddress, error) {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	return &PublicAddress{ReservationID: message.ReservationId, Prefix: prefix, PoolName: message.Pool}, err
}

// Encode implements resource.Record.
func (a *PublicAddress) Encode() resource.Body {
	return &statev1.PublicAddress{ReservationId: a.ReservationID, Prefix: netipcodec.Encode(a.Prefix), Pool: a.PoolName}
}

// EstimateBytes implements resource.Record.
func (a *PublicAddress) EstimateBytes() int { return int(unsafe.Sizeof(*a)) + len(a.PoolName) }

// NAT is a statev1.Nat.
type NAT struct {
	withoutEffect
	PublicAddressIDs []uint64
	BlockSize        int
	NextBlockIndex   int
}

// GetNATs returns the NATs in the tables of a tenant.
func GetNATs(tables *resource.Tables) *resource.Records[*NAT] {
	return resource.GetTable[*resource.Records[*NAT]](tables, NATKind)
}

func decodeNAT(message *statev1.Nat) (*NAT, error) {
	return &NAT{
		PublicAddressIDs: message.PublicAddressIds, BlockSize: int(message.BlockSize), NextBlockIndex: int(message.NextBlockIndex),
	}, nil
}

// Encode implements resource.Record.
func (n *NAT) Encode() resource.Body {
	return &statev1.Nat{PublicAddressIds: n.PublicAddressIDs, BlockSize: uint32(n.BlockSize), NextBlockIndex: uint32(n.NextBlockIndex)}
}

// EstimateBytes implements resource.Record.
func (n *NAT) EstimateBytes() int { return int(unsafe.Sizeof(*n)) + 8*len(n.PublicAddressIDs) }
