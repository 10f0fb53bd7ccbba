package geneve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

// See journal/bugs/credentials/key-retirement-drops-packets.md.
func TestKnownIssuePacketThatIsDelayedPastItsKeysRetirementIsDropped(t *testing.T) {
	var codec Codec
	sender := newTestRing(t, 1, firstKey, secondKey)
	timely, delayed := sealPayload(sender, sampleHeader, nil), sealPayload(sender, sampleHeader, nil)
	require.Equal(t, packet.DropNone, codec.Open(newTestRing(t, 2, firstKey, secondKey), new(Header), timely))
	reason := codec.Open(newTestRing(t, 2, secondKey), new(Header), delayed)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, packet.DropNone, reason) })
}
