package dnscodec

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"fathom.example/fathom/internal/network/namequery"
)

const (
	// Domain is the parent of all internal names.
	Domain = "internal"

	internalZone  = Domain + "."
	balancerLabel = "balancer"
)

// Responder says who answers a query.
type Responder uint8

// Responders.
const (
	// ResponderAgent is for a name whose answer is the same in every tenant. See Query.BuildLocalResponse.
	ResponderAgent Responder = iota
	// ResponderGateway is for a name that may be the tenant's. See Query.BuildGatewayResponse.
	ResponderGateway
	// ResponderUpstream is for every other name. A gateway must permit each query, since the host's copy of the port may be stale.
	ResponderUpstream
)

// Target is what the name of a query means.
type Target struct {
	Responder Responder
	// GatewayQuestion is valid unless Responder is ResponderAgent.
	GatewayQuestion namequery.Question
	// zone is the owner of the SOA record of a negative answer, or empty if that has none.
	zone string
	// hasChildren is true for a name that exists even without records, since NXDOMAIN would deny all names below it (RFC 8020).
	hasChildren bool
	// isPublicReverse is true for a reverse name that the upstream may answer, unless it is the tenant's.
	isPublicReverse bool
}

var upstreamTarget = Target{Responder: ResponderUpstream, GatewayQuestion: namequery.UpstreamQuestion}

// isPrivate reports whether the upstream's records of the name are hidden from every tenant.
func (target Target) isPrivate() bool {
	return target.Responder != ResponderUpstream && !target.isPublicReverse
}

// privatePrefixes are the ranges whose reverse zones no query may leave (RFC 6303, RFC 7793). The upstream may have the
// operator's names in them.
var privatePrefixes = func() (prefixes []netip.Prefix) {
	for text := range strings.FieldsSeq("0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 " +
		"192.168.0.0/16 ::/127 fc00::/7 fe80::/10") {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}()

// classifyName requires a name in lower case.
func classifyName(name string, recordType uint16) Target {
	labels := dns.SplitDomainName(name)
	slices.Reverse(labels)
	switch {
	case len(labels) > 0 && labels[0] == Domain:
		return classifyInternalName(labels[1:], recordType)
	case len(labels) > 2 && labels[0] == "arpa" && (labels[1] == "in-addr" || labels[1] == "ip6"):
		return classifyReverseName(labels)
	case len(labels) == 1 && (recordType == dns.TypeA || recordType == dns.TypeAAAA):
		// A client asks this after its search domain has failed, so the label is a misspelled or deleted internal name.
		return Target{Responder: ResponderAgent}
	}
	return upstreamTarget
}

// classifyInternalName takes the labels below Domain, from right to left.
func classifyInternalName(labels []string, recordType uint16) Target {
	target := Target{zone: internalZone, hasChildren: len(labels) == 0 || len(labels) == 1 && labels[0] == balancerLabel}
	question := &target.GatewayQuestion
	if len(labels) == 2 && labels[0] == balancerLabel {
		question.Kind, labels = namequery.KindBalancer, labels[1:]
	}
	// No resource has a name with a character that needs an escape.
	if len(labels) != 1 || strings.Contains(labels[0], `\`) {
		return target
	}
	target.Responder, question.Label = ResponderGateway, labels[0]
	switch recordType {
	case dns.TypeA, dns.TypeANY: // One set of records is a valid answer to ANY (RFC 8482).
		question.Type = namequery.TypeIPv4
	case dns.TypeAAAA:
		question.Type = namequery.TypeIPv6
	default:
		question.Type = namequery.TypeExistence
	}
	return target
}

// classifyReverseName takes all labels, from right to left.
func classifyReverseName(labels []string) Target {
	// The zone is a /24 or a /64, or the name of a shorter prefix.
	prefix, digitCount := parseReverseLabels(labels[2:], labels[1] == "in-addr")
	if digitCount == 0 {
		return upstreamTarget
	}
	zoneDigitCount := 16
	if prefix.Addr().Is4() {
		zoneDigitCount = 3
	}
	isExact := 2+digitCount == len(labels)
	zoneLabels := labels[:2+min(digitCount, zoneDigitCount)]
	slices.Reverse(zoneLabels)
	target := Target{
		zone: strings.Join(zoneLabels, ".") + ".", hasChildren: isExact && !prefix.IsSingleIP(),
		isPublicReverse: !slices.ContainsFunc(privatePrefixes, func(private netip.Prefix) bool {
			return private.Bits() <= prefix.Bits() && private.Contains(prefix.Addr())
		}),
	}
	if isExact && prefix.IsSingleIP() {
		target.Responder = ResponderGateway
		target.GatewayQuestion = namequery.Question{Type: namequery.TypeReverse, Address: prefix.Addr()}
	} else if target.isPublicReverse {
		target.Responder = ResponderGateway
		target.GatewayQuestion = namequery.Question{Type: namequery.TypeSubnetOverlap, Prefix: prefix}
	}
	return target
}

// parseReverseLabels returns the prefix that the leading digitCount of labels spell, as decimal bytes or hexadecimal digits.
func parseReverseLabels(labels []string, isIPv4 bool) (prefix netip.Prefix, digitCount int) {
	base, digitBits, address := 16, 4, make([]byte, 16)
	if isIPv4 {
		base, digitBits, address = 10, 8, address[:4]
	}
	for ; digitCount < min(len(labels), 8*len(address)/digitBits); digitCount++ {
		digit, err := strconv.ParseUint(labels[digitCount], base, digitBits)
		if err != nil || len(labels[digitCount]) > 1 && labels[digitCount][0] == '0' {
			break
		}
		offset := digitCount * digitBits
		address[offset/8] |= byte(digit) << (8 - digitBits - offset%8)
	}
	parsed, _ := netip.AddrFromSlice(address)
	return netip.PrefixFrom(parsed, digitCount*digitBits), digitCount
}

// formatInternalName returns the absolute name of a resource.
func formatInternalName(kind namequery.Kind, label string) string {
	if kind == namequery.KindBalancer {
		return label + "." + balancerLabel + "." + internalZone
	}
	return label + "." + internalZone
}
