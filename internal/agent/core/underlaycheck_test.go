package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
)

// relayChecks acts as the gateways for duration, and returns the number of the host's datagrams.
func (h *testHost) relayChecks(duration time.Duration, isLost func(sentDatagram) bool) (datagramCount int) {
	const step = 100 * time.Millisecond
	for range duration / step {
		h.advance(step)
		for _, sent := range h.takeDatagrams() {
			datagramCount++
			switch {
			case isLost(sent):
			case sent.header.Control == geneve.ControlRelay:
				h.receive(sent.header, sent.getPayload())
			default:
				h.receiveGatewayReply(sent)
			}
		}
	}
	return datagramCount
}

func TestUnderlayFaultIsReportedWithinTenSeconds(t *testing.T) {
	isNeverLost := func(sentDatagram) bool { return false }
	for name, test := range map[string]struct {
		isLost        func(sentDatagram) bool
		expectedFault string
	}{
		"all":           {func(sentDatagram) bool { return true }, "no_gateway"},
		"relayed":       {func(sent sentDatagram) bool { return sent.header.Control == geneve.ControlRelay }, "address_unreachable"},
		"long":          {func(sent sentDatagram) bool { return len(sent.data) >= geneve.MaxDatagramLength }, "mtu_too_small"},
		"one gateway":   {func(sent sentDatagram) bool { return sent.destination == gateways[0] }, ""},
		"odd subpaths":  {func(sent sentDatagram) bool { return sent.header.SubpathIndex%2 == 1 }, ""},
		"even subpaths": {func(sent sentDatagram) bool { return sent.header.SubpathIndex%2 == 0 }, ""},
	} {
		for phase := time.Duration(0); phase < 6*time.Second; phase += 300 * time.Millisecond {
			host := newHost(t, clientHostAddress)
			host.Machine = core.NewMachine(core.Config{ReplyPort: clientHostAddress.Port()})
			slice := agenttest.BuildSlice(startVersion, gateways)
			slice.Settings = &sessionv1.Settings{
				UnderlayAddress: netipcodec.Encode(clientHostAddress), UnderlayMtu: geneve.MaxUnderlayMTU,
			}
			host.startSession(slice)
			require.LessOrEqual(t, host.relayChecks(time.Minute+phase, isNeverLost), 11, "the cost for a healthy host")
			require.Nil(t, host.takeReport().UnderlayFault)

			host.relayChecks(9*time.Second, test.isLost)
			require.Equal(t, test.expectedFault, host.takeReport().GetUnderlayFault(), name)
			require.Equal(t, test.expectedFault, host.StartSession(nil).Report.GetUnderlayFault(), name)
			host.relayChecks(7*time.Second, isNeverLost)
			require.Empty(t, host.GetUnderlayFault(), name)
			require.Equal(t, test.expectedFault != "", host.takeReport().UnderlayFault != nil, name)
		}
	}
}

func TestHealthyHostOfALargeFleetChecksItsUnderlayRarely(t *testing.T) {
	isNeverLost := func(sentDatagram) bool { return false }
	isRelayLost := func(sent sentDatagram) bool { return sent.header.Control == geneve.ControlRelay }
	host := newHost(t, clientHostAddress)
	slice := agenttest.BuildSlice(startVersion, gateways)
	slice.Gateways.UnderlayCheckIntervalMs = 60_000
	slice.Settings = &sessionv1.Settings{
		UnderlayAddress: netipcodec.Encode(clientHostAddress), UnderlayMtu: geneve.MaxUnderlayMTU,
	}
	host.startSession(slice)
	host.relayChecks(9*time.Second, isRelayLost)
	require.Equal(t, "address_unreachable", host.GetUnderlayFault(), "the first check is not delayed")
	host.relayChecks(2*time.Minute, isNeverLost)
	require.Empty(t, host.GetUnderlayFault())

	require.InDelta(t, 60, host.relayChecks(time.Hour, isNeverLost), 15)
	host.relayChecks(2*time.Minute+3*time.Second, isRelayLost)
	require.Equal(t, "address_unreachable", host.GetUnderlayFault())
	host.relayChecks(2*time.Minute, isNeverLost)
	require.Empty(t, host.GetUnderlayFault())

	slice.Settings = &sessionv1.Settings{
		UnderlayAddress: netipcodec.Encode(serverHostAddress), UnderlayMtu: geneve.MaxUnderlayMTU,
	}
	host.startSession(slice)
	host.relayChecks(9*time.Second, isRelayLost)
	require.Equal(t, "address_unreachable", host.GetUnderlayFault(), "a new address is checked at once")
}
