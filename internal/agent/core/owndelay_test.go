package core_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

// startTicks replaces the session by one with ticks, and returns a function that applies one with a receipt delay.
func startTicks(t *testing.T, host *testHost) func(time.Duration) {
	secret := bytes.Repeat([]byte{1}, sessiontick.KeyLength)
	host.StartSession(secret)
	host.sequence = 0
	host.apply(agenttest.BuildSlice(10, gateways, client))
	var header sessiontick.Header
	return func(delay time.Duration) {
		var sealer sessiontick.Sealer
		header.Number++
		sealer.Start(&header)
		part := sessiontick.Part{Sequence: 1, Versions: []uint64{client.TenantID, 10 + header.Number}, ReceiptDelay: delay}
		sealer.Add(clientHostAddress, sessiontick.NewKey(secret), part)
		datagram := packet.Datagram{Data: sealer.Finish(nil, 0, nil), Source: tickFrontend}
		require.True(t, host.ReceiveSessionDatagram(host.now, datagram, new(sessiontick.Tick), host))
	}
}

func TestHostWhoseReceiptsAreLateWaitsLongerForItsGateways(t *testing.T) {
	const delay = 400 * time.Millisecond
	host := newHost(t, clientHostAddress, client)
	sendTick := startTicks(t, host)
	sendTick(delay)
	require.Equal(t, delay, host.GetOwnRoundTrip())
	runFlows(host, delay, gateways...)
	require.Zero(t, host.getCounter("gateway_failures"))

	runFlows(host, time.Second)
	sendTick(0)
	runFlows(host, delay, gateways...)
	require.NotZero(t, host.getCounter("gateway_failures"))
}

func TestSlowDiskIsNoRoundTrip(t *testing.T) {
	const delay = 400 * time.Millisecond
	host := newHost(t, clientHostAddress, client)
	sendTick := startTicks(t, host)
	sendTick(0)
	host.advance(delay)
	host.save()
	var outbox core.Outbox
	host.FillOutbox(&outbox)
	host.SendReceipts(host.now, outbox.Receipts, host)
	sendTick(delay)
	require.Zero(t, host.GetOwnRoundTrip())
}

func TestHangingDiskIsNoRoundTrip(t *testing.T) {
	const interval = 380 * time.Millisecond
	host := newHost(t, clientHostAddress, client)
	sendTick := startTicks(t, host)
	sendTick(0)
	for _, presumedDelay := range []time.Duration{interval, 3 * interval, 5 * interval, 7 * interval} {
		host.advance(interval)
		sendTick(presumedDelay)
		require.Zero(t, host.GetOwnRoundTrip())
	}
	runFlows(host, interval, gateways...)
	require.NotZero(t, host.getCounter("gateway_failures"))
}

func TestAnswerThatIsTooLateForAConfirmationShowsTheRoundTrip(t *testing.T) {
	const roundTrip = 3 * time.Second
	host := newHost(t, clientHostAddress, client)
	host.send(client, client.BuildUDP(1000, server, 53, 10))
	request := host.takeDatagram()
	runFlows(host, roundTrip, gateways...)
	host.receiveGatewayReply(request)
	require.InDelta(t, roundTrip, host.GetOwnRoundTrip(), float64(100*time.Millisecond))
}
