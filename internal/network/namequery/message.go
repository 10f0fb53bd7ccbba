// Package namequery encodes the bodies of geneve.ControlNameQuery, with which an agent resolves its guests' internal
// names at a gateway. docs/packet-format.md specifies the bytes.
package namequery

import (
	"net/netip"
	"slices"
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
	// TypeSubnetOverlap asks whether a prefix lies inside a subnet or contains one, for the inner nodes of the reverse zones.
	// The answer has StatusFound if it does.
	TypeSubnetOverlap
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

// Statuses. From StatusBehind on, another gateway may be able to answer.
const (
	// StatusFound says that the name exists. It may have no address of the requested family.
	StatusFound Status = iota
	// StatusNotFound says that no resource has the label, or that an address in a subnet of the tenant has no name.
	StatusNotFound
	// StatusNotInternal says that an address or prefix is in no subnet of the tenant, and that the port which asks has a public
	// address or a NAT. It is the only answer that permits a query at the upstream. A port without either gets StatusNotFound.
	StatusNotInternal
	// StatusRefused says that the query's binding is not current, or that its tenant is deleted.
	StatusRefused
	// StatusBehind says that the gateway does not have the query's version.
	StatusBehind
	// StatusUnavailable says that the gateway does not have the names, as before feature version 5, or that its state is
	// unverified.
	StatusUnavailable
	// StatusIndexing says that the gateway is indexing the names of a large tenant, and can soon answer.
	StatusIndexing
	// StatusCount is the number of statuses.
	StatusCount
)

// String returns the status as a metric's label.
func (status Status) String() string {
	return [StatusCount]string{"found", "not_found", "not_internal", "refused", "behind", "unavailable", "indexing"}[status]
}

const (
	// MaxLabelLength is the limit of RFC 1035.
	MaxLabelLength = 63

	// MaxRecordDataLength is that of 8 IPv6 addresses.
	MaxRecordDataLength = 128

	queryHeaderLength  = 3
	answerHeaderLength = 2
	// QueryLength is the length of every query body. No answer is longer, so that a replayed query amplifies nothing.
	QueryLength = answerHeaderLength + MaxRecordDataLength
)

// Question is what an agent asks.
type Question struct {
	Type Type
	// Kind and Label are valid for a Type below TypeReverse. Label is in lower case, and has 1 to MaxLabelLength bytes.
	Kind  Kind
	Label string
	// Address is valid if Type is TypeReverse.
	Address netip.Addr
	// Prefix is valid if Type is TypeSubnetOverlap.
	Prefix netip.Prefix
}

// UpstreamQuestion asks whether a port may use the upstream. No subnet has its prefix, so the answer depends only on the port.
// A gateway of release 5 answers it too, but checks only the binding.
var UpstreamQuestion = Question{Type: TypeSubnetOverlap, Prefix: netip.MustParsePrefix("255.255.255.255/32")}

// Answer is a decoded answer body.
type Answer struct {
	Status Status
	// Kind and Label are set for TypeReverse with StatusFound.
	Kind  Kind
	Label string
	// Addresses are set for TypeIPv4 and TypeIPv6 with StatusFound.
	Addresses []netip.Addr
}

// AppendQuery appends the body of a query.
func (question Question) AppendQuery(buffer []byte) []byte {
	key := []byte(question.Label)
	switch question.Type {
	case TypeReverse:
		key = question.Address.AsSlice()
	case TypeSubnetOverlap:
		key = append(question.Prefix.Addr().AsSlice(), byte(question.Prefix.Bits()))
	default:
	}
	body := [QueryLength]byte{byte(question.Type), byte(question.Kind), byte(len(key))}
	copy(body[queryHeaderLength:], key)
	return append(buffer, body[:]...)
}

// DecodeAnswer decodes the body of an answer whose header the caller has matched with the query's.
func (question Question) DecodeAnswer(body []byte) (answer Answer, isWellFormed bool) {
	if len(body) < answerHeaderLength || Status(body[0]) >= StatusCount {
		return Answer{}, false
	}
	answer.Status = Status(body[0])
	recordData, addressLength := body[answerHeaderLength:], 16
	switch {
	case answer.Status != StatusFound || question.Type == TypeExistence || question.Type == TypeSubnetOverlap:
		return answer, true
	case question.Type == TypeReverse:
		answer.Kind, answer.Label = Kind(body[1]), string(recordData)
		return answer, len(recordData) > 0 && len(recordData) <= MaxLabelLength
	case question.Type == TypeIPv4:
		addressLength = 4
	}
	if len(recordData)%addressLength != 0 {
		return Answer{}, false
	}
	for encoded := range slices.Chunk(recordData, addressLength) {
		address, _ := netip.AddrFromSlice(encoded)
		answer.Addresses = append(answer.Addresses, address)
	}
	return answer, true
}

// Query is a decoded query body, which references its input.
type Query struct {
	Type Type
	Kind Kind
	// One of these is set, as in Question. Prefix is masked.
	Label   []byte
	Address netip.Addr
	Prefix  netip.Prefix
}

// Decode overwrites query with body, and reports whether body is well formed. It accepts any Kind.
func (query *Query) Decode(body []byte) bool {
	if len(body) != QueryLength || body[2] > MaxLabelLength {
		return false
	}
	*query = Query{Type: Type(body[0]), Kind: Kind(body[1])}
	key := body[queryHeaderLength:][:body[2]]
	if query.Type == TypeReverse {
		query.Address, _ = netip.AddrFromSlice(key)
		return query.Address.IsValid()
	}
	if query.Type == TypeSubnetOverlap {
		err := query.Prefix.UnmarshalBinary(key)
		query.Prefix = query.Prefix.Masked()
		return err == nil && query.Prefix.IsValid()
	}
	query.Label = key
	return query.Type < TypeReverse && len(key) > 0
}

// AppendAnswer appends the body that answers the query. recordData is a label or concatenated addresses, of at most
// MaxRecordDataLength bytes.
func (*Query) AppendAnswer(buffer []byte, status Status, kind Kind, recordData []byte) []byte {
	return append(append(buffer, byte(status), byte(kind)), recordData...)
}
