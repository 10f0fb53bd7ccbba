package geneve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

// A fenced host has the retired key, and can build the same bytes. See journal/decisions/known-limits.md.
func TestPacketThatIsDelayedPastItsKeysRetirementIsDropped(t *testing.T) {
	var codec Codec
	sender := newTestRing(t, 1, firstKey, secondKey)
	timely, delayed := sealPayload(sender, sampleHeader, nil), sealPayload(sender, sampleHeader, nil)
	require.Equal(t, packet.DropNone, codec.Open(newTestRing(t, 2, firstKey, secondKey), new(Header), timely))
	require.Equal(t, packet.DropUnknownKey, codec.Open(newTestRing(t, 2, secondKey), new(Header), delayed))
}
