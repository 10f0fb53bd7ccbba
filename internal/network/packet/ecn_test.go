package packet

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecapsulationFollowsRFC6040(t *testing.T) {
	const drop ECN = 4
	codepoints := []ECN{ECNNotCapable, ECNCapable0, ECNCapable1, ECNCongestion}
	// A row is an inner codepoint, and a column an outer one.
	expected := [][]ECN{
		{ECNNotCapable, ECNNotCapable, ECNNotCapable, drop},
		{ECNCapable0, ECNCapable0, ECNCapable1, ECNCongestion},
		{ECNCapable1, ECNCapable1, ECNCapable1, ECNCongestion},
		{ECNCongestion, ECNCongestion, ECNCongestion, ECNCongestion},
	}
	for _, text := range []string{"10.0.0.1:1", "[fd00::1]:1"} {
		address := netip.MustParseAddrPort(text)
		for row, inner := range codepoints {
			for column, outer := range codepoints {
				data := AppendUDP(nil, address, address, nil)
				SetECN(data, inner)
				actual := drop
				if DecapsulateECN(data, outer) {
					actual = GetECN(data)
				}
				require.Equal(t, expected[row][column], actual, "inner %d, outer %d", inner, outer)
				require.True(t, address.Addr().Is6() || Sum(data[:IPv4HeaderLength], 0) == 0xffff, "header checksum")
			}
		}
	}
}
