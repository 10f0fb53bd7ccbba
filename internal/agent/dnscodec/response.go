package dnscodec

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"fathom.example/fathom/internal/network/namequery"
)

// The lifetimes of internal answers in a client's cache, in seconds.
const (
	recordTTL   = 5
	negativeTTL = 1
)

// Failure is a reason for which a valid query has no answer.
type Failure struct {
	responseCode int
	// extendedError is shown by clients that use EDNS (RFC 8914).
	extendedError dns.EDNS0_EDE
}

// Failures.
var (
	FailureNoOutsideAccess = Failure{dns.RcodeRefused, dns.EDNS0_EDE{
		InfoCode: dns.ExtendedErrorCodeProhibited, ExtraText: "the port has no public address and no NAT",
	}}
	FailureNoUpstream = Failure{dns.RcodeRefused, dns.EDNS0_EDE{
		InfoCode: dns.ExtendedErrorCodeNotAuthoritative, ExtraText: "the host's agent has no --dns-upstream",
	}}
	FailureUpstream = Failure{dns.RcodeServerFailure, dns.EDNS0_EDE{
		InfoCode: dns.ExtendedErrorCodeNetworkError, ExtraText: "the upstream sent no valid response",
	}}
	FailureGateways = Failure{dns.RcodeServerFailure, dns.EDNS0_EDE{
		InfoCode: dns.ExtendedErrorCodeNoReachableAuthority, ExtraText: "no gateway answered for the port",
	}}
)

// AsNameError returns the failure as NXDOMAIN, after which a client goes on to its next search domain. No client caches it,
// because it has no SOA record.
func (failure Failure) AsNameError() Failure {
	return Failure{dns.RcodeNameError, failure.extendedError}
}

// BuildFailure returns the response to a query that has no answer.
func (query *Query) BuildFailure(failure Failure) []byte {
	response := query.newResponse(failure.responseCode)
	return query.packResponse(response, &failure.extendedError)
}

// BuildLocalResponse returns the response for ResponderAgent.
func (query *Query) BuildLocalResponse() []byte { return query.buildInternalResponse(false, nil) }

// BuildGatewayResponse returns the response for a gateway's answer with StatusFound, StatusNotFound or StatusNotInternal.
func (query *Query) BuildGatewayResponse(answer *namequery.Answer) []byte {
	var records []dns.RR
	for _, address := range answer.Addresses {
		if address.Is4() {
			records = append(records, &dns.A{Hdr: query.buildRecordHeader(dns.TypeA), A: address.AsSlice()})
		} else {
			records = append(records, &dns.AAAA{Hdr: query.buildRecordHeader(dns.TypeAAAA), AAAA: address.AsSlice()})
		}
	}
	if recordType := query.question.Qtype; answer.Label != "" && (recordType == dns.TypePTR || recordType == dns.TypeANY) {
		records = append(records, &dns.PTR{Hdr: query.buildRecordHeader(dns.TypePTR), Ptr: formatInternalName(answer.Kind, answer.Label)})
	}
	exists := answer.Status == namequery.StatusFound && query.GatewayQuestion.Type != namequery.TypeSubnetOverlap
	return query.buildInternalResponse(exists, records)
}

func (query *Query) buildInternalResponse(exists bool, records []dns.RR) []byte {
	response := query.newResponse(dns.RcodeSuccess)
	response.Authoritative = query.Alias == nil
	if query.Alias != nil {
		response.Answer = slices.Clone(query.Alias.records)
	}
	response.Answer = append(response.Answer, records...)
	// An alias without its target's records is complete as far as the upstream's zones go, and a client may ask for the rest.
	if len(response.Answer) > 0 {
		return query.packResponse(response)
	}
	if !exists && !query.hasChildren {
		response.Rcode = dns.RcodeNameError
	}
	if query.zone != "" {
		// No server transfers the zone, so only the last field has an effect.
		start := []dns.RR{&dns.SOA{
			Hdr: dns.RR_Header{Name: query.zone, Rrtype: dns.TypeSOA, Class: dns.ClassINET, Ttl: negativeTTL},
			Ns:  internalZone, Mbox: "nobody.invalid.", Serial: 1, Refresh: 3600, Retry: 1200, Expire: 604800, Minttl: negativeTTL,
		}}
		if query.question.Qtype == dns.TypeSOA && strings.EqualFold(query.question.Name, query.zone) {
			response.Answer = start
		} else {
			response.Ns = start
		}
	}
	return query.packResponse(response)
}

func (query *Query) buildRecordHeader(recordType uint16) dns.RR_Header {
	name := query.question.Name
	if query.Alias != nil {
		name = query.Alias.targetName
	}
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: recordTTL}
}

func (query *Query) buildError(responseCode int) []byte {
	return query.packResponse(query.newResponse(responseCode))
}

func (query *Query) newResponse(responseCode int) *dns.Msg {
	response := &dns.Msg{MsgHdr: dns.MsgHdr{
		Id: query.header.Id, Response: true, Opcode: query.header.Opcode, Rcode: responseCode, RecursionAvailable: true,
		RecursionDesired: query.header.RecursionDesired, CheckingDisabled: query.header.CheckingDisabled,
	}}
	if query.question.Name != "" {
		response.Question = []dns.Question{query.question}
	}
	return response
}

// packResponse adds the OPT record, and truncates response to what the client accepts. It returns nil if a record cannot be
// encoded.
func (query *Query) packResponse(response *dns.Msg, options ...dns.EDNS0) []byte {
	if query.hasEDNS {
		response.SetEdns0(MaxDatagramLength, query.acceptsDNSSEC).IsEdns0().Option = options
	}
	response.Truncate(query.maxResponseLength)
	packed, err := response.Pack()
	if err != nil || len(packed) > query.maxResponseLength {
		return nil
	}
	return packed
}
