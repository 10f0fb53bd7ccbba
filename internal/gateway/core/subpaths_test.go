package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestPacketsLeaveSubpathsThatTheHostDoesNotConfirm(t *testing.T) {
	const requestedIndex, workingIndex = 15, 1
	host := netip.MustParseAddrPort("192.0.2.1:6081")
	table := new(hostTable)
	checkCount := 0
	for milliseconds := int64(0); milliseconds < 2000; milliseconds += 10 {
		header := geneve.Header{SubpathIndex: requestedIndex, ReplyPort: 6081}
		if milliseconds%100 == 0 {
			header.Flags = geneve.FlagConfirm
		}
		table.selectSubpath(time.UnixMilli(1e12+milliseconds), &header, host, 0)
		require.Equal(t, milliseconds >= 200, header.SubpathIndex == workingIndex, "at %d ms", milliseconds)
		if header.SubpathIndex == workingIndex && header.Flags&geneve.FlagConfirm != 0 {
			table.recordAnswer(time.UnixMilli(1e12+milliseconds), host, header.GatewayToken)
			checkCount++
		}
	}
	require.Equal(t, 18, checkCount)

	other := geneve.Header{SubpathIndex: requestedIndex, ReplyPort: 6081}
	table.selectSubpath(time.UnixMilli(2e12), &other, netip.MustParseAddrPort("192.0.2.2:6081"), 0)
	require.EqualValues(t, requestedIndex, other.SubpathIndex)
}

// Agents of the first release read the bytes of Token as the high half of the destination's generation.
func TestTokenReachesOnlyTheHostThatSetIt(t *testing.T) {
	for name, test := range map[string]struct {
		flags         geneve.Flags
		destination   geneve.Binding
		replyPort     uint16
		expectedToken uint32
	}{
		"check of a subpath":          {flags: geneve.FlagConfirm, replyPort: 6081},
		"check without subpaths":      {flags: geneve.FlagConfirm},
		"returned by another host":    {flags: geneve.FlagReturned, replyPort: 6081},
		"returned by the destination": {geneve.FlagReturned, getBinding(serverOffset), 6081, 77},
	} {
		f := newFixture(t, 0)
		request := newRequest(tenantID)
		request.header.Token = 77
		request.header.Flags = test.flags
		request.header.Destination = test.destination
		request.header.ReplyPort = test.replyPort
		sent := slices.DeleteFunc(f.receive(request), func(m message) bool { return m.header.Control != geneve.ControlNone })
		assert.Equal(t, test.expectedToken, f.requireOne(sent).header.Token, name)
	}
}
