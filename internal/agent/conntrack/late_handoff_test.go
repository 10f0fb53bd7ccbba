package conntrack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func TestYieldOfAPausedHostDoesNotReplaceAnActiveOpener(t *testing.T) {
	const now = time.Hour
	connection := key{protocol: uint16(packet.ProtocolUDP)}
	answered := [2]endFlags{endSent, endSent}
	table := NewTable(Owner{}, DefaultLimit, new(MemoryStorage))
	table.insert(now, connection, entry{state: state{flags: flagPeerReplies, ends: answered}, activeAt: now - 1, localSentAt: now - 1})
	merged := table.mergeEntry(now, connection, entry{state: state{flags: flagPeerOpened | flagYielded, ends: answered}, activeAt: now})
	require.Equal(t, sideLocal, merged.getOpener())
}
