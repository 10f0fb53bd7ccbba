package input

import (
	"cmp"
	"net/netip"
	"strconv"

	"fathom.example/fathom/internal/model/feature"
)

// IP protocol numbers.
const (
	protocolAny          = 0
	protocolICMP         = 1
	protocolIGMP         = 2
	protocolTCP          = 6
	protocolUDP          = 17
	protocolIPv6Routing  = 43
	protocolIPv6Fragment = 44
	protocolGRE          = 47
	protocolESP          = 50
	protocolAH           = 51
	protocolICMPv6       = 58
	protocolIPv6Options  = 60
	protocolSCTP         = 132
)

// protocolNames has the canonical name of a number before its aliases.
var protocolNames = []struct {
	name         string
	number       uint8
	firstVersion feature.Version
}{
	{"any", protocolAny, feature.Version1},
	{"tcp", protocolTCP, feature.Version1},
	{"udp", protocolUDP, feature.Version1},
	{"icmp", protocolICMP, feature.Version1},
	{"icmpv6", protocolICMPv6, feature.Version1},
	{"gre", protocolGRE, feature.Version2},
	{"esp", protocolESP, feature.Version2},
	{"ah", protocolAH, feature.Version2},
	{"sctp", protocolSCTP, feature.Version2},
	{"all", protocolAny, feature.Version2},
	{"icmp6", protocolICMPv6, feature.Version2},
	{"ipv6-icmp", protocolICMPv6, feature.Version2},
}

// ParseProtocol parses a protocol name or number. It returns 0 for "any" and for the empty string.
func ParseProtocol(field, value string) (uint8, error) {
	return parseProtocolOfVersion(field, value, feature.Latest)
}

func parseProtocolOfVersion(field, value string, version feature.Version) (uint8, error) {
	keyword := cmp.Or(NormalizeKeyword(value), "any")
	for _, protocol := range protocolNames {
		if protocol.name == keyword && protocol.firstVersion > version {
			return 0, NewInvalidError(field, value, "is valid once the cluster's upgrade is complete; until then use %s",
				formatProtocolOfVersion(protocol.number, version))
		}
		if protocol.name == keyword {
			return protocol.number, nil
		}
	}
	if number, ok := parseDecimal(keyword, 8); ok && number != 0 {
		return uint8(number), nil
	}
	return 0, NewInvalidError(field, value,
		"must be any, tcp, udp, icmp, icmpv6, gre, esp, ah, sctp or a number from 1 to 255")
}

// FormatProtocol is the inverse of ParseProtocol.
func FormatProtocol(number uint8) string { return formatProtocolOfVersion(number, feature.Latest) }

func formatProtocolOfVersion(number uint8, version feature.Version) string {
	for _, protocol := range protocolNames {
		if protocol.number == number && protocol.firstVersion <= version {
			return protocol.name
		}
	}
	return strconv.Itoa(int(number))
}

// checkTransportProtocol refuses the IPv6 extension headers, which the firewall skips to find a packet's protocol.
func checkTransportProtocol(protocol uint8) error {
	if protocol == protocolIPv6Routing || protocol == protocolIPv6Fragment || protocol == protocolIPv6Options {
		return NewInvalidError("protocol", protocol,
			"is an IPv6 extension header and can never match; the firewall sees the protocol after it")
	}
	return nil
}

// nonPeerRanges lists the addresses that are never the peer of a packet between ports.
var nonPeerRanges = []struct {
	prefix netip.Prefix
	reason string
}{
	{netip.MustParsePrefix("0.0.0.0/32"), "it is the unspecified address; for all addresses use 0.0.0.0/0"},
	{netip.MustParsePrefix("::/128"), "it is the unspecified address; for all addresses use ::/0"},
	{netip.MustParsePrefix("224.0.0.0/4"), "multicast is not forwarded"},
	{netip.MustParsePrefix("ff00::/8"), "multicast is not forwarded"},
	{netip.MustParsePrefix("255.255.255.255/32"), "broadcast is not forwarded"},
}

// CheckPacketProtocol refuses a protocol that no packet with this address, the value of field, can have.
func CheckPacketProtocol(field string, address netip.Addr, protocol uint8) error {
	if reason := describeFamilyMismatch(address, protocol); reason != "" {
		return NewInvalidError(field, address, "%s", reason)
	}
	return checkTransportProtocol(protocol)
}

// describeFamilyMismatch returns "" if protocol exists in the family of address.
func describeFamilyMismatch(address netip.Addr, protocol uint8) string {
	switch {
	case protocol == protocolICMP && address.Is6():
		return "protocol icmp is IPv4 only; for IPv6 use icmpv6"
	case protocol == protocolIGMP && address.Is6():
		return "protocol 2 (IGMP) is IPv4 only"
	case protocol == protocolICMPv6 && address.Is4():
		return "protocol icmpv6 is IPv6 only; for IPv4 use icmp"
	}
	return ""
}

// CheckMatchable refuses a peer prefix, the value of field, that no packet of protocol can have.
func CheckMatchable(field string, prefix netip.Prefix, protocol uint8) error {
	reason := describeFamilyMismatch(prefix.Addr(), protocol)
	if !prefix.Addr().IsGlobalUnicast() {
		for _, excluded := range nonPeerRanges {
			if excluded.prefix.Contains(prefix.Addr()) && excluded.prefix.Bits() <= prefix.Bits() {
				reason = excluded.reason
			}
		}
	}
	if reason == "" {
		return nil
	}
	err := NewInvalidError(field, prefix, "can never match: %s", reason)
	if prefix.IsSingleIP() && prefix.Addr().IsUnspecified() {
		// The advice of feature version 4 would make a deny rule block every peer.
		return replaceReason(err, "can never match: it is the unspecified address, which no peer has; remove it, "+
			"and remove the rule if it has no other peer")
	}
	return err
}
