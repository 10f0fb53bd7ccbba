package core_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	linkStep         = 10 * time.Millisecond
	linkTickInterval = 380 * time.Millisecond
)

// delayedLink puts a FIFO delay between a host with a sparse flow and its gateways and frontend.
type delayedLink struct {
	*testHost
	secret []byte
	header sessiontick.Header
	// roundTrip applies to the messages that start from now on. Ticks take half of it.
	roundTrip        time.Duration
	isFrontendDead   bool
	isPrompt         bool
	deadGateways     []netip.AddrPort
	packetInterval   time.Duration
	ticks, answers   []linkMessage
	lastTickAt       core.Time
	isSilenceHandled bool

	probeCount, packetCount, forwardedCount int
	frontendProbe                           []byte
}

type linkMessage struct {
	dueAt   core.Time
	deliver func()
}

func newDelayedLink(t *testing.T) *delayedLink {
	l := &delayedLink{
		testHost: newHost(t, clientHostAddress, client), secret: bytes.Repeat([]byte{1}, sessiontick.KeyLength),
		header: sessiontick.Header{Interval: linkTickInterval}, packetInterval: 700 * time.Millisecond,
	}
	l.StartSession(l.secret)
	l.sequence = 0
	slice := agenttest.BuildSlice(startVersion, gateways, client)
	slice.Gateways.CheckIntervalMs, slice.Gateways.FrontendZoneIndexes = 10_000, []uint32{0}
	slice.Settings = &sessionv1.Settings{SilenceTimeoutMs: 1750}
	l.apply(slice)
	l.lastTickAt = l.now
	l.run(10 * time.Second)
	return l
}

func (l *delayedLink) SendSessionDatagram(_ netip.AddrPort, datagram []byte) {
	if sessiontick.BuildLinkAnswer(datagram) != nil {
		l.frontendProbe = datagram
	}
}

func (l *delayedLink) receiveTick() {
	var sealer sessiontick.Sealer
	l.header.Number++
	sealer.Start(&l.header)
	sealer.Add(clientHostAddress, sessiontick.NewKey(l.secret), sessiontick.Part{Sequence: 1, IsPrompt: l.isPrompt})
	l.ReceiveSessionDatagram(l.now, packet.Datagram{Data: sealer.Finish(nil, 0, nil), Source: tickFrontend}, new(sessiontick.Tick), l)
	l.lastTickAt, l.isSilenceHandled = l.now, false
}

// run resets the counts, and calls HandleFrontendSilence as a session does.
func (l *delayedLink) run(duration time.Duration) {
	l.probeCount, l.packetCount, l.forwardedCount = 0, 0, 0
	for range duration / linkStep {
		l.advance(linkStep)
		if l.now%linkTickInterval < linkStep && !l.isFrontendDead {
			l.ticks = append(l.ticks, linkMessage{l.now + l.roundTrip/2, l.receiveTick})
		}
		if l.now%l.packetInterval < linkStep {
			l.packetCount++
			l.send(client, client.BuildUDP(uint16(1000+l.packetCount%2), server, 53, 0))
		}
		if l.now-l.lastTickAt >= linkTickInterval*5/2 && !l.isSilenceHandled {
			l.isSilenceHandled = true
			l.HandleFrontendSilence(l.now)
		}
		for _, sent := range l.takeDatagrams() {
			l.transmit(sent)
		}
		for _, queue := range []*[]linkMessage{&l.ticks, &l.answers} {
			for ; len(*queue) > 0 && (*queue)[0].dueAt <= l.now; *queue = (*queue)[1:] {
				(*queue)[0].deliver()
			}
		}
	}
}

func (l *delayedLink) transmit(sent sentDatagram) {
	isProbe := sent.header.Control == geneve.ControlGatewayProbe
	if isProbe {
		l.probeCount++
	}
	if slices.Contains(l.deadGateways, sent.destination) {
		return
	}
	if sent.header.Control == geneve.ControlNone {
		l.forwardedCount++
	}
	if isProbe || sent.header.Flags&geneve.FlagConfirm != 0 {
		l.answers = append(l.answers, linkMessage{l.now + l.roundTrip, func() { l.receiveGatewayReply(sent) }})
	}
}

func TestSuddenDelayOfTheLinkBlamesNoGateway(t *testing.T) {
	const duration = 40 * time.Second
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 10 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			l := newDelayedLink(t)
			l.run(duration)
			routineCount := l.probeCount
			l.roundTrip = roundTrip
			l.run(duration)
			require.LessOrEqual(t, l.probeCount, routineCount+4)
			require.Equal(t, l.packetCount, l.forwardedCount)
			l.run(duration)
			require.LessOrEqual(t, l.probeCount, routineCount)
			require.Zero(t, l.getCounter("gateway_failures"))
			require.Empty(t, l.takeReport().FailedGateways)
			require.InDelta(t, roundTrip, l.GetOwnRoundTrip(), float64(linkStep))
		})
	}
}

func TestFrontendIsBlamedOnlyAfterAGatewayHasAnswered(t *testing.T) {
	l := newDelayedLink(t)
	l.isFrontendDead, l.deadGateways, l.packetInterval = true, gateways, 7*time.Hour
	l.run(5 * time.Second)
	require.True(t, l.IsLinkSilent())
	require.LessOrEqual(t, l.probeCount, 3)

	l = newDelayedLink(t)
	l.isFrontendDead, l.deadGateways = true, gateways
	l.run(5 * time.Second)
	require.True(t, l.IsLinkSilent())
	require.LessOrEqual(t, l.probeCount, len(gateways), "a host with traffic asks each gateway once")
	l.run(12 * time.Second)
	require.False(t, l.IsLinkSilent(), "no queue is that long")

	l = newDelayedLink(t)
	l.isFrontendDead, l.deadGateways = true, gateways[:1]
	l.run(l.lastTickAt + linkTickInterval*5/2 + 2*linkStep - l.now)
	require.True(t, l.isSilenceHandled)
	require.False(t, l.IsLinkSilent())
	require.False(t, l.Status().Gateways[0].InUse)
}

func TestHostWithTrafficFindsTheLastGatewayWithoutAFrontend(t *testing.T) {
	for index, remaining := range gateways {
		l := newDelayedLink(t)
		l.isFrontendDead, l.deadGateways = true, slices.Delete(slices.Clone(gateways), index, index+1)
		l.run(1500 * time.Millisecond)
		require.False(t, l.IsLinkSilent(), remaining)
	}
}

func TestPacketsResumeSoonAfterAnOutageOfTheLinkWithoutAFrontend(t *testing.T) {
	for outage := 2 * time.Second; outage < 8*time.Second; outage += 500 * time.Millisecond {
		l := newDelayedLink(t)
		l.packetInterval = 2 * linkStep
		l.run(time.Second)
		l.isFrontendDead, l.deadGateways = true, gateways
		l.run(outage)
		l.deadGateways = gateways[:1]
		l.run(900 * time.Millisecond)
		require.False(t, l.IsLinkSilent(), outage)
	}
}

func TestAnswerOfAnotherFrontendEndsTheSilenceOfTheLink(t *testing.T) {
	l := newDelayedLink(t)
	l.isFrontendDead, l.deadGateways = true, gateways
	l.run(1500 * time.Millisecond)
	l.RequestFrontendProbe(l.now, tickFrontend)
	require.LessOrEqual(t, l.NextDeadline(), l.now)
	l.HandleTimers(l.now, l)
	receiveAnswer := func(probe []byte) {
		l.ReceiveSessionDatagram(l.now, packet.Datagram{Data: sessiontick.BuildLinkAnswer(probe)}, new(sessiontick.Tick), l)
	}
	for _, unknownNonce := range []uint64{0, uint64(l.now) + 1} {
		receiveAnswer(sessiontick.BuildLinkProbe(unknownNonce))
		require.True(t, l.IsLinkSilent())
	}
	l.run(200 * time.Millisecond)
	receiveAnswer(l.frontendProbe)
	for range 500 {
		require.False(t, l.IsLinkSilent())
		l.run(linkStep)
	}
	require.Less(t, l.GetOwnRoundTrip(), 50*time.Millisecond)
}

func TestPromptTickEndsTheLongRoundTripOfAnIdleHost(t *testing.T) {
	l := newDelayedLink(t)
	l.roundTrip = 2 * time.Second
	l.run(30 * time.Second)
	l.roundTrip, l.packetInterval, l.answers = 0, 7*time.Hour, nil
	l.deadGateways = gateways
	l.run(time.Second)
	require.GreaterOrEqual(t, l.GetOwnRoundTrip(), 2*time.Second)
	l.isPrompt = true
	l.run(linkTickInterval)
	require.Less(t, l.GetOwnRoundTrip(), 50*time.Millisecond)
}

// The host's link delays every datagram and loses none, so each request after the first only lengthens its queue.
func TestUnderlayCheckWaitsForTheRoundTrip(t *testing.T) {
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
	require.Equal(t, 1, runCheck())
}

func TestSlowHostThatMissesTicksFailsNoGateway(t *testing.T) {
	l := newDelayedLink(t)
	l.roundTrip = 300 * time.Millisecond
	l.run(20 * time.Second)
	l.isFrontendDead = true
	for range 300 {
		l.run(linkStep)
		require.True(t, l.Status().Gateways[0].InUse)
	}
	require.True(t, l.isSilenceHandled)
	require.False(t, l.IsLinkSilent())
}
