// Package dnscodec parses the DNS queries of guests, decides who may answer each, and builds the responses. It does no
// I/O, and trusts nothing in a message.
package dnscodec

import (
	"encoding/binary"

	"github.com/miekg/dns"
)

const (
	// MaxDatagramLength is the longest message that the resolver sends over UDP. It fits the minimum MTU of IPv6.
	MaxDatagramLength = 1232
	// MaxQueryLength is the longest query that the resolver parses.
	MaxQueryLength = 4096

	headerLength = 12
)

// Transport is the protocol over which a query arrived.
type Transport uint8

// Transports.
const (
	TransportUDP Transport = iota
	TransportTCP
)

// Query is a valid query. It does not reference the message.
type Query struct {
	Target
	header dns.MsgHdr
	// question has the name in the client's case. Its name is empty if the message had no valid question.
	question          dns.Question
	hasEDNS           bool
	acceptsDNSSEC     bool
	maxResponseLength int
	// Alias is nil unless the upstream has answered with an alias for a name that may be the tenant's. Target then is that name's.
	Alias *Alias
}

// Parse overwrites query with message. Unless it returns isValid, response is the error for the client, or nil if the
// message must not be answered.
func (query *Query) Parse(message []byte, transport Transport) (response []byte, isValid bool) {
	var parsed dns.Msg
	// An answer to a response could start a loop.
	if len(message) < headerLength || parsed.Unpack(message[:headerLength]) != nil || parsed.Response {
		return nil, false
	}
	*query = Query{header: parsed.MsgHdr, maxResponseLength: dns.MinMsgSize}
	if parsed.Opcode != dns.OpcodeQuery {
		return query.buildError(dns.RcodeNotImplemented), false
	}
	// The counts come first, because they bound the work of Unpack: one question, and at most one additional record.
	counts := binary.BigEndian.Uint64(message[4:])
	if counts&^1 != 1<<48 || len(message) > MaxQueryLength || parsed.Unpack(message) != nil ||
		len(parsed.Question) != 1 || parsed.Question[0].Qclass == 0 || len(parsed.Extra) != int(counts&1) {
		return query.buildError(dns.RcodeFormatError), false
	}
	query.question = parsed.Question[0]
	options := parsed.IsEdns0()
	if options != nil && options.Hdr.Name == "." {
		query.hasEDNS, query.acceptsDNSSEC = true, options.Do()
		query.maxResponseLength = min(max(int(options.UDPSize()), dns.MinMsgSize), MaxDatagramLength)
	}
	if transport == TransportTCP {
		query.maxResponseLength = dns.MaxMsgSize
	}
	switch recordType := query.question.Qtype; {
	case len(parsed.Extra) > 0 && !query.hasEDNS, recordType == dns.TypeOPT:
		return query.buildError(dns.RcodeFormatError), false
	case query.hasEDNS && options.Version() != 0:
		return query.buildError(dns.RcodeBadVers), false
	case query.question.Qclass != dns.ClassINET, recordType == dns.TypeAXFR, recordType == dns.TypeIXFR:
		return query.buildError(dns.RcodeRefused), false
	}
	query.Target = classifyName(dns.CanonicalName(query.question.Name), query.question.Qtype)
	return nil, true
}

// AcceptsLongResponse reports whether the client accepts more than the upstream can send over UDP.
func (query *Query) AcceptsLongResponse() bool { return query.maxResponseLength > MaxDatagramLength }

// IsBelow reports whether the query's name is in domain.
func (query *Query) IsBelow(domain string) bool {
	return dns.IsSubDomain(dns.Fqdn(domain), query.question.Name)
}

// BuildUpstreamQuery returns the question with a random ID. Nothing else of the client's message is passed on, apart from
// the DNSSEC flags. Recursion is always requested, so that a client cannot list the upstream's cache.
func (query *Query) BuildUpstreamQuery() *dns.Msg {
	message := new(dns.Msg).SetQuestion(dns.CanonicalName(query.question.Name), query.question.Qtype)
	message.CheckingDisabled, message.AuthenticatedData = query.header.CheckingDisabled, query.header.AuthenticatedData
	return message.SetEdns0(MaxDatagramLength, query.acceptsDNSSEC)
}
