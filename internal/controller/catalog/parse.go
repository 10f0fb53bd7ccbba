package catalog

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"fathom.example/fathom/internal/model"
)

// trimInput removes surrounding white space and byte order marks.
func trimInput(value string) string {
	return strings.TrimFunc(value, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
}

func normalizeKeyword(value string) string { return strings.ToLower(trimInput(value)) }

// NormalizeName validates a resource name or tag and removes surrounding white space.
func NormalizeName(field, value string) (string, error) {
	name := trimInput(value)
	if name == "" {
		return "", newInvalidError(field, value, "is required")
	}
	for i, r := range name {
		isAlphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		if i >= MaxNameLength || !isAlphanumeric && (i == 0 || r != '-' && r != '_' && r != '.') {
			return "", newInvalidError(field, value,
				"must be 1 to %d ASCII letters, digits, '-', '_' or '.', and start with a letter or digit", MaxNameLength)
		}
	}
	return name, nil
}

// ParseAddress parses an IP address, and refuses ambiguous spellings.
func ParseAddress(field, value string) (netip.Addr, error) {
	address, err := netip.ParseAddr(trimInput(value))
	switch {
	case err != nil:
		return netip.Addr{}, newInvalidError(field, value,
			"must be an IP address such as 10.0.0.5 or fd00::5, without a prefix length or leading zeros in IPv4")
	case address.Is4In6():
		return netip.Addr{}, newInvalidError(field, value, "is an IPv4-mapped address; use %s", address.Unmap())
	case address.Zone() != "":
		return netip.Addr{}, newInvalidError(field, value, "has a zone; use %s", address.WithZone(""))
	}
	return address, nil
}

// ParsePrefix parses an IP prefix, and refuses ambiguous spellings.
func ParsePrefix(field, value string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(trimInput(value))
	switch {
	case err != nil:
		if address, err := ParseAddress(field, value); err == nil {
			return netip.Prefix{}, newInvalidError(field, value, "has no prefix length; for one address use %s/%d", address, address.BitLen())
		}
		return netip.Prefix{}, newInvalidError(field, value,
			"must be a prefix such as 10.0.0.0/24 or fd00::/64, without leading zeros in IPv4")
	case prefix.Masked().Addr().Is4In6():
		canonical := netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96).Masked()
		return netip.Prefix{}, newInvalidError(field, value, "is an IPv4-mapped prefix; use %s", canonical)
	case prefix != prefix.Masked():
		return netip.Prefix{}, newInvalidError(field, value, "has host bits set; use %s", prefix.Masked())
	}
	return prefix, nil
}

// ParseMAC parses a unicast Ethernet address.
func ParseMAC(field, value string) (net.HardwareAddr, error) {
	mac, err := net.ParseMAC(trimInput(value))
	if err != nil || len(mac) != 6 || mac[0]&1 != 0 || [6]byte(mac) == [6]byte{} {
		return nil, newInvalidError(field, value, "must be a non-zero unicast Ethernet address such as 02:00:00:00:00:01")
	}
	return mac, nil
}

// IP protocol numbers that have ports.
const (
	protocolTCP = 6
	protocolUDP = 17
)

var protocolNames = map[uint8]string{0: "any", 1: "icmp", protocolTCP: "tcp", protocolUDP: "udp", 58: "icmpv6"}

// ParseProtocol parses a protocol name or number. It returns 0 for "any" and for the empty string.
func ParseProtocol(field, value string) (uint8, error) {
	keyword := cmp.Or(normalizeKeyword(value), "any")
	for number, name := range protocolNames {
		if name == keyword {
			return number, nil
		}
	}
	if number, ok := parseDecimal(keyword, 8); ok && number != 0 {
		return uint8(number), nil
	}
	return 0, newInvalidError(field, value, "must be any, tcp, udp, icmp, icmpv6 or a number from 1 to 255")
}

// FormatProtocol is the inverse of ParseProtocol.
func FormatProtocol(protocol uint8) string {
	return cmp.Or(protocolNames[protocol], strconv.Itoa(int(protocol)))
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
	first, isFirstValid := parseDecimal(trimInput(firstText), 16)
	last, isLastValid := parseDecimal(trimInput(lastText), 16)
	switch {
	case !isFirstValid || !isLastValid:
		return 0, newInvalidError(field, value, "must be a port from 0 to 65535 or a range such as 8000-8999, without leading zeros")
	case first > last:
		return 0, newInvalidError(field, value, "is a descending range; use %d-%d", last, first)
	}
	return model.PackPortRange(uint16(first), uint16(last)), nil
}

func formatPortRange(packed uint32) string {
	first, last := model.UnpackPortRange(packed)
	if first == last {
		return strconv.Itoa(int(first))
	}
	return fmt.Sprintf("%d-%d", first, last)
}

// parseChoice reports whether value is the keyword ifTrue rather than ifFalse.
func parseChoice(field, value, ifFalse, ifTrue string) (bool, error) {
	keyword := normalizeKeyword(value)
	if keyword != ifFalse && keyword != ifTrue {
		return false, newInvalidError(field, value, "must be %s or %s", ifFalse, ifTrue)
	}
	return keyword == ifTrue, nil
}

// parseList parses at most maximum values.
func parseList[T any](field string, values []string, maximum int, parse func(field, value string) (T, error)) ([]T, error) {
	if err := checkListLength(field, len(values), maximum); err != nil {
		return nil, err
	}
	var elements []T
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
	tags, err := parseList(field, values, maximum, NormalizeName)
	slices.Sort(tags)
	return slices.Compact(tags), err
}

// formatList converts each element to a string.
func formatList[T any](elements []T, format func(T) string) []string {
	values := slices.Grow([]string(nil), len(elements))
	for _, element := range elements {
		values = append(values, format(element))
	}
	return values
}

// updatableField is a field that an update operation can replace.
type updatableField struct {
	name     string
	hasValue bool
	// replace is called if the operation selects the field.
	replace func() error
}

func assignField[T any](field *T, value T) func() error {
	return func() error {
		*field = value
		return nil
	}
}

// replaceFields replaces the fields in updateFields or, if it is empty, those
// that have a value. A value that would be ignored is an error.
func replaceFields(updateFields []string, fields []updatableField) error {
	names := formatList(fields, func(field updatableField) string { return field.name })
	selected, err := parseList("update_fields", updateFields, len(fields), func(field, value string) (string, error) {
		name := normalizeKeyword(value)
		if !slices.Contains(names, name) {
			return "", newInvalidError(field, value, "must be one of %s", strings.Join(names, ", "))
		}
		return name, nil
	})
	if err != nil {
		return err
	}
	replacedCount := 0
	for _, field := range fields {
		if slices.Contains(selected, field.name) || len(selected) == 0 && field.hasValue {
			if err := field.replace(); err != nil {
				return err
			}
			replacedCount++
		} else if field.hasValue {
			return newInvalidError("update_fields", strings.Join(selected, ","), "does not list %s, which has a value", field.name)
		}
	}
	if replacedCount == 0 {
		return newInvalidError("update_fields", "", "the update changes nothing; set one of %s", strings.Join(names, ", "))
	}
	return nil
}
