package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// minRetransmissionTimeout is that of Linux TCP.
const minRetransmissionTimeout = 200 * time.Millisecond

var window = slices.Repeat([][]byte{request}, 10)

func TestFirstRetransmissionAvoidsFailedDirectPath(t *testing.T) {
	clientHost, serverHost := newOffloadedPair(t)
	clientHost.send(client, window...)
	for range 20 {
		exchange(clientHost, serverHost)
		clientHost.advance(minRetransmissionTimeout / 20)
	}
	clientHost.send(client, request)
	require.Empty(t, exchange(clientHost, serverHost), "a path that works stays in use after a pause")

	clientHost.send(client, window...)
	clientHost.takeDatagrams()
	clientHost.advance(minRetransmissionTimeout)
	require.Len(t, clientHost.takeDatagrams(), 2, "a probe and its repetition")
	clientHost.send(client, request)
	require.Len(t, exchange(clientHost), 1)
	require.False(t, clientHost.Status().DirectRules[0].Confirmed)
}

func TestFirstRetransmissionAvoidsFailedGateway(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.send(client, request)
	first := host.takeDatagram()
	failed := first.destination
	host.receiveGatewayReply(first)

	host.send(client, window...)
	host.takeDatagrams()
	host.advance(minRetransmissionTimeout)
	require.Len(t, host.takeDatagrams(), 2, "a probe and its repetition")
	host.send(client, request)
	require.NotEqual(t, failed, exchange(host)[0].destination)
}

func TestStalledHostKeepsItsDirectPath(t *testing.T) {
	clientHost, serverHost := newOffloadedPair(t)
	clientHost.advance(time.Second)
	clientHost.send(client, request)
	clientHost.now += time.Second // No timer runs, and the answer is not read.
	clientHost.send(client, request)
	require.Empty(t, exchange(clientHost, serverHost))
	require.Zero(t, clientHost.getCounter("direct_fallbacks"))
}
