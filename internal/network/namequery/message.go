// Package namequery encodes the bodies of geneve.ControlNameQuery, with which an agent resolves its guests' internal
// names at a gateway. docs/packet-format.md specifies the bytes.
package namequery

import (
	"encoding/binary"
	"hash/crc64"
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
)

// Type selects the records of an answer.
type Type uint8

// Record types.
const (
	// TypeExistence asks only whether the label exists, for DNS types other than A and AAAA.
	TypeExistence Type = iota
	// TypeIPv4 and TypeIPv6 ask for the label's addresses of one family.
	TypeIPv4
	TypeIPv6
	// TypeReverse asks for the label of an address.
	TypeReverse
)

// Kind is the kind of resource that a label names.
type Kind uint8

// Resource kinds.
const (
	// KindPort is LABEL.internal.
	KindPort Kind = iota
	// KindBalancer is LABEL.balancer.internal.
	KindBalancer
)

// Status is the outcome of a query.
type Status uint8

// Statuses. After StatusBehind and StatusUnavailable, another gateway may be able to answer.
const (
	// StatusFound says that the name exists. It may have no address of the requested family.
	StatusFound Status = iota
	// StatusNotFound says that no resource has the label, or that an address in a subnet of the tenant has no name.
	StatusNotFound
	// StatusNotInternal says that the address of a reverse query is in no subnet of the tenant.
	StatusNotInternal
	// StatusRefused says that the query's binding is not current, or that its tenant is deleted.
	StatusRefused
	// StatusBehind says that the gateway does not have the query's version.
	StatusBehind
	// StatusUnavailable says that the gateway does not have the names, as before feature version 5.
	StatusUnavailable
)

const (
	// MaxLabelLength is the limit of RFC 1035.
	MaxLabelLength = 63

	queryHeaderLength  = 5
	answerHeaderLength = 14
	// minBodyLength has room for the longest label in a query and in an answer, and for 7 IPv6 addresses.
	minBodyLength = 128
	maxBodyLength = geneve.TenantMTU
)

var checksumTable = crc64.MakeTable(crc64.ECMA)

// Question is what an agent asks.
type Question struct {
	Type Type
	// Kind and Label are valid unless Type is TypeReverse. Label is in lower case, and has 1 to MaxLabelLength bytes.
	Kind  Kind
	Label string
	// Address is valid if Type is TypeReverse.
	Address netip.Addr
}

// Query is a decoded query body, which references its input.
type Query struct {
	Type Type
	Kind Kind
	// Label is set unless Type is TypeReverse, and Address only if it is.
	Label   []byte
	Address netip.Addr

	offset, bodyLength int
}

// Decode overwrites query with body, and reports whether body is well formed. It accepts any Kind.
func (query *Query) Decode(body []byte) bool {
	if len(body) < minBodyLength || len(body) > maxBodyLength || body[4] > MaxLabelLength {
		return false
	}
	*query = Query{Type: Type(body[0]), Kind: Kind(body[1]), offset: int(binary.BigEndian.Uint16(body[2:])), bodyLength: len(body)}
	key := body[queryHeaderLength:][:body[4]]
	if query.Type == TypeReverse {
		query.Address, _ = netip.AddrFromSlice(key)
		return query.Address.IsValid()
	}
	query.Label = key
	return query.Type < TypeReverse && len(key) > 0
}

// AppendAnswer appends the body that answers query. recordData is a label or concatenated addresses, of at most 65,535
// bytes. The body is no longer than the query's, so that a replayed query amplifies nothing.
func (query *Query) AppendAnswer(buffer []byte, status Status, kind Kind, recordData []byte) []byte {
	buffer = append(buffer, byte(status), byte(kind))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(query.offset))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(recordData)))
	buffer = binary.BigEndian.AppendUint64(buffer, crc64.Checksum(recordData, checksumTable))
	page := recordData[min(query.offset, len(recordData)):]
	return append(buffer, page[:min(len(page), query.bodyLength-answerHeaderLength)]...)
}
