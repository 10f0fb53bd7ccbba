package dnscodec_test

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/network/namequery"
)

func packMessage(t testing.TB, message *dns.Msg) []byte {
	packed, err := message.Pack()
	require.NoError(t, err)
	return packed
}

func unpackMessage(t testing.TB, packed []byte) *dns.Msg {
	message := new(dns.Msg)
	require.NoError(t, message.Unpack(packed))
	return message
}

func buildRequest(name string, recordType uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(name, recordType)
}

func parseRequest(t testing.TB, request *dns.Msg, transport dnscodec.Transport) *dnscodec.Query {
	query := new(dnscodec.Query)
	_, isValid := query.Parse(packMessage(t, request), transport)
	require.True(t, isValid)
	return query
}

// describeResponse returns the response code and the records, with single spaces.
func describeResponse(response *dns.Msg) string {
	return strings.Join(strings.Fields(fmt.Sprint(dns.RcodeToString[response.Rcode], " ", response.Answer, response.Ns)), " ")
}

func describeNegativeResponse(responseCode, zone string) string {
	return fmt.Sprintf("%s [] [%s 1 IN SOA internal. nobody.invalid. 1 3600 1200 604800 1]", responseCode, zone)
}

func TestNamesThatNoTenantCanHaveAreAnsweredByTheAgent(t *testing.T) {
	for name, expected := range map[string]string{
		"Internal.":                             describeNegativeResponse("NOERROR", "internal."),
		"db.internal.internal.":                 describeNegativeResponse("NXDOMAIN", "internal."),
		"a.front.balancer.internal.":            describeNegativeResponse("NXDOMAIN", "internal."),
		`a\.b.internal.`:                        describeNegativeResponse("NXDOMAIN", "internal."),
		"db.":                                   "NXDOMAIN [] []",
		"10.in-addr.arpa.":                      describeNegativeResponse("NOERROR", "10.in-addr.arpa."),
		"d.f.ip6.arpa.":                         describeNegativeResponse("NOERROR", "d.f.ip6.arpa."),
		"05.0.0.10.in-addr.arpa.":               describeNegativeResponse("NXDOMAIN", "0.0.10.in-addr.arpa."),
		"256.0.0.10.in-addr.arpa.":              describeNegativeResponse("NXDOMAIN", "0.0.10.in-addr.arpa."),
		"b._dns-sd._udp.0.0.0.10.in-addr.arpa.": describeNegativeResponse("NXDOMAIN", "0.0.10.in-addr.arpa."),
	} {
		query := parseRequest(t, buildRequest(name, dns.TypeA), dnscodec.TransportUDP)
		require.Equal(t, dnscodec.ResponderAgent, query.Responder, name)
		assert.Equal(t, expected, describeResponse(unpackMessage(t, query.BuildLocalResponse())), name)
	}
	apex := parseRequest(t, buildRequest("internal.", dns.TypeSOA), dnscodec.TransportUDP)
	require.Len(t, unpackMessage(t, apex.BuildLocalResponse()).Answer, 1)
}

func TestOnlyOutsideNamesAreLeftToTheUpstream(t *testing.T) {
	for _, name := range []string{".", "example.com.", "internal.example.", `db\.internal.example.`, "db.xinternal.", "in-addr.arpa."} {
		assert.Equal(t, dnscodec.ResponderUpstream, parseRequest(t, buildRequest(name, dns.TypeA), dnscodec.TransportUDP).Responder, name)
	}
	assert.Equal(t, dnscodec.ResponderUpstream, parseRequest(t, buildRequest("com.", dns.TypeDS), dnscodec.TransportUDP).Responder)

	notInternal := &namequery.Answer{Status: namequery.StatusNotInternal}
	for address, isPublic := range map[string]bool{
		"198.51.100.1": true, "2001:db8::1": true, "172.32.0.1": true, "10.9.9.9": false, "172.31.0.1": false, "fd77::1": false, "::1": false,
	} {
		name, err := dns.ReverseAddr(address)
		require.NoError(t, err)
		query := parseRequest(t, buildRequest(name, dns.TypePTR), dnscodec.TransportUDP)
		assert.Equal(t, namequery.Question{Type: namequery.TypeReverse, Address: netip.MustParseAddr(address)}, query.GatewayQuestion)
		assert.Equal(t, isPublic, query.NeedsUpstream(notInternal), address)
		assert.False(t, query.NeedsUpstream(&namequery.Answer{Status: namequery.StatusNotFound}), address)
	}
}

func TestGatewayAnswersBecomeRecordsOrNegativeResponses(t *testing.T) {
	found, notFound := namequery.Answer{}, namequery.Answer{Status: namequery.StatusNotFound}
	withAddress := func(text string) namequery.Answer {
		return namequery.Answer{Addresses: []netip.Addr{netip.MustParseAddr(text)}}
	}
	reverse := namequery.Question{Type: namequery.TypeReverse, Address: netip.MustParseAddr("10.0.0.5")}
	overlap := namequery.Question{Type: namequery.TypeSubnetOverlap, Prefix: netip.MustParsePrefix("203.0.113.0/24")}
	noData, noDomain := describeNegativeResponse("NOERROR", "internal."), describeNegativeResponse("NXDOMAIN", "internal.")
	for _, test := range []struct {
		name       string
		recordType uint16
		question   namequery.Question
		answer     namequery.Answer
		expected   string
	}{
		{"dB.InTernal.", dns.TypeA, namequery.Question{Type: namequery.TypeIPv4, Label: "db"}, withAddress("10.0.0.5"),
			"NOERROR [dB.InTernal. 5 IN A 10.0.0.5] []"},
		{"front.balancer.internal.", dns.TypeAAAA, namequery.Question{Type: namequery.TypeIPv6, Kind: namequery.KindBalancer, Label: "front"},
			withAddress("fd00::5"), "NOERROR [front.balancer.internal. 5 IN AAAA fd00::5] []"},
		{"db.internal.", dns.TypeAAAA, namequery.Question{Type: namequery.TypeIPv6, Label: "db"}, found, noData},
		{"db.internal.", dns.TypeMX, namequery.Question{Label: "db"}, found, noData},
		{"db.internal.", dns.TypeMX, namequery.Question{Label: "db"}, notFound, noDomain},
		{"balancer.internal.", dns.TypeNS, namequery.Question{Label: "balancer"}, notFound, noData},
		{"5.0.0.10.IN-ADDR.ARPA.", dns.TypePTR, reverse, namequery.Answer{Label: "db"}, "NOERROR [5.0.0.10.IN-ADDR.ARPA. 5 IN PTR db.internal.] []"},
		{"5.0.0.10.in-addr.arpa.", dns.TypeTXT, reverse, namequery.Answer{Label: "db"}, describeNegativeResponse("NOERROR", "0.0.10.in-addr.arpa.")},
		{"5.0.0.10.in-addr.arpa.", dns.TypePTR, reverse, notFound, describeNegativeResponse("NXDOMAIN", "0.0.10.in-addr.arpa.")},
		{"113.0.203.in-addr.arpa.", dns.TypeNS, overlap, found, describeNegativeResponse("NOERROR", "113.0.203.in-addr.arpa.")},
		{"x.113.0.203.in-addr.arpa.", dns.TypeNS, overlap, found, describeNegativeResponse("NXDOMAIN", "113.0.203.in-addr.arpa.")},
	} {
		request := buildRequest(test.name, test.recordType)
		query := parseRequest(t, request, dnscodec.TransportUDP)
		require.Equal(t, dnscodec.ResponderGateway, query.Responder, test.name)
		assert.Equal(t, test.question, query.GatewayQuestion)
		response := unpackMessage(t, query.BuildGatewayResponse(&test.answer))
		assert.Equal(t, test.expected, describeResponse(response))
		assert.Equal(t, request.Question, response.Question)
		assert.Equal(t, dns.MsgHdr{
			Id: request.Id, Response: true, Authoritative: true, RecursionDesired: true, RecursionAvailable: true, Rcode: response.Rcode,
		}, response.MsgHdr)
	}
}

func TestInvalidQueriesGetAnErrorOrNoResponse(t *testing.T) {
	const noResponse = -1
	modifyRequest := func(modify func(*dns.Msg)) []byte {
		request := buildRequest("db.internal.", dns.TypeA)
		modify(request)
		return packMessage(t, request)
	}
	valid := modifyRequest(func(*dns.Msg) {})
	for name, test := range map[string]struct {
		message      []byte
		responseCode int
	}{
		"partial header":   {valid[:11], noResponse},
		"response":         {modifyRequest(func(m *dns.Msg) { m.Response = true }), noResponse},
		"only a header":    {valid[:12], dns.RcodeFormatError},
		"partial name":     {valid[:15], dns.RcodeFormatError},
		"no class":         {valid[:len(valid)-2], dns.RcodeFormatError},
		"pointer loop":     {append(valid[:12:12], 0xc0, 12, 0, 1, 0, 1), dns.RcodeFormatError},
		"no question":      {modifyRequest(func(m *dns.Msg) { m.Question = nil }), dns.RcodeFormatError},
		"two questions":    {modifyRequest(func(m *dns.Msg) { m.Question = append(m.Question, m.Question[0]) }), dns.RcodeFormatError},
		"two OPT records":  {modifyRequest(func(m *dns.Msg) { m.SetEdns0(1232, false).SetEdns0(1232, false) }), dns.RcodeFormatError},
		"update":           {modifyRequest(func(m *dns.Msg) { m.Opcode = dns.OpcodeUpdate }), dns.RcodeNotImplemented},
		"class CHAOS":      {modifyRequest(func(m *dns.Msg) { m.Question[0].Qclass = dns.ClassCHAOS }), dns.RcodeRefused},
		"zone transfer":    {modifyRequest(func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeAXFR }), dns.RcodeRefused},
		"later EDNS value": {modifyRequest(func(m *dns.Msg) { m.SetEdns0(1232, false).IsEdns0().SetVersion(1) }), dns.RcodeBadVers},
	} {
		response, isValid := new(dnscodec.Query).Parse(test.message, dnscodec.TransportUDP)
		require.False(t, isValid, name)
		if test.responseCode == noResponse {
			assert.Nil(t, response, name)
		} else {
			assert.Equal(t, test.responseCode, unpackMessage(t, response).Rcode, name)
		}
	}
}

func buildAddressRecord(name string, number int) dns.RR {
	return &dns.A{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(192, 0, byte(number>>8), byte(number))}
}

func TestLongResponsesAreTruncatedToWhatTheClientAccepts(t *testing.T) {
	const addressCount = 300
	for _, test := range []struct {
		transport           dnscodec.Transport
		ednsSize, maxLength int
	}{
		{dnscodec.TransportUDP, 0, 512}, {dnscodec.TransportUDP, 100, 512}, {dnscodec.TransportUDP, 800, 800},
		{dnscodec.TransportUDP, 4096, 1232}, {dnscodec.TransportTCP, 512, dns.MaxMsgSize},
	} {
		request, answer := buildRequest("many.example.", dns.TypeA), new(dns.Msg)
		if test.ednsSize != 0 {
			request.SetEdns0(uint16(test.ednsSize), false)
		}
		for number := range addressCount {
			answer.Answer = append(answer.Answer, buildAddressRecord("many.example.", number))
		}
		packed := parseRequest(t, request, test.transport).BuildUpstreamResponse(answer)
		response := unpackMessage(t, packed)
		assert.LessOrEqual(t, len(packed), test.maxLength)
		assert.Equal(t, test.transport == dnscodec.TransportUDP, response.Truncated)
		assert.Equal(t, test.transport == dnscodec.TransportTCP, len(response.Answer) == addressCount)
		assert.Equal(t, test.ednsSize != 0, response.IsEdns0() != nil)
	}
}

func TestUpstreamSeesOnlyTheQuestionAndCannotAnswerInternalNames(t *testing.T) {
	request := buildRequest("Alias.Example.", dns.TypeA).SetEdns0(4096, true)
	request.RecursionDesired = false
	request.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}}
	query := parseRequest(t, request, dnscodec.TransportUDP)
	forwarded := query.BuildUpstreamQuery()
	expected := buildRequest("alias.example.", dns.TypeA).SetEdns0(1232, true)
	expected.Id = forwarded.Id
	require.Equal(t, expected, forwarded)

	alias := &dns.CNAME{Hdr: dns.RR_Header{Name: "alias.example.", Rrtype: dns.TypeCNAME, Class: dns.ClassINET}, Target: "db.internal."}
	answer := &dns.Msg{Answer: []dns.RR{alias, buildAddressRecord("DB.Internal.", 1)}}
	require.Nil(t, query.BuildUpstreamResponse(answer))
	require.Equal(t, namequery.Question{Type: namequery.TypeIPv4, Label: "db"}, query.GatewayQuestion)
	response := unpackMessage(t, query.Alias.UpstreamResponse)
	require.Equal(t, "NOERROR [alias.example. 0 IN CNAME db.internal.] []", describeResponse(response))
	require.Equal(t, request.Id, response.Id)
}

// FuzzQuery checks that every response to any message is well formed, matches it, and fits a datagram.
func FuzzQuery(f *testing.F) {
	for _, name := range []string{
		"db.internal.", "a.balancer.internal.", "example.com.", "5.0.0.10.in-addr.arpa.", "x.0.203.in-addr.arpa.", "d.f.ip6.arpa.", `\000.internal.`,
		strings.Repeat("1.", 32) + "ip6.arpa.", strings.Repeat(strings.Repeat(`\.`, 60)+".", 4) + "internal.",
	} {
		answer := packMessage(f, &dns.Msg{Answer: []dns.RR{buildAddressRecord(name, 1)}})
		f.Add(packMessage(f, buildRequest(name, dns.TypeA)), answer)
		f.Add(packMessage(f, buildRequest(name, dns.TypePTR).SetEdns0(4096, true)), answer)
	}
	f.Fuzz(func(t *testing.T, message, upstreamMessage []byte) {
		var query dnscodec.Query
		errorResponse, isValid := query.Parse(message, dnscodec.TransportUDP)
		responses := [][]byte{errorResponse}
		if isValid {
			responses = [][]byte{
				query.BuildLocalResponse(), query.BuildFailure(dnscodec.FailureNoUpstream),
				query.BuildGatewayResponse(&namequery.Answer{Label: "db", Addresses: []netip.Addr{netip.IPv6Loopback()}}),
			}
			if answer := new(dns.Msg); dnscodec.UnpackUpstreamAnswer(answer, upstreamMessage) == nil {
				// The agent passes on record data that only the client interprets.
				forwarded := query
				response := forwarded.BuildUpstreamResponse(answer)
				if forwarded.Alias != nil {
					response = forwarded.Alias.UpstreamResponse
					responses = append(responses, forwarded.BuildLocalResponse())
				}
				require.Equal(t, message[:2], response[:2])
				require.LessOrEqual(t, len(response), dnscodec.MaxDatagramLength)
			}
			if query.Responder == dnscodec.ResponderUpstream {
				name := unpackMessage(t, packMessage(t, query.BuildUpstreamQuery())).Question[0].Name
				require.False(t, dns.IsSubDomain("internal.", name), name)
			}
			if query.Responder == dnscodec.ResponderGateway {
				require.True(t, new(namequery.Query).Decode(query.GatewayQuestion.AppendQuery(nil)))
			}
		} else if errorResponse == nil {
			return
		}
		for _, response := range responses {
			require.True(t, unpackMessage(t, response).Response)
			require.Equal(t, message[:2], response[:2])
			require.LessOrEqual(t, len(response), dnscodec.MaxDatagramLength)
		}
	})
}
