package device

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestRecordsOfFormat1AreRead(t *testing.T) {
	for alias, expected := range map[string]Record{
		`{"fathom":1,"owner":256,"port":515,"tap":"tap0","adopted":true}`: {
			FormatVersion: 1, Owner: 256, PortID: 515, Target: Target{TAP: "tap0"}, IsAdopted: true,
		},
		`{"fathom":1,"owner":256,"port":515,"netns":"/run/netns/web","if":"eth0"}`: {
			FormatVersion: 1, Owner: 256, PortID: 515, Target: Target{Namespace: "/run/netns/web", Interface: "eth0"},
		},
	} {
		require.Equal(t, expected, parseAlias(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Alias: alias}}))
	}
}
