package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

func isNeverLost(sentDatagram) bool { return false }

func isAlwaysLost(sentDatagram) bool { return true }

func isRelayLost(sent sentDatagram) bool { return sent.header.Control == geneve.ControlRelay }

func isLongLost(sent sentDatagram) bool { return len(sent.data) >= geneve.MaxDatagramLength }

func buildUnderlaySettings(address netip.AddrPort) *sessionv1.Settings {
	return &sessionv1.Settings{UnderlayAddress: netipcodec.Encode(address), UnderlayMtu: geneve.MaxUnderlayMTU}
}

// newCheckedHost returns a host that has made its first check.
func newCheckedHost(t *testing.T, config core.Config) *testHost {
	host := newHost(t, clientHostAddress)
	config.ReplyPort = clientHostAddress.Port()
	host.Machine = core.NewMachine(config)
	slice := agenttest.BuildSlice(startVersion, gateways, client)
	slice.Settings = buildUnderlaySettings(clientHostAddress)
	host.startSession(slice)
	require.Equal(t, 1, host.relayChecks(time.Minute, isNeverLost), "a healthy host checks only when it is asked")
	return host
}

func (h *testHost) applyHeartbeat(update *sessionv1.Update) {
	_, err := h.ApplyUpdate(h.now, update, h)
	require.NoError(h.t, err)
}

// relayChecks acts as the gateways for duration, and returns the number of the host's ControlRelay datagrams. isLost sees
// each request, and a copy as ControlGatewayProbe stands for the gateway's answer to it.
func (h *testHost) relayChecks(duration time.Duration, isLost func(sentDatagram) bool) (relayCount int) {
	const step = 50 * time.Millisecond
	for range duration / step {
		for _, sent := range h.takeDatagrams() {
			answer := sent
			answer.header.Control = geneve.ControlGatewayProbe
			if (sent.header.Control == geneve.ControlGatewayProbe || sent.header.Flags&geneve.FlagConfirm != 0) && !isLost(answer) {
				h.receiveGatewayReply(sent)
			}
			if sent.header.Control == geneve.ControlRelay {
				relayCount++
				sent.header.Flags = 0
				if !isLost(sent) {
					h.receive(sent.header, sent.getPayload())
				}
			}
		}
		h.advance(step)
	}
	return relayCount
}

func TestUnderlayCheckNamesTheFault(t *testing.T) {
	for name, test := range map[string]struct {
		isLost        func(sentDatagram) bool
		expectedFault string
	}{
		"all":           {isAlwaysLost, "no_gateway"},
		"relayed":       {isRelayLost, "address_unreachable"},
		"long":          {isLongLost, "mtu_too_small"},
		"one gateway":   {func(sent sentDatagram) bool { return sent.destination == gateways[0] }, ""},
		"odd subpaths":  {func(sent sentDatagram) bool { return sent.header.SubpathIndex%2 == 1 }, ""},
		"even subpaths": {func(sent sentDatagram) bool { return sent.header.SubpathIndex%2 == 0 }, ""},
	} {
		host := newCheckedHost(t, core.Config{})
		require.Nil(t, host.takeReport().UnderlayFault)

		host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
		host.relayChecks(1500*time.Millisecond, test.isLost)
		require.Equal(t, test.expectedFault, host.takeReport().GetUnderlayFault(), name)
		require.Zero(t, host.relayChecks(time.Minute, test.isLost), "%s: only the frontend repeats a check", name)
		require.Equal(t, test.expectedFault, host.StartSession(nil).Report.GetUnderlayFault(), name)

		host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
		require.Equal(t, 1, host.relayChecks(time.Second, isNeverLost))
		require.Empty(t, host.GetUnderlayFault(), name)
		require.Equal(t, test.expectedFault != "", host.takeReport().UnderlayFault != nil, name)
	}
}

// The writer joins a datagram with a shorter successor, and virtual links pass such a pair at any MTU.
func TestLongCheckRequestIsNotFollowedByAShortOne(t *testing.T) {
	host := newCheckedHost(t, core.Config{})
	host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
	host.advance(2 * time.Second)
	datagrams := host.takeDatagrams()
	require.Len(t, datagrams, 8)
	for index, sent := range datagrams[1:] {
		require.False(t, sent.destination == datagrams[index].destination && len(sent.data) < len(datagrams[index].data))
	}
}

func TestNewUnderlayAddressIsChecked(t *testing.T) {
	host := newCheckedHost(t, core.Config{})
	host.applyHeartbeat(&sessionv1.Update{Settings: buildUnderlaySettings(serverHostAddress)})
	host.relayChecks(8*time.Second, isRelayLost)
	require.Equal(t, "address_unreachable", host.GetUnderlayFault())
}

func TestTrafficShowsThatNoGatewayAnswersWithoutACheck(t *testing.T) {
	for name, test := range map[string]struct {
		isLost        func(sentDatagram) bool
		expectedFault string
	}{
		"all":            {isAlwaysLost, "no_gateway"},
		"first gateway":  {func(sent sentDatagram) bool { return sent.destination == gateways[0] }, ""},
		"second gateway": {func(sent sentDatagram) bool { return sent.destination == gateways[1] }, ""},
	} {
		host := newCheckedHost(t, core.Config{})
		sendTraffic := func(secondCount int, isLost func(sentDatagram) bool) {
			for range secondCount {
				host.send(client, client.BuildUDP(40000, server, 53, 0))
				require.Zero(t, host.relayChecks(time.Second, isLost), name)
			}
		}
		sendTraffic(3, isNeverLost)
		sendTraffic(9, test.isLost)
		require.Equal(t, test.expectedFault, host.GetUnderlayFault(), name)
		sendTraffic(3, isNeverLost)
		require.Empty(t, host.GetUnderlayFault(), name)
	}
}

func TestPaddedTickHasTheFullMTUInBothDirections(t *testing.T) {
	relay := newTickedHost(t, 1)
	member := newTickedHost(t, 2)
	_, err := relay.ApplyUpdate(time.Second, &sessionv1.Update{Settings: buildUnderlaySettings(relay.address)}, relay)
	require.NoError(t, err)
	var sealer sessiontick.Sealer
	sealer.Start(&sessiontick.Header{Number: 1, IsPadded: true})
	for _, h := range []*tickedHost{relay, member} {
		sealer.Add(h.address, h.key, sessiontick.Part{Sequence: 1})
	}
	require.True(t, relay.receiveDatagram(tickFrontend, sealer.Finish(nil, 0, relay.key)))

	require.Len(t, relay.sent[member.address][0], geneve.MaxDatagramLength)
	require.True(t, member.receiveDatagram(relay.address, relay.sent[member.address][0]))
	require.Len(t, member.sent[relay.address][0], geneve.MaxDatagramLength)
	relay.receiveDatagram(member.address, member.sent[relay.address][0])
	require.Equal(t, []int{2}, countReceipts(relay.sent[tickFrontend]))
}

func TestTickStartsAnUnderlayCheck(t *testing.T) {
	secret := make([]byte, sessiontick.KeyLength)
	for name, test := range map[string]struct {
		isRequest, isPadded, isFragmented bool
		expectedFault                     string
	}{
		"request":       {isRequest: true, expectedFault: "mtu_too_small"},
		"padded":        {isPadded: true},
		"fragmentation": {isPadded: true, isFragmented: true, expectedFault: "mtu_too_small"},
	} {
		isFragmented := false
		host := newCheckedHost(t, core.Config{
			FitsPathMTU: func(_ netip.AddrPort, length int) bool { return !isFragmented || length < 1400 },
		})
		host.StartSession(secret)
		slice := agenttest.BuildSlice(startVersion, gateways, client)
		slice.Sequence = 1
		host.applyHeartbeat(slice)
		isFragmented = test.isFragmented
		key := sessiontick.NewKey(secret)
		var sealer sessiontick.Sealer
		sealer.Start(&sessiontick.Header{Number: 1, IsPadded: test.isPadded})
		sealer.Add(clientHostAddress, key, sessiontick.Part{Sequence: 1, CheckUnderlay: test.isRequest})
		datagram := packet.Datagram{Data: sealer.Finish(nil, 0, key), Source: tickFrontend}
		require.True(t, host.ReceiveSessionDatagram(host.now, datagram, new(sessiontick.Tick), host), name)
		host.relayChecks(2*time.Second, isLongLost)
		require.Equal(t, test.expectedFault, host.GetUnderlayFault(), name)
	}
}
