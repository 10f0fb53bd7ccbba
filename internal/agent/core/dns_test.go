package core_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

var resolverAddress = netip.MustParseAddrPort("10.0.0.1:53")

// resolverHost is a host whose resolver is on.
type resolverHost struct {
	*testHost
	// forwardedTokens has the queries that were passed to the upstream.
	forwardedTokens []uint32
	lastForwarded   *dnscodec.Query
}

func newResolverHost(t testing.TB, ports ...agenttest.Port) *resolverHost {
	h := &resolverHost{testHost: &testHost{t: t, now: time.Hour}}
	h.Machine = core.NewMachine(core.Config{
		ForwardDNSQuery: func(token uint32, query *dnscodec.Query) {
			h.forwardedTokens, h.lastForwarded = append(h.forwardedTokens, token), query
		},
	})
	slice := agenttest.BuildSlice(startVersion, gateways, ports...)
	slice.Gateways.AnswersNames = true
	h.startSession(slice)
	for _, port := range ports {
		h.SetAttached(h.now, port.ID, true, h)
	}
	return h
}

func (h *resolverHost) giveOutsideAccess(port agenttest.Port) {
	message := port.BuildMessage()
	message.ExternalAccess = &sessionv1.ExternalAccess{PublicAddresses: [][]byte{{203, 0, 113, 1}}}
	h.applyPort(message)
}

func (h *resolverHost) applyPort(message *sessionv1.Port) {
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{message.TenantId, startVersion, 0}})
}

func packQuery(t testing.TB, name string, recordType uint16) []byte {
	message, err := new(dns.Msg).SetQuestion(name, recordType).Pack()
	require.NoError(t, err)
	return message
}

func buildQueryPacket(t testing.TB, port agenttest.Port, name string, recordType uint16) []byte {
	return packet.AppendUDP(nil, netip.AddrPortFrom(port.Address, 4000), resolverAddress, packQuery(t, name, recordType))
}

func (h *testHost) sendQuery(port agenttest.Port, name string) {
	h.send(port, buildQueryPacket(h.t, port, name, dns.TypeA))
}

func (h *testHost) answerQuery(query sentDatagram, status namequery.Status, recordData ...byte) {
	query.header.Flags |= geneve.FlagReply
	body := new(namequery.Query).AppendAnswer(nil, status, namequery.KindPort, recordData)
	h.ReceiveDatagram(h.now, packet.Datagram{Data: agenttest.Seal(1, query.header, body), Source: query.destination}, h)
}

// takeResponse returns the response code and the addresses of the only delivery, which must be for port.
func (h *testHost) takeResponse(port agenttest.Port) string {
	h.t.Helper()
	deliveries := h.takeDeliveries()
	require.Len(h.t, deliveries, 1)
	require.Equal(h.t, port.ID, deliveries[0].portID)
	var info packet.Info
	require.NoError(h.t, info.Parse(deliveries[0].Packet))
	require.Equal(h.t, resolverAddress, netip.AddrPortFrom(info.Source, info.SourcePort))
	require.Equal(h.t, netip.AddrPortFrom(port.Address, 4000), netip.AddrPortFrom(info.Destination, info.DestinationPort))
	var response dns.Msg
	require.NoError(h.t, response.Unpack(deliveries[0].Packet[info.PayloadOffset:]))
	description := dns.RcodeToString[response.Rcode]
	for _, record := range response.Answer {
		description += " " + dns.Field(record, 1)
	}
	return description
}

func TestResolverFollowsTheGatewayPoolAndOutlastsARestart(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	h.sendQuery(client, "db.internal.")
	require.Equal(t, geneve.ControlNone, h.takeDatagram().header.Control)
	before := h.ListPorts()[0]
	servers, searchDomains := before.GetDNSSettings(0)
	require.Empty(t, servers)
	require.Empty(t, searchDomains)

	pool := agenttest.BuildGatewayPool(gateways...)
	pool.AnswersNames = true
	havePortsChanged, err := h.ApplyUpdate(h.now, &sessionv1.Update{Gateways: pool}, h)
	require.NoError(t, err)
	require.True(t, havePortsChanged)
	require.False(t, before.Equal(h.ListPorts()[0]))

	h.save()
	h.restart()
	servers, searchDomains = h.ListPorts()[0].GetDNSSettings(0)
	require.Equal(t, "[10.0.0.1] [internal]", fmt.Sprint(servers, searchDomains))
	h.sendQuery(client, "db.internal.")
	h.answerQuery(h.takeDatagram(), namequery.StatusFound, 10, 0, 0, 11)
	require.Equal(t, "NOERROR 10.0.0.11", h.takeResponse(client))
}

func TestSubnetSettingsPrecedeTheDefaults(t *testing.T) {
	message := client.BuildMessage()
	message.Addresses = append(message.Addresses, message.Addresses[0].CloneVT())
	message.Addresses[0].SearchDomain = "corp.example"
	port, err := core.DecodePort(message)
	require.NoError(t, err)
	port.HasResolver = true
	require.Equal(t, "[10.0.0.1] [corp.example internal]", fmt.Sprint(port.GetDNSSettings(0)))

	message.Addresses[0].DnsServers = [][]byte{{10, 0, 0, 53}}
	require.Equal(t, "[10.0.0.53] [corp.example]", fmt.Sprint(port.GetDNSSettings(0)))
	require.Equal(t, "[] []", fmt.Sprint(port.GetDNSSettings(1)))
}

func TestAnswersAreMatchedByTokenTenantBindingAndVersion(t *testing.T) {
	h := newResolverHost(t, client, otherClient)
	h.sendQuery(client, "db.internal.")
	query := h.takeDatagram()
	require.Equal(t, geneve.Header{
		Control: geneve.ControlNameQuery, TenantID: tenantID, Version: startVersion, Source: client.Binding(),
		Token: query.header.Token, SubpathIndex: query.header.SubpathIndex,
	}, query.header)
	h.sendQuery(otherClient, "db.internal.")
	otherQuery := h.takeDatagram()

	for _, modify := range []func(*geneve.Header){
		func(header *geneve.Header) { header.Token = otherQuery.header.Token },
		func(header *geneve.Header) { header.TenantID = otherTenantID },
		func(header *geneve.Header) { header.Source = otherClient.Binding() },
		func(header *geneve.Header) { header.Source.Generation++ },
		func(header *geneve.Header) { header.Version-- },
	} {
		modified := query
		modify(&modified.header)
		h.answerQuery(modified, namequery.StatusFound, 10, 9, 9, 9)
	}
	require.Empty(t, h.takeDeliveries())

	h.answerQuery(otherQuery, namequery.StatusNotFound)
	require.Equal(t, "NXDOMAIN", h.takeResponse(otherClient))
	h.answerQuery(query, namequery.StatusFound, 10, 0, 0, 11)
	h.answerQuery(query, namequery.StatusFound, 10, 0, 0, 11)
	require.Equal(t, "NOERROR 10.0.0.11", h.takeResponse(client))
}

func TestAnswerFromBeforeARestartOrForAnEndedBindingIsIgnored(t *testing.T) {
	h := newResolverHost(t, client)
	h.sendQuery(client, "old.internal.")
	oldQuery := h.takeDatagram()
	h.save()
	h.now += time.Millisecond
	h.restart()
	h.sendQuery(client, "new.internal.")
	query := h.takeDatagram()
	h.answerQuery(oldQuery, namequery.StatusFound, 10, 9, 9, 9)
	require.Empty(t, h.takeDeliveries())

	rebound := client
	rebound.Generation++
	h.startSession(agenttest.BuildSlice(startVersion+1, gateways, rebound))
	h.answerQuery(query, namequery.StatusFound, 10, 9, 9, 9)
	require.Empty(t, h.takeDeliveries())
}

func TestGatewayThatCannotAnswerIsReplacedAtOnce(t *testing.T) {
	h := newResolverHost(t, client)
	h.sendQuery(client, "db.internal.")
	var asked []netip.AddrPort
	for _, status := range []namequery.Status{
		namequery.StatusBehind, namequery.StatusUnavailable, namequery.StatusBehind, namequery.StatusBehind,
	} {
		query := h.takeDatagram()
		asked = append(asked, query.destination)
		h.answerQuery(query, status)
		h.answerQuery(query, status) // A duplicate causes no further attempt.
	}
	require.ElementsMatch(t, gateways, asked)
	require.Empty(t, h.takeDatagrams(), "every gateway has been asked")

	h.advance(100 * time.Millisecond)
	h.answerQuery(h.takeDatagram(), namequery.StatusFound)
	require.Equal(t, "NOERROR", h.takeResponse(client))
}

func TestQueryReturnsToTheFirstGatewayThatIndexes(t *testing.T) {
	h := newResolverHost(t, client)
	h.sendQuery(client, "db.internal.")
	var asked []netip.AddrPort
	for range gateways {
		query := h.takeDatagram()
		asked = append(asked, query.destination)
		h.answerQuery(query, namequery.StatusIndexing)
	}
	require.ElementsMatch(t, gateways, asked, "another gateway may have the index")

	h.advance(100 * time.Millisecond)
	query := h.takeDatagram()
	require.Equal(t, asked[0], query.destination)
	h.answerQuery(query, namequery.StatusIndexing)
	h.advance(200 * time.Millisecond)
	require.Equal(t, asked[0], h.takeDatagram().destination)

	h.advance(400 * time.Millisecond)
	query = h.takeDatagram()
	require.NotEqual(t, asked[0], query.destination, "the first gateway has become silent")
	h.answerQuery(query, namequery.StatusFound)
	require.Equal(t, "NOERROR", h.takeResponse(client))
}

func TestSilentGatewayDelaysOnlyOneQuery(t *testing.T) {
	h := newResolverHost(t, client)
	h.sendQuery(client, "db.internal.")
	first := h.takeDatagram()
	h.advance(50 * time.Millisecond)
	second := h.takeDatagram()
	require.NotEqual(t, first.destination, second.destination)
	h.answerQuery(second, namequery.StatusFound, 10, 0, 0, 11)
	require.Equal(t, "NOERROR 10.0.0.11", h.takeResponse(client))

	h.sendQuery(client, "db.internal.")
	next := h.takeDatagram()
	require.Equal(t, second.destination, next.destination)
	h.answerQuery(next, namequery.StatusFound)

	h.advance(5 * time.Second)
	h.sendQuery(client, "db.internal.")
	require.Equal(t, first.destination, h.takeDatagram().destination)
}

func TestQueryFailsAfterAFewAttemptsWithoutAnAnswer(t *testing.T) {
	h := newResolverHost(t, client)
	h.sendQuery(client, "db.internal.")
	h.advance(2*time.Second - 1)
	require.Empty(t, h.takeDeliveries())
	h.advance(1)
	require.Equal(t, "SERVFAIL", h.takeResponse(client))
	require.Len(t, h.takeDatagrams(), 8)
	require.EqualValues(t, 1, h.getCounter("dns_failures"))
	require.Zero(t, h.NextDeadline())
}

func TestOnlyPortsWithOutsideAccessReachTheUpstream(t *testing.T) {
	h := newResolverHost(t, client)
	sendReverseQuery := func(status namequery.Status) {
		h.send(client, buildQueryPacket(t, client, "1.100.51.198.in-addr.arpa.", dns.TypePTR))
		h.answerQuery(h.takeDatagram(), status)
	}
	h.sendQuery(client, "www.example.")
	require.Equal(t, "REFUSED", h.takeResponse(client))
	sendReverseQuery(namequery.StatusNotInternal)
	require.Equal(t, "NXDOMAIN", h.takeResponse(client))

	h.giveOutsideAccess(client)
	sendReverseQuery(namequery.StatusNotFound)
	require.Equal(t, "NXDOMAIN", h.takeResponse(client))
	require.Empty(t, h.forwardedTokens)
	sendReverseQuery(namequery.StatusNotInternal)
	h.sendQuery(client, "www.example.")
	h.answerQuery(h.takeDatagram(), namequery.StatusNotInternal)
	require.Len(t, h.forwardedTokens, 2)
	h.advance(3 * time.Second)
	require.Empty(t, h.takeDatagrams())

	response := packQuery(t, "www.example.", dns.TypeA)
	h.FinishUpstreamQuery(h.now, h.forwardedTokens[0], response, false, h)
	require.Equal(t, "NOERROR", h.takeResponse(client))
	h.applyPort(client.BuildMessage())
	h.FinishUpstreamQuery(h.now, h.forwardedTokens[1], response, false, h)
	require.Equal(t, "REFUSED", h.takeResponse(client))
}

func TestPortAboveItsQueryRateLosesOnlyItsOwnQueries(t *testing.T) {
	h := newResolverHost(t, client, otherClient)
	flood := slices.Repeat([][]byte{buildQueryPacket(t, client, "internal.", dns.TypeA)}, 2000)
	h.send(client, flood...)
	require.Len(t, h.takeDeliveries(), 1250)
	require.EqualValues(t, 750, h.getCounter("dropped_dns_limit"))
	h.sendQuery(otherClient, "internal.")
	require.Equal(t, "NOERROR", h.takeResponse(otherClient))

	var responses [][]byte
	h.ReceiveTCPQuery(h.now, client.ID, packQuery(t, "internal.", dns.TypeA), func(response []byte) { responses = append(responses, response) }, h)
	require.Equal(t, [][]byte{nil}, responses, "TCP has the same limit")

	h.advance(100 * time.Millisecond)
	h.send(client, flood...)
	require.Len(t, h.takeDeliveries(), 500)
}

func TestPendingQueriesAreBoundedAndEachPortKeepsAShare(t *testing.T) {
	var ports []agenttest.Port
	for index := range 17 {
		ports = append(ports, agenttest.Port{TenantID: uint64(index+1)<<8 | 1, ID: uint64(index + 1), Generation: 1, Address: client.Address})
	}
	h := newResolverHost(t, ports...)
	sendQueries := func(port agenttest.Port, name string, count int) (forwardedCount int) {
		initialCount := len(h.forwardedTokens)
		h.send(port, slices.Repeat([][]byte{buildQueryPacket(t, port, name, dns.TypeA)}, count)...)
		return len(h.forwardedTokens) - initialCount
	}
	sendOutsideQueries := func(port agenttest.Port) (forwardedCount int) {
		initialCount := len(h.forwardedTokens)
		sendQueries(port, "www.example.", 300)
		for _, query := range h.takeDatagrams() {
			h.answerQuery(query, namequery.StatusNotInternal)
		}
		return len(h.forwardedTokens) - initialCount
	}
	for index, port := range ports {
		h.giveOutsideAccess(port)
		expectedCount := 256
		if index == 16 {
			expectedCount = 16
		}
		assert.Equal(t, expectedCount, sendOutsideQueries(port))
	}
	for _, token := range h.forwardedTokens {
		h.FinishUpstreamQuery(h.now, token, nil, true, h)
	}
	require.Equal(t, 256, sendOutsideQueries(ports[16]))

	for range 2 {
		h.now += time.Second
		sendQueries(ports[0], "db.internal.", 1000)
	}
	require.Len(t, h.takeDatagrams(), 1280)
	for index, expectedCount := range []int{2048 - 1280, 64, 64} {
		sendQueries(ports[1+index], "db.internal.", 1000)
		require.Len(t, h.takeDatagrams(), expectedCount)
	}
	h.advance(2 * time.Second)
	h.takeDatagrams()
	require.Zero(t, sendQueries(ports[0], "db.internal.", 1))
	h.takeDatagram()
}

// BenchmarkInternalQuery is the host's work for one query and its answer, including both authentication tags.
func BenchmarkInternalQuery(b *testing.B) {
	h := newResolverHost(b, client)
	packets := [][]byte{buildQueryPacket(b, client, "db.internal.", dns.TypeA)}
	keyRing, codec := agenttest.BuildKeyRing(1), new(geneve.Codec)
	answer := new(namequery.Query).AppendAnswer(make([]byte, geneve.HeaderLength), namequery.StatusFound, 0, []byte{10, 0, 0, 11})
	b.ReportAllocs()
	for b.Loop() {
		h.now += time.Millisecond
		h.SendPackets(h.now, client.ID, packets, h)
		var header geneve.Header
		_ = header.Decode(h.datagrams[0].data) // The missing delivery would show a failure.
		header.Flags |= geneve.FlagReply
		codec.Seal(keyRing, &header, answer)
		h.ReceiveDatagram(h.now, packet.Datagram{Data: answer, Source: h.datagrams[0].destination}, h)
		if len(h.deliveries) != 1 {
			b.Fatal("no response")
		}
		h.datagrams, h.deliveries = h.datagrams[:0], h.deliveries[:0]
	}
}
