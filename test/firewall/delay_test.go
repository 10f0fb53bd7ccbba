package firewall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The client has been silent for over a second when the answer arrives, but only because its request was delayed.
func TestAnswerToDelayedRequestUndoesNoRevocation(t *testing.T) {
	for _, protocol := range []uint8{udp, esp} {
		runInEachFamily(t, func(t *testing.T, n *network) {
			n.setRules(allowAll)
			client, server := pairSockets(protocol, n.client.bind(40000), n.server.bind(53))
			n.requireDelivery(client.buildData(), server.buildData())

			source := n.client.host
			require.True(t, source.machine.SendPackets(n.now, n.client.ID, client.buildData().packets, source))
			n.now += 1500 * time.Millisecond
			n.deliverDatagrams()

			n.setRules(allowAll, rule{isDeny: true, target: n.server})
			n.requireDelivery(server.buildData())
			n.requireDrop(client.buildData())
		})
	}
}
