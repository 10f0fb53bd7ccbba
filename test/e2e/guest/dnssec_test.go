package guest

import (
	"crypto"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// signedRoot is an upstream with a signed root zone that has no delegation.
type signedRoot struct {
	key *dns.DNSKEY
	// answers has the only set of records of each name.
	answers map[string][]dns.RR
	// denial proves that no name precedes www.zone., which includes internal. and arpa.
	denial []dns.RR
}

func newSignedRoot(t *testing.T) *signedRoot {
	key := &dns.DNSKEY{
		Hdr:   dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET, Ttl: 3600},
		Flags: dns.ZONE | dns.SEP, Protocol: 3, Algorithm: dns.ECDSAP256SHA256,
	}
	privateKey, err := key.Generate(256)
	require.NoError(t, err)
	signRecords := func(texts ...string) (records []dns.RR) {
		for _, text := range texts {
			record, err := dns.NewRR(text)
			require.NoError(t, err)
			records = append(records, record)
		}
		now := uint32(time.Now().Unix())
		signature := &dns.RRSIG{
			Hdr: dns.RR_Header{Ttl: 3600}, Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: ".", Inception: now - 3600, Expiration: now + 3600,
		}
		require.NoError(t, signature.Sign(privateKey.(crypto.Signer), records))
		return append(records, signature)
	}
	forged := signRecords("xforged.zone. A 198.18.0.1")
	forged[0].(*dns.A).A = net.IPv4(198, 18, 0, 2)
	var large []string
	for number := range 200 {
		large = append(large, fmt.Sprint("xlarge.zone. A 198.18.1.", number))
	}
	return &signedRoot{
		key: key,
		answers: map[string][]dns.RR{
			".": signRecords(key.String()), "www.zone.": signRecords("www.zone. A 198.18.0.1"),
			"xforged.zone.": forged, "xlarge.zone.": signRecords(large...),
		},
		denial: slices.Concat(signRecords(". SOA a. b. 1 1 1 1 3600"), signRecords(". NSEC www.zone. NS SOA RRSIG NSEC DNSKEY")),
	}
}

// ServeDNS implements dns.Handler.
func (r *signedRoot) ServeDNS(writer dns.ResponseWriter, request *dns.Msg) {
	const maxDatagramLength = 1232
	question, response := request.Question[0], new(dns.Msg).SetReply(request).SetEdns0(maxDatagramLength, true)
	response.RecursionAvailable = true
	if records := r.answers[question.Name]; len(records) > 0 && records[0].Header().Rrtype == question.Qtype {
		response.Answer = records
	} else {
		response.Rcode, response.Ns = dns.RcodeNameError, r.denial
	}
	response = response.Copy() // Packing writes to the records.
	if writer.LocalAddr().Network() == "udp" {
		response.Truncate(maxDatagramLength)
	}
	_ = writer.WriteMsg(response) // The client detects a failure.
}

func TestValidatingResolverInAGuestResolvesOutsideAndInternalNames(t *testing.T) {
	c := startCluster(t, "")
	root := newSignedRoot(t)
	c.hosts[0].serveUpstream(root)
	vm := c.hosts[0].startGuest(10)
	c.runFathom("port create db --tenant acme --address 10.0.1.5,fd00:1::5")
	c.giveOutsideAccess(vm)
	vm.waitForResolver()
	vm.startUnbound("server:", "aggressive-nsec: yes", fmt.Sprintf("trust-anchor: %q\n", strings.Join(strings.Fields(root.key.String()), " ")))
	// The internal names follow a.missing, whose cached denial covers them.
	for _, test := range []struct{ question, expected string }{
		{"www.zone", `NOERROR.* ad;.*198.18.0.1`},
		{"xlarge.zone", `NOERROR.* ad;.*ANSWER: 200`},
		{"a.missing", `NXDOMAIN.* ad;`},
		{"db.internal", `NOERROR.*10.0.1.5`},
		{"-x 10.0.1.5", `NOERROR.*db.internal`},
		{"-x fd00:1::5", `NOERROR.*db.internal`},
		{"missing.internal", "NXDOMAIN"},
		{"xforged.zone", "SERVFAIL"},
	} {
		assert.Regexp(t, test.expected, vm.runDig("@127.0.0.1 %s", test.question), test.question)
	}
}
