package netipcodec

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodingIsStable(t *testing.T) {
	require.Equal(t, []byte{10, 1, 0, 0, 16}, Encode(netip.MustParsePrefix("10.1.0.0/16")))
	require.Equal(t, []byte{10, 1, 0, 2, 0xc1, 0x17}, Encode(netip.MustParseAddrPort("10.1.0.2:6081")))
}

func TestDecodingReversesEncoding(t *testing.T) {
	for _, text := range []string{"10.1.0.0", "fd00::"} {
		address := netip.MustParseAddr(text)
		prefix, err := DecodePrefix(Encode(netip.PrefixFrom(address, 16)))
		require.NoError(t, err)
		require.Equal(t, text+"/16", prefix.String())
		endpoint, err := DecodeAddrPort(Encode(netip.AddrPortFrom(address, 6081)))
		require.NoError(t, err)
		require.Equal(t, netip.AddrPortFrom(address, 6081), endpoint)
	}
}

func TestMalformedEncodingIsRefused(t *testing.T) {
	for _, encoded := range [][]byte{nil, {0}, {0, 0}, {10, 0, 0, 0}, {10, 0, 0, 0, 33}} {
		_, err := DecodePrefix(encoded)
		require.Error(t, err, "%x", encoded)
		_, err = DecodeAddrPort(encoded)
		require.Error(t, err, "%x", encoded)
	}
}
