package input

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func getError[T any](_ T, err error) error { return err }

func TestInvalidValueIsRefusedWithACorrection(t *testing.T) {
	const field = "field"
	for expectedReason, err := range map[string]error{
		"use 10.0.0.5":     getError(ParseAddress(field, "::ffff:10.0.0.5")),
		"use fe80::1":      getError(ParseAddress(field, "fe80::1%eth0")),
		"leading zeros":    getError(ParseAddress(field, "010.0.0.5")),
		"use 10.0.0.0/24":  getError(ParsePrefix(field, "10.0.0.5/24")),
		"use 10.0.0.5/32":  getError(ParsePrefix(field, "10.0.0.5")),
		"use 10.0.0.0/8":   getError(ParsePrefix(field, "::ffff:10.0.0.0/104")),
		"use 80-443":       getError(parsePortRange(field, "443-80")),
		"from 0 to 65535":  getError(parsePortRange(field, "65536")),
		"unicast Ethernet": getError(ParseMAC(field, "01:00:5e:00:00:01")),
		"must be 1 to 63":  getError(NormalizeName(field, strings.Repeat("a", MaxNameLength+1))),
		"one domain name":  getError(ParseDomain(field, "a..example")),
	} {
		var refusal *Error
		require.ErrorAs(t, err, &refusal, expectedReason)
		require.Equal(t, InvalidArgument, refusal.Code)
		require.Equal(t, field, refusal.Field)
		require.Contains(t, refusal.Reason, expectedReason)
	}
}

func TestTagsAreTrimmedSortedAndUnique(t *testing.T) {
	tags, err := NormalizeTags("tags", []string{"web ", "\uFEFFdb", "web"}, MaxTagsPerPort)
	require.NoError(t, err)
	require.Equal(t, []string{"db", "web"}, tags)
}

func TestDNSServersKeepTheirOrder(t *testing.T) {
	servers, err := ParseDNSServers(netip.MustParsePrefix("10.0.0.0/24"), []string{"10.0.0.9", "10.0.0.2", "10.0.0.9"})
	require.NoError(t, err)
	require.Equal(t, []string{"10.0.0.9", "10.0.0.2"}, FormatList(servers, netip.Addr.String))
}

func TestParseProtocolReversesFormatProtocol(t *testing.T) {
	for number := range 256 {
		parsed, err := ParseProtocol("protocol", FormatProtocol(uint8(number)))
		require.NoError(t, err)
		require.EqualValues(t, number, parsed)
	}
}
