package dnscodec

// The upstream's records of internal names and of private reverse names are the operator's. A client would take them for its
// tenant's, so neither they nor their existence may show in a response, even if an alias in a public zone leads to them.

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"fathom.example/fathom/internal/network/namequery"
)

// Alias is the part of an upstream's answer that leads from the query's name to one that may be the tenant's.
type Alias struct {
	// UpstreamResponse is the client's response if Query.NeedsUpstream is true for the gateway's answer about the target.
	UpstreamResponse []byte
	records          []dns.RR
	targetName       string
}

// NeedsUpstream reports whether a gateway's answer leaves the query to the upstream.
func (query *Query) NeedsUpstream(answer *namequery.Answer) bool {
	return answer.Status == namequery.StatusNotInternal && !query.isPrivate()
}

// typesWithCompressedNames are those whose data a receiver must decompress (RFC 3597, section 4).
var typesWithCompressedNames = []uint16{
	dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeSOA, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeMINFO,
	dns.TypeMX, dns.TypeRP, dns.TypeAFSDB, dns.TypeRT, dns.TypeSIG, dns.TypePX, dns.TypeNXT, dns.TypeNAPTR, dns.TypeSRV,
}

// UnpackUpstreamAnswer is answer.Unpack, except that records without compressed names keep the bytes of their data. The library
// does not encode every value as it has decoded it, and a signature covers those bytes.
func UnpackUpstreamAnswer(answer *dns.Msg, data []byte) error {
	const questionFieldsLength, recordFieldsLength = 4, 10
	if err := answer.Unpack(data); err != nil {
		return err
	}
	offset := headerLength
	skipName := func() { _, offset, _ = dns.UnpackDomainName(data, offset) } // Unpack has read the same names.
	for range answer.Question {
		skipName()
		offset += questionFieldsLength
	}
	for _, section := range [][]dns.RR{answer.Answer, answer.Ns, answer.Extra} {
		for index, record := range section {
			header := record.Header()
			skipName()
			start := offset + recordFieldsLength
			if offset = start + int(header.Rdlength); offset > len(data) {
				return dns.ErrBuf
			}
			if !slices.Contains(typesWithCompressedNames, header.Rrtype) {
				section[index] = &dns.RFC3597{Hdr: *header, Rdata: hex.EncodeToString(data[start:offset])}
			}
		}
	}
	return nil
}

// BuildUpstreamResponse returns the response for the upstream's answer, which it modifies. It returns nil if it has set
// query.Alias instead, whose target the caller must resolve like the name of a query.
func (query *Query) BuildUpstreamResponse(answer *dns.Msg) []byte {
	const maxPlainResponseCode = 15
	if answer.Rcode > maxPlainResponseCode || answer.Rcode == dns.RcodeFormatError {
		return query.BuildFailure(FailureUpstream) // Those are about the agent's message, not the client's.
	}
	alias, target := query.findAlias(answer.Answer)
	response := query.newResponse(answer.Rcode)
	response.Truncated, response.AuthenticatedData = answer.Truncated, answer.AuthenticatedData
	if answer.Truncated {
		response.Rcode = dns.RcodeSuccess // The code is that of the last name of a chain of aliases, which may have been cut.
	}
	response.Answer, response.Ns, response.Extra = filterRecords(answer.Answer), filterRecords(answer.Ns), filterRecords(answer.Extra)
	packed := query.packResponse(response)
	if packed == nil {
		return query.BuildFailure(FailureUpstream)
	}
	if alias == nil {
		return packed
	}
	alias.UpstreamResponse = packed
	query.Alias, query.Target = alias, target
	return nil
}

// filterRecords removes the records that are about the agent's message, and those of private names.
func filterRecords(records []dns.RR) []dns.RR {
	return slices.DeleteFunc(records, func(record dns.RR) bool {
		header := record.Header()
		return header.Rrtype == dns.TypeOPT || header.Rrtype == dns.TypeTSIG ||
			classifyName(dns.CanonicalName(header.Name), dns.TypeNone).isPrivate()
	})
}

// findAlias follows the CNAME records from the query's name to the first private name, or else to the first other name that
// may be the tenant's. It returns nil if there is neither.
func (query *Query) findAlias(records []dns.RR) (alias *Alias, target Target) {
	if recordType := query.question.Qtype; recordType == dns.TypeCNAME || recordType == dns.TypeANY {
		return nil, target // No resolver follows an alias for these (RFC 1034, section 3.6.2).
	}
	// A used record is deleted, which ends a loop of aliases.
	recordsByOwner := map[string]*dns.CNAME{}
	for _, record := range records {
		if link, isAlias := record.(*dns.CNAME); isAlias {
			recordsByOwner[strings.ToLower(link.Hdr.Name)] = link
		}
	}
	var chain []dns.RR
	for name := dns.CanonicalName(query.question.Name); recordsByOwner[name] != nil; {
		link := recordsByOwner[name]
		delete(recordsByOwner, name)
		chain, name = append(chain, link), dns.CanonicalName(link.Target)
		if next := classifyName(name, query.question.Qtype); next.isPrivate() {
			return &Alias{records: chain, targetName: link.Target}, next
		} else if next.Responder == ResponderGateway && alias == nil {
			alias, target = &Alias{records: chain, targetName: link.Target}, next
		}
	}
	return alias, target
}
