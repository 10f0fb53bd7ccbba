package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestAnswerThatOvertakesTheReleaseOfAPinSetsTheNextOne(t *testing.T) {
	request, answer := packet.AppendUDP(nil, clientSocket, balancerSocket, nil), packet.AppendUDP(nil, balancerSocket, clientSocket, nil)
	for isAnswerEarlier, expectedID := range map[bool]uint64{false: 8, true: 0} {
		h := newHost(t, clientHostAddress, client)
		h.send(client, request)
		h.receive(buildAnswerHeader(7, startVersion), answer)
		h.receive(buildAnswerHeader(8, startVersion), answer)
		h.advance(time.Millisecond)
		h.send(client, request)
		if !isAnswerEarlier {
			h.receive(buildAnswerHeader(8, startVersion), answer)
		}
		h.receive(geneve.Header{Control: geneve.ControlPinRelease, TenantID: tenantID, Destination: client.Binding(), OpenerPortID: 7}, request)
		h.takeDatagrams()
		h.send(client, request)
		require.Equal(t, expectedID, exchange(h)[0].header.GetPinnedPortID())
	}
}
