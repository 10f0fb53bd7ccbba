package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

// The host's link delays every datagram and loses none, so each request after the first only lengthens its queue.
func TestKnownIssueUnderlayCheckIgnoresTheRoundTrip(t *testing.T) {
	const step, roundTrip = 50 * time.Millisecond, 2 * time.Second
	host := newCheckedHost(t, core.Config{})
	runCheck := func() (requestCount int) {
		host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
		var inTransit [roundTrip / step][]sentDatagram
		for index := range 3 * len(inTransit) {
			slot := &inTransit[index%len(inTransit)]
			for _, sent := range *slot {
				if sent.header.Control == geneve.ControlGatewayProbe || sent.header.Flags&geneve.FlagConfirm != 0 {
					host.receiveGatewayReply(sent)
				}
				if sent.header.Control == geneve.ControlRelay {
					requestCount++
					sent.header.Flags = 0
					host.receive(sent.header, sent.getPayload())
				}
			}
			*slot = host.takeDatagrams()
			host.advance(step)
		}
		require.Empty(t, host.GetUnderlayFault())
		return requestCount
	}
	runCheck() // The host can know its round trip after this one.
	requestCount := runCheck()
	require.Positive(t, requestCount)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, requestCount) })
}
