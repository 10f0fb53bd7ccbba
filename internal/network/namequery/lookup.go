package namequery

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// Answer is the result of a Lookup.
type Answer struct {
	Status Status
	// Kind and Label are set for TypeReverse with StatusFound.
	Kind  Kind
	Label string
	// Addresses are set for TypeIPv4 and TypeIPv6 with StatusFound.
	Addresses []netip.Addr
}

// Progress is the effect of one answer body on a Lookup.
type Progress uint8

// Progress values.
const (
	// ProgressIgnored is returned for a malformed body, or for the duplicate of an earlier page.
	ProgressIgnored Progress = iota
	// ProgressPartial says that the caller must send the next query.
	ProgressPartial
	// ProgressComplete says that the Answer is valid.
	ProgressComplete
)

// Lookup is an agent's side of one Question. It assembles record data that needs several datagrams. Its pages may come
// from different gateways and versions, because they are combined only if all have the checksum of the same data.
type Lookup struct {
	Question Question

	// recordData is the received prefix of the data that has totalLength and checksum.
	recordData  []byte
	totalLength int
	checksum    uint64
}

// AppendQuery appends the body of the next query, or of the retransmission of the last one.
func (lookup *Lookup) AppendQuery(buffer []byte) []byte {
	start := len(buffer)
	key := []byte(lookup.Question.Label)
	if lookup.Question.Type == TypeReverse {
		key = lookup.Question.Address.AsSlice()
	}
	buffer = append(buffer, byte(lookup.Question.Type), byte(lookup.Question.Kind))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(lookup.recordData)))
	buffer = append(append(buffer, byte(len(key))), key...)
	bodyLength := min(max(answerHeaderLength+lookup.totalLength-len(lookup.recordData), minBodyLength), maxBodyLength)
	return append(buffer, make([]byte, max(start+bodyLength-len(buffer), 0))...)
}

// HandleAnswer processes the body of an answer whose header the caller has matched with the query's. After StatusBehind
// or StatusUnavailable, the caller may continue the Lookup with another gateway.
func (lookup *Lookup) HandleAnswer(body []byte) (Answer, Progress) {
	if len(body) < answerHeaderLength || Status(body[0]) > StatusUnavailable {
		return Answer{}, ProgressIgnored
	}
	status, kind := Status(body[0]), Kind(body[1])
	if status != StatusFound {
		return Answer{Status: status}, ProgressComplete
	}
	offset, totalLength := int(binary.BigEndian.Uint16(body[2:])), int(binary.BigEndian.Uint16(body[4:]))
	checksum, page := binary.BigEndian.Uint64(body[6:]), body[answerHeaderLength:]
	if offset != len(lookup.recordData) {
		return Answer{}, ProgressIgnored
	}
	if offset > 0 && (checksum != lookup.checksum || totalLength != lookup.totalLength) {
		lookup.recordData, lookup.totalLength = lookup.recordData[:0], totalLength
		return Answer{}, ProgressPartial
	}
	if offset+len(page) > totalLength || totalLength%lookup.Question.Type.getElementLength() != 0 {
		return Answer{}, ProgressIgnored
	}
	lookup.recordData, lookup.totalLength, lookup.checksum = append(lookup.recordData, page...), totalLength, checksum
	if len(lookup.recordData) < totalLength {
		return Answer{}, ProgressPartial
	}
	return lookup.decodeRecordData(kind), ProgressComplete
}

func (lookup *Lookup) decodeRecordData(kind Kind) Answer {
	answer := Answer{Status: StatusFound}
	switch recordType := lookup.Question.Type; recordType {
	case TypeReverse:
		answer.Kind, answer.Label = kind, string(lookup.recordData)
	case TypeIPv4, TypeIPv6:
		for encoded := range slices.Chunk(lookup.recordData, recordType.getElementLength()) {
			address, _ := netip.AddrFromSlice(encoded)
			answer.Addresses = append(answer.Addresses, address)
		}
	case TypeExistence:
	}
	return answer
}

// getElementLength returns the number of which the length of the record data is a multiple.
func (recordType Type) getElementLength() int {
	switch recordType {
	case TypeIPv4:
		return 4
	case TypeIPv6:
		return 16
	default:
		return 1
	}
}
