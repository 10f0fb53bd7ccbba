package external

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPoolAllowsOnlyOrdinaryPeers(t *testing.T) {
	const (
		global        = "1.1.1.1 192.0.1.1 192.88.100.1 198.17.255.255 198.20.0.0 223.255.255.255 2001:200::1 2003::1 2600::5efe:1 3fff:1000::1"
		private       = "10.0.0.1 172.31.0.1 192.168.0.1 100.64.0.1 fd00::1 fec0::1"
		documentation = "192.0.2.1 198.51.100.1 203.0.113.1 2001:db8::1 3fff::1"
		special       = "0.1.2.3 127.0.0.1 169.254.169.254 192.0.0.8 192.0.0.170 192.88.99.1 198.18.0.1 198.19.255.255 224.0.0.1 240.0.0.1 " +
			"255.255.255.255 :: ::1 ::1.1.1.1 ::ffff:1.1.1.1 ::ffff:10.0.0.1 ::ffff:0:10.0.0.1 64:ff9b::10.0.0.1 64:ff9b::1.1.1.1 64:ff9b:1::1 " +
			"100::1 100:0:0:1::1 2001::1 2001:2::1 2001:10::1 2001:1ff::1 2002:a00:1::1 2600::5efe:10.0.0.1 2600::200:5efe:1.1.1.1 " +
			"fd00::5efe:10.0.0.1 4000::1 5f00::1 fe80::1 ff02::1"
	)
	for name, test := range map[string]struct {
		pool    Pool
		allowed string
	}{
		"global IPv4": {Pool{Prefix: netip.MustParsePrefix("11.0.0.0/24")}, global},
		"global IPv6": {Pool{Prefix: netip.MustParsePrefix("2a00::/48")}, global},
		"listing all": {Pool{Prefix: netip.MustParsePrefix("11.0.0.0/24"), PrivateDestinations: parsePrefixes("0.0.0.0/0", "::/0")}, global + " " + private},
		"test":        {Pool{Prefix: netip.MustParsePrefix("203.0.113.0/24")}, global + " " + documentation},
	} {
		var allowed []string
		for _, text := range strings.Fields(strings.Join([]string{global, private, documentation, special}, " ")) {
			if test.pool.AllowsPeer(netip.MustParseAddr(text)) {
				allowed = append(allowed, text)
			}
		}
		assert.Equal(t, strings.Fields(test.allowed), allowed, name)
	}
}
