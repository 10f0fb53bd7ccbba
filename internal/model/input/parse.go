package input

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"fathom.example/fathom/internal/model/feature"
)

// Trim removes surrounding white space and byte order marks.
func Trim(value string) string {
	isGraphicASCII := func(character byte) bool { return '!' <= character && character <= '~' }
	if value != "" && isGraphicASCII(value[0]) && isGraphicASCII(value[len(value)-1]) {
		return value
	}
	return strings.TrimFunc(value, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
}

// trimForVersion is Trim for a value in which a byte order mark is refused before feature version 4.
func trimForVersion(value string, version feature.Version) string {
	if version < feature.Version4 {
		return strings.TrimSpace(value)
	}
	return Trim(value)
}

// NormalizeKeyword returns value trimmed and in lowercase.
func NormalizeKeyword(value string) string { return strings.ToLower(Trim(value)) }

// NormalizeName validates a resource name or tag and removes surrounding white space.
func NormalizeName(field, value string) (string, error) {
	name := Trim(value)
	if name == "" {
		return "", NewInvalidError(field, value, "is required")
	}
	for i, r := range name {
		isAlphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		if i >= MaxNameLength || !isAlphanumeric && (i == 0 || r != '-' && r != '_' && r != '.') {
			return "", NewInvalidError(field, value,
				"must be 1 to %d ASCII letters, digits, '-', '_' or '.', and start with a letter or digit",
				MaxNameLength)
		}
	}
	return name, nil
}

// ParseAddress parses an IP address, and refuses ambiguous spellings.
func ParseAddress(field, value string) (netip.Addr, error) {
	address, err := netip.ParseAddr(Trim(value))
	switch {
	case err != nil:
		return netip.Addr{}, NewInvalidError(field, value,
			"must be an IP address such as 10.0.0.5 or fd00::5, without a prefix length or leading zeros in IPv4")
	case address.Is4In6():
		return netip.Addr{}, NewInvalidError(field, value, "is an IPv4-mapped address; use %s", address.Unmap())
	case address.Zone() != "":
		return netip.Addr{}, NewInvalidError(field, value, "has a zone; use %s", address.WithZone(""))
	}
	return address, nil
}

// ParsePrefix parses an IP prefix, and refuses ambiguous spellings.
func ParsePrefix(field, value string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(Trim(value))
	switch {
	case err != nil:
		if address, err := ParseAddress(field, value); err == nil {
			return netip.Prefix{}, NewInvalidError(
				field, value, "has no prefix length; for one address use %s/%d", address, address.BitLen(),
			)
		}
		return netip.Prefix{}, NewInvalidError(field, value,
			"must be a prefix such as 10.0.0.0/24 or fd00::/64, without leading zeros in IPv4")
	case prefix.Addr().Is4In6() || prefix != prefix.Masked():
		return netip.Prefix{}, newAmbiguousPrefixError(field, value, prefix)
	}
	return prefix, nil
}

// newAmbiguousPrefixError refuses a prefix that is IPv4-mapped or has host bits. It never suggests the prefix of all addresses,
// because a user who follows that advice in a deny rule blocks every peer.
func newAmbiguousPrefixError(field, value string, prefix netip.Prefix) error {
	const mappedRangeBits = 96
	address := prefix.Addr()
	err := NewInvalidError(field, value, "has host bits set; use %s", prefix.Masked())
	if address.Is4In6() && prefix.Bits() >= mappedRangeBits {
		canonical := netip.PrefixFrom(address.Unmap(), prefix.Bits()-mappedRangeBits).Masked()
		err = NewInvalidError(field, value, "is an IPv4-mapped prefix; use %s", canonical)
	}
	switch {
	case address.Is4In6() && prefix.Bits() <= mappedRangeBits:
		return replaceReason(err, "is IPv4-mapped, and no packet has such an address; remove it, or write the IPv4 prefix that you mean")
	case prefix.Bits() == 0:
		return replaceReason(err, "has host bits set, and the length 0 matches every address; for one address use %s/%d",
			address, address.BitLen())
	}
	return err
}

// ParseMAC parses a unicast Ethernet address.
func ParseMAC(field, value string) (net.HardwareAddr, error) {
	mac, err := net.ParseMAC(Trim(value))
	if err != nil || len(mac) != 6 || mac[0]&1 != 0 || [6]byte(mac) == [6]byte{} {
		return nil, NewInvalidError(field, value,
			"must be a non-zero unicast Ethernet address such as 02:00:00:00:00:01")
	}
	return mac, nil
}

// parseDecimal refuses leading zeros, which other tools read as octal.
func parseDecimal(text string, bitSize int) (uint64, bool) {
	number, err := strconv.ParseUint(text, 10, bitSize)
	return number, err == nil && (len(text) == 1 || text[0] != '0')
}

func parsePortRange(field, value string) (uint32, error) {
	firstText, lastText, isRange := strings.Cut(value, "-")
	if !isRange {
		lastText = firstText
	}
	first, isFirstValid := parseDecimal(Trim(firstText), 16)
	last, isLastValid := parseDecimal(Trim(lastText), 16)
	switch {
	case !isFirstValid || !isLastValid:
		return 0, NewInvalidError(
			field, value, "must be a port from 0 to 65535 or a range such as 8000-8999, without leading zeros",
		)
	case first > last:
		return 0, NewInvalidError(field, value, "is a descending range; use %d-%d", last, first)
	}
	return uint32(first<<16 | last), nil
}

func appendPortRange(packed uint32, text []byte) []byte {
	first := uint64(packed >> 16)
	last := uint64(uint16(packed))
	text = strconv.AppendUint(text, first, 10)
	if first == last {
		return text
	}
	return strconv.AppendUint(append(text, '-'), last, 10)
}

func formatPortRange(packed uint32) string { return string(appendPortRange(packed, nil)) }

// parseChoice reports whether value is the keyword ifTrue rather than ifFalse.
func parseChoice(field, value, ifFalse, ifTrue string) (bool, error) {
	keyword := NormalizeKeyword(value)
	if keyword != ifFalse && keyword != ifTrue {
		return false, NewInvalidError(field, value, "must be %s or %s", ifFalse, ifTrue)
	}
	return keyword == ifTrue, nil
}

// ParseList parses at most maximum values.
func ParseList[T any](
	field string, values []string, maximum int, parse func(field, value string) (T, error),
) ([]T, error) {
	if err := CheckListLength(field, len(values), maximum); err != nil {
		return nil, err
	}
	elements := slices.Grow([]T(nil), len(values))
	for _, value := range values {
		element, err := parse(field, value)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}

// NormalizeTags validates at most maximum tags, and returns them sorted and without duplicates.
func NormalizeTags(field string, values []string, maximum int) ([]string, error) {
	tags, err := ParseList(field, values, maximum, NormalizeName)
	slices.Sort(tags)
	return slices.Compact(tags), err
}

// FormatList converts each element to a string.
func FormatList[T any](elements []T, format func(T) string) []string {
	values := slices.Grow([]string(nil), len(elements))
	for _, element := range elements {
		values = append(values, format(element))
	}
	return values
}

// CheckListLength refuses a list of more than maximum elements.
func CheckListLength(field string, length, maximum int) error {
	if length > maximum {
		return NewInvalidError(field, length, "too many elements; the limit is %d", maximum)
	}
	return nil
}

// DropNextHop is the next hop of a route that drops. No port can have this name.
const DropNextHop = "drop"

// NormalizeNextHop validates a port name or DropNextHop.
func NormalizeNextHop(value string) (string, error) {
	if NormalizeKeyword(value) == DropNextHop {
		return DropNextHop, nil
	}
	return NormalizeName("next_hop", value)
}
