package core_test

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/namequery"
)

// A wait does not need a silent host whose port was deleted, so that host's copy of the port cannot permit a query.
func TestOutsideQueryLeavesOnlyWithAGatewaysPermission(t *testing.T) {
	h := newResolverHost(t, client)
	h.giveOutsideAccess(client)
	for status, expected := range map[namequery.Status]string{namequery.StatusRefused: "SERVFAIL", namequery.StatusNotFound: "REFUSED"} {
		h.sendQuery(client, "www.example.")
		require.Empty(t, h.forwardedTokens)
		h.answerQuery(h.takeDatagram(), status)
		require.Equal(t, expected, h.takeResponse(client))
	}
	h.sendQuery(client, "www.example.")
	h.advance(2 * time.Second)
	require.Equal(t, "SERVFAIL", h.takeResponse(client))
	h.takeDatagrams()

	h.sendQuery(client, "www.example.")
	query := h.takeDatagram()
	h.applyPort(client.BuildMessage())
	h.answerQuery(query, namequery.StatusNotInternal)
	require.Equal(t, "REFUSED", h.takeResponse(client), "the port has lost its outside access since the gateway's answer")
	require.Empty(t, h.forwardedTokens)
}

func TestEachRetransmissionNeedsAGatewaysPermission(t *testing.T) {
	h := newResolverHost(t, client)
	h.giveOutsideAccess(client)
	h.sendQuery(client, "www.example.")
	h.answerQuery(h.takeDatagram(), namequery.StatusNotInternal)
	var permissions []bool
	requestPermission := func() {
		h.RequestUpstreamPermission(h.now, h.forwardedTokens[0], func(isPermitted bool) { permissions = append(permissions, isPermitted) }, h)
	}
	for _, status := range []namequery.Status{namequery.StatusNotInternal, namequery.StatusNotFound, namequery.StatusRefused} {
		requestPermission()
		h.answerQuery(h.takeDatagram(), status)
	}
	requestPermission()
	h.advance(2 * time.Second)
	require.Equal(t, []bool{true, false, false, false}, permissions)
	require.Len(t, h.forwardedTokens, 1)
	require.Empty(t, h.takeDeliveries())
}

func TestNameInASearchDomainWithoutAnUpstreamDoesNotEndTheSearch(t *testing.T) {
	h := newResolverHost(t, client)
	message := client.BuildMessage()
	message.Addresses[0].SearchDomain = "corp.example"
	h.applyPort(message)
	for name, expected := range map[string]string{
		"db.Corp.example.": "NXDOMAIN", "front.balancer.corp.example.": "NXDOMAIN", "db.xcorp.example.": "REFUSED",
	} {
		h.sendQuery(client, name)
		require.Equal(t, expected, h.takeResponse(client), name)
	}
}

// answerAtUpstream passes a query of client to the upstream, which answers with responseCode and records.
func (h *resolverHost) answerAtUpstream(recordType uint16, responseCode int, records ...string) {
	h.send(client, buildQueryPacket(h.t, client, "alias.example.", recordType))
	for _, query := range h.takeDatagrams() {
		h.answerQuery(query, namequery.StatusNotInternal)
	}
	answer := &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: responseCode}}
	for _, text := range records {
		record, err := dns.NewRR(text)
		require.NoError(h.t, err)
		answer.Answer = append(answer.Answer, record)
	}
	h.FinishUpstreamQuery(h.now, h.forwardedTokens[len(h.forwardedTokens)-1], h.lastForwarded.BuildUpstreamResponse(answer), false, h)
}

func TestAliasForANameOfTheTenantIsResolvedInTheTenant(t *testing.T) {
	const privateName, publicName = "11.0.0.10.in-addr.arpa.", "1.100.51.198.in-addr.arpa."
	for name, test := range map[string]struct {
		recordType   uint16
		responseCode int
		records      []string
		// status and recordData are the gateway's answer about the alias's target.
		status     namequery.Status
		recordData string
		expected   string
	}{
		"private reverse name": {
			dns.TypePTR, dns.RcodeSuccess, []string{"alias.example. CNAME " + privateName, privateName + " PTR operator.example."},
			namequery.StatusFound, "db", "NOERROR " + privateName + " db.internal.",
		},
		"private reverse name outside the subnets": {
			dns.TypePTR, dns.RcodeSuccess, []string{"alias.example. CNAME " + privateName, privateName + " PTR operator.example."},
			namequery.StatusNotInternal, "", "NOERROR " + privateName,
		},
		"name that only the tenant has": {
			dns.TypeA, dns.RcodeNameError, []string{"alias.example. CNAME next.example.", "Next.example. CNAME db.internal."},
			namequery.StatusFound, "\x0a\x00\x00\x0b", "NOERROR next.example. db.internal. 10.0.0.11",
		},
		"name that only the operator has": {
			dns.TypeA, dns.RcodeSuccess,
			[]string{"alias.example. CNAME vault.internal.", "vault.internal. CNAME vault.example.", "vault.example. A 192.0.2.1"},
			namequery.StatusNotFound, "", "NOERROR vault.internal.",
		},
		"public reverse name": {
			dns.TypePTR, dns.RcodeSuccess, []string{"alias.example. CNAME " + publicName, publicName + " PTR mail.example."},
			namequery.StatusNotInternal, "", "NOERROR " + publicName + " mail.example.",
		},
		"public reverse name in a subnet": {
			dns.TypePTR, dns.RcodeSuccess, []string{"alias.example. CNAME " + publicName, publicName + " PTR mail.example."},
			namequery.StatusFound, "db", "NOERROR " + publicName + " db.internal.",
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newResolverHost(t, client)
			h.giveOutsideAccess(client)
			h.answerAtUpstream(test.recordType, test.responseCode, test.records...)
			for _, query := range h.takeDatagrams() {
				h.answerQuery(query, test.status, []byte(test.recordData)...)
			}
			require.Equal(t, test.expected, h.takeResponse(client))
			require.Len(t, h.forwardedTokens, 1)
		})
	}
}

func TestLoopOfAliasesIsPassedOn(t *testing.T) {
	h := newResolverHost(t, client)
	h.giveOutsideAccess(client)
	h.answerAtUpstream(dns.TypeA, dns.RcodeServerFailure, "alias.example. CNAME next.example.", "next.example. CNAME alias.example.")
	require.Equal(t, "SERVFAIL next.example. alias.example.", h.takeResponse(client))
}
