package external

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

// The spaces follow IANA's registries of special-purpose addresses (RFC 6890).
var (
	// privateSpaces are the private, shared, unique local and site-local ones.
	privateSpaces = parsePrefixes("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7", "fec0::/10")
	// reservedSpaces hold the addresses that netip takes for global unicast although no router forwards them.
	reservedSpaces = parsePrefixes("0.0.0.0/8", "240.0.0.0/4", "::/96")
	// specialSpaces are for protocol assignments (with Teredo), benchmarks, 6to4 and its relays. They lead into the operator's own
	// network, or to an embedded IPv4 address. NAT64 and the other such IPv6 spaces are outside globalSpaces.
	specialSpaces       = parsePrefixes("192.0.0.0/24", "198.18.0.0/15", "192.88.99.0/24", "2001::/23", "2002::/16")
	documentationSpaces = parsePrefixes("192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24", "2001:db8::/32", "3fff::/20")
	globalSpaces        = parsePrefixes("0.0.0.0/0", "2000::/3")
)

// addressClass is the index of a list of spaces in indexSpaces. The first list that has an address decides.
type addressClass uint8

const (
	specialAddress addressClass = iota
	privateAddress
	documentationAddress
	globalAddress
)

type classifiedSpace struct {
	prefix netip.Prefix
	class  addressClass
}

// spacesByFirstOctet lets a packet's check skip all but a few spaces. It has both families.
var spacesByFirstOctet = indexSpaces()

func indexSpaces() (index [256][]classifiedSpace) {
	for class, prefixes := range [][]netip.Prefix{slices.Concat(reservedSpaces, specialSpaces), privateSpaces, documentationSpaces, globalSpaces} {
		for _, prefix := range prefixes {
			for offset := range 1 << max(8-prefix.Bits(), 0) {
				octet := int(getFirstOctet(prefix.Addr())) + offset
				index[octet] = append(index[octet], classifiedSpace{prefix, addressClass(class)})
			}
		}
	}
	return index
}

func getFirstOctet(address netip.Addr) byte {
	if address.Is4() {
		return address.As4()[0]
	}
	return address.As16()[0]
}

func classifyAddress(address netip.Addr) addressClass {
	if address.IsGlobalUnicast() && !isISATAP(address) {
		for _, space := range spacesByFirstOctet[getFirstOctet(address)] {
			if space.prefix.Contains(address) {
				return space.class
			}
		}
	}
	return specialAddress
}

// isISATAP reports whether address has an interface identifier of RFC 5214, which ends with an IPv4 address.
func isISATAP(address netip.Addr) bool {
	const marker, universalAndGroupBits = 0x00005efe, 0x03000000
	octets := address.As16()
	return binary.BigEndian.Uint32(octets[8:])&^universalAndGroupBits == marker
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// IsRoutable reports whether address is unicast, and neither link-local, loopback nor reserved.
func IsRoutable(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !containsAddress(reservedSpaces, address)
}

// HasPrivateAddress reports whether prefix contains an address that a pool allows only as a private destination.
func HasPrivateAddress(prefix netip.Prefix) bool {
	return slices.ContainsFunc(privateSpaces, prefix.Overlaps)
}

// AllowsPeer reports whether the pool's addresses may exchange packets with address, which is in no pool.
func (p *Pool) AllowsPeer(address netip.Addr) bool {
	switch classifyAddress(address) {
	case globalAddress:
		return true
	case privateAddress:
		return containsAddress(p.PrivateDestinations, address)
	case documentationAddress:
		// A pool without global addresses is not on the Internet. In a test network, these spaces stand for that.
		return classifyAddress(p.Prefix.Addr()) != globalAddress
	default:
		return false
	}
}
