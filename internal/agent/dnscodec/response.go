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

// NeedsUpstream reports whether a gateway's answer leaves the query to the upstream.
func (query *Query) NeedsUpstream(answer *namequery.Answer) bool {
	return answer.Status == namequery.StatusNotInternal && query.isPublicReverse
}

// BuildUpstreamResponse returns the response for the upstream's answer, which it modifies. Records of internal names are
// removed, because the upstream's are the operator's, and a client would take them for its tenant's.
func (query *Query) BuildUpstreamResponse(answer *dns.Msg) []byte {
	const maxPlainResponseCode = 15
	if answer.Rcode > maxPlainResponseCode || answer.Rcode == dns.RcodeFormatError {
		return query.BuildFailure(FailureUpstream) // Those are about the agent's message, not the client's.
	}
	filterRecords := func(records []dns.RR) []dns.RR {
		return slices.DeleteFunc(records, func(record dns.RR) bool {
			header := record.Header()
			return header.Rrtype == dns.TypeOPT || header.Rrtype == dns.TypeTSIG || dns.IsSubDomain(internalZone, header.Name)
		})
	}
	response := query.newResponse(answer.Rcode)
	response.Truncated, response.AuthenticatedData = answer.Truncated, answer.AuthenticatedData
	response.Answer, response.Ns, response.Extra = filterRecords(answer.Answer), filterRecords(answer.Ns), filterRecords(answer.Extra)
	if packed := query.packResponse(response); packed != nil {
		return packed
	}
	return query.BuildFailure(FailureUpstream)
}

func (query *Query) buildInternalResponse(exists bool, records []dns.RR) []byte {
	response := query.newResponse(dns.RcodeSuccess)
	response.Authoritative, response.Answer = true, records
	if len(records) > 0 {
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
	return dns.RR_Header{Name: query.question.Name, Rrtype: recordType, Class: dns.ClassINET, Ttl: recordTTL}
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
