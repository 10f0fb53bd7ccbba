package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestPacketsLeaveSubpathsThatTheHostDoesNotConfirm(t *testing.T) {
	const requestedIndex, workingIndex = 15, 1
	host := netip.MustParseAddrPort("192.0.2.1:6081")
	table := new(subpathTable)
	checkCount := 0
	for milliseconds := int64(0); milliseconds < 2000; milliseconds += 10 {
		header := geneve.Header{SubpathIndex: requestedIndex, ReplyPort: 6081}
		if milliseconds%100 == 0 {
			header.Flags = geneve.FlagConfirm
		}
		table.selectSubpath(time.UnixMilli(1e12+milliseconds), &header, host)
		require.Equal(t, milliseconds >= 200, header.SubpathIndex == workingIndex, "at %d ms", milliseconds)
		if header.SubpathIndex == workingIndex && header.Flags&geneve.FlagConfirm != 0 {
			table.recordAnswer(host, header.Token)
			checkCount++
		}
	}
	require.Equal(t, 18, checkCount)

	other := geneve.Header{SubpathIndex: requestedIndex, ReplyPort: 6081}
	table.selectSubpath(time.UnixMilli(2e12), &other, netip.MustParseAddrPort("192.0.2.2:6081"))
	require.EqualValues(t, requestedIndex, other.SubpathIndex)
}
