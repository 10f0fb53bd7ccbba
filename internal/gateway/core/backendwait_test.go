package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// flowCount flows miss one of two backends with a probability of 10^-9.
const flowCount = 30

var balancerAddress = netip.MustParseAddr("10.0.0.100")

// pairFixture has a load balancer that the gateway has not used. Its backends are the server and the router.
type pairFixture struct {
	*fixture
	// reasons has the answers of the hosts that are alive.
	reasons map[netip.AddrPort]backendhealth.Reason
}

func newPairFixture(t *testing.T) *pairFixture {
	f := &pairFixture{newFixture(t, 0), map[netip.AddrPort]backendhealth.Reason{
		serverHost.UnderlayAddress: backendhealth.Passed, routerHost.UnderlayAddress: backendhealth.Passed,
	}}
	f.Commit(tenantID, gatewaytest.PutRule(&statev1.Rule{Id: tenantID + ruleOffset}),
		resource.WrapMutation(resource.NewPut(balancer.Kind, watchedBalancerID, &balancer.Balancer{Address: balancerAddress, BackendTag: watchedTagID})))
	f.addBackend(routerOffset, routerHost, routerAddress)
	return f
}

func (f *pairFixture) addBackend(offset uint64, host model.Host, address netip.Addr, otherTagIDs ...uint32) {
	f.Commit(tenantID, gatewaytest.PutPort(&statev1.Port{
		Id: tenantID + offset, HostId: host.ID, Generation: 1, BoundVersion: 1, TagIds: append([]uint32{watchedTagID}, otherTagIDs...),
	}, address), resource.WrapMutation(resource.NewPut(balancer.BackendKind, tenantID+offset, &balancer.Backend{TagIDs: []uint32{watchedTagID}})))
}

func (f *pairFixture) addServer() { f.addBackend(serverOffset, serverHost, serverAddress) }

func (f *pairFixture) addDenyingServer() {
	const deniedTagID = watchedTagID + 1
	f.addBackend(serverOffset, serverHost, serverAddress, deniedTagID)
	f.Commit(tenantID, gatewaytest.PutRule(&statev1.Rule{Id: tenantID + ruleOffset, Priority: 2}),
		gatewaytest.PutRule(&statev1.Rule{Id: tenantID + 7<<8, Priority: 1, Deny: true, TargetTagIds: []uint32{deniedTagID}}))
}

// buildBalancedPackets returns one packet for each of flowCount connections. tcpFlags is 0 for UDP.
func buildBalancedPackets(tcpFlags uint8) (messages []message) {
	for index := range uint16(flowCount) {
		request := newRequest(tenantID)
		source, destination := netip.AddrPortFrom(clientAddress, clientPort+index), netip.AddrPortFrom(balancerAddress, servicePort)
		if request.payload = packet.AppendUDP(nil, source, destination, nil); tcpFlags != 0 {
			request.payload, request.header.Service.Protocol = packet.AppendTCP(nil, source, destination, tcpFlags, nil), packet.ProtocolTCP
		}
		messages = append(messages, request)
	}
	return messages
}

// exchange answers health queries for duration after the gateway has received messages, and returns its other output.
func (f *pairFixture) exchange(duration time.Duration, messages ...message) (output []message) {
	const step = 50 * time.Millisecond
	for pending := f.receive(messages...); len(pending) > 0 || duration > 0; {
		if len(pending) == 0 {
			pending, duration = f.advance(step), duration-step
			continue
		}
		sent := pending[0]
		pending = pending[1:]
		if sent.header.Control != geneve.ControlHealthQuery {
			output = append(output, sent)
		} else if reason, isAlive := f.reasons[sent.address]; isAlive {
			sent.header.Flags = geneve.FlagReply
			sent.payload = backendhealth.Status{Reason: reason}.AppendTo(geneve.AppendRelayAddress(nil, netip.AddrPort{}))
			pending = append(pending, f.receive(sent)...)
		}
	}
	return output
}

func (f *pairFixture) requireReceivers(sent []message, expected ...model.Host) {
	f.t.Helper()
	require.Len(f.t, sent, flowCount, "drops: %v", f.getDropCounts())
	var actual, expectedAddresses []netip.AddrPort
	for _, delivered := range sent {
		if !slices.Contains(actual, delivered.address) {
			actual = append(actual, delivered.address)
		}
	}
	for _, host := range expected {
		expectedAddresses = append(expectedAddresses, host.UnderlayAddress)
	}
	require.ElementsMatch(f.t, expectedAddresses, actual)
}

func TestNoPacketIsLostAtADeadHostThatTheGatewayHasNotQueried(t *testing.T) {
	for name, prepare := range map[string]func(f *pairFixture){
		"first use":       (*pairFixture).addServer,
		"denying backend": (*pairFixture).addDenyingServer,
		"new backend": func(f *pairFixture) {
			f.exchange(time.Second, buildBalancedPackets(0)...)
			f.addServer()
		},
		"idle": func(f *pairFixture) {
			f.addServer()
			f.exchange(11*time.Minute, buildBalancedPackets(0)...)
		},
		"pause of the gateway": func(f *pairFixture) {
			f.addServer()
			f.exchange(time.Second, buildBalancedPackets(0)...)
			f.now = f.now.Add(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, tcpFlags := range []uint8{0, packet.TCPSyn, packet.TCPAck} {
				f := newPairFixture(t)
				prepare(f)
				delete(f.reasons, serverHost.UnderlayAddress)
				f.requireReceivers(f.exchange(800*time.Millisecond, buildBalancedPackets(tcpFlags)...), routerHost)
			}
		})
	}
}

func TestFirstOpeningsWaitOnlyForOneAnswerAndPinnedSegmentsForNone(t *testing.T) {
	f := newPairFixture(t)
	f.requireReceivers(f.exchange(0, buildBalancedPackets(packet.TCPSyn)...), routerHost)
	f.addServer()
	f.requireReceivers(f.exchange(0, buildBalancedPackets(packet.TCPSyn)...), routerHost, serverHost)

	f = newPairFixture(t)
	clear(f.reasons)
	segments := buildBalancedPackets(packet.TCPAck)
	for index := range segments {
		segments[index].header.SetPin(tenantID+routerOffset, 1)
	}
	f.requireReceivers(f.exchange(0, segments...), routerHost)
}

func TestNewFlowsAvoidAHostThatLacksItsBackend(t *testing.T) {
	f := newPairFixture(t)
	f.addServer()
	f.reasons[serverHost.UnderlayAddress] = backendhealth.PortMissing
	f.requireReceivers(f.exchange(800*time.Millisecond, buildBalancedPackets(0)...), routerHost, serverHost)
	f.requireReceivers(f.exchange(0, buildBalancedPackets(0)...), routerHost)
	f.reasons[serverHost.UnderlayAddress] = backendhealth.Starting
	f.exchange(watchInterval)
	f.requireReceivers(f.exchange(0, buildBalancedPackets(0)...), routerHost, serverHost)
}

func TestGatewayReleasesThePinOfAFlowThatLeavesItsBackend(t *testing.T) {
	f := newPairFixture(t)
	f.addServer()
	request := buildBalancedPackets(0)[0]
	request.header.SetPin(tenantID+serverOffset, 1)
	refusal := f.requireOne(f.exchange(0, request))
	require.Equal(t, serverHost.UnderlayAddress, refusal.address)
	refusal.header.Refuse()
	requireRelease := func(sent []message) {
		t.Helper()
		require.Len(t, sent, 2)
		require.Equal(t, clientHost.UnderlayAddress, sent[0].address)
		require.Equal(t, geneve.Header{
			Control: geneve.ControlPinRelease, TenantID: tenantID, Destination: getBinding(clientOffset), OpenerPortID: tenantID + serverOffset,
		}, sent[0].header)
		require.Equal(t, request.payload, sent[0].payload)
	}
	requireRelease(f.exchange(0, refusal))
	refusal.header.Flags |= geneve.FlagHeld
	f.requireOne(f.exchange(0, refusal)) // A held packet may be older than the pin.
	refusal.header.Flags &^= geneve.FlagHeld
	refusal.header.OpenerService = geneve.Service{Protocol: packet.ProtocolUDP, Port: clientPort}
	f.requireOne(f.exchange(0, refusal)) // The refusal of an unanswered flow says nothing about a later pin.
	f.reasons[serverHost.UnderlayAddress] = backendhealth.TimedOut
	f.exchange(time.Second)
	requireRelease(f.exchange(0, request))
}

func TestSegmentSkipsABackendWhoseRulesDenyIt(t *testing.T) {
	f := newPairFixture(t)
	f.addDenyingServer()
	f.requireReceivers(f.exchange(0, buildBalancedPackets(packet.TCPAck)...), routerHost)
	require.Less(t, len(f.exchange(0, buildBalancedPackets(packet.TCPSyn)...)), flowCount)
}

func TestLaggingGatewayCausesNoReset(t *testing.T) {
	for name, test := range map[string]struct {
		change            func(f *pairFixture)
		expectedBalancing geneve.Balancing
	}{
		"new backend":        {(*pairFixture).addServer, geneve.Balanced},
		"unknown connection": {func(*pairFixture) {}, geneve.Balanced | geneve.Final | 1},
		"no controller":      {nil, 0},
	} {
		f := newPairFixture(t)
		currentAt := f.now.Add(-time.Millisecond)
		f.gateway.config.ReadStaleness = func() time.Duration { return f.now.Sub(currentAt) }
		refusal := f.requireOne(f.exchange(0, buildBalancedPackets(packet.TCPAck)[0]))
		refusal.header.Refuse()
		require.Empty(t, f.exchange(time.Second, refusal), name)
		if test.change == nil {
			require.Empty(t, f.exchange(HoldTimeout))
			require.EqualValues(t, 1, f.getDropCounts()[packet.DropKey{TenantID: tenantID, Reason: packet.DropHoldTimeout}])
			continue
		}
		test.change(f)
		currentAt = f.now
		require.Equal(t, test.expectedBalancing, f.requireOne(f.exchange(denialPollInterval)).header.Balancing, name)
	}
}

func TestBalancedVerdictDoesNotAllocate(t *testing.T) {
	f := newPairFixture(t)
	request := buildBalancedPackets(packet.TCPAck)[0]
	f.requireOne(f.exchange(0, request))
	f.forwarder.addJob(f.now, &request.header, new(geneve.TailDigest), request.address, sealMessages(request)[0].Data)
	current := &f.forwarder.jobs[0]
	require.Zero(t, testing.AllocsPerRun(100, func() {
		current.verdict = f.gateway.computeVerdict(f.State, current)
		f.forwarder.holdForBackend(f.now, current)
	}))
	require.Equal(t, routerHost.UnderlayAddress, current.verdict.nextHop)
}

func TestNewMarkRestartsTheAttemptsOfASegmentBeforeItsFinalOne(t *testing.T) {
	f := newPairFixture(t)
	refusal := f.requireOne(f.exchange(0, buildBalancedPackets(packet.TCPAck)[0]))
	refusal.header.Refuse()
	f.reasons[routerHost.UnderlayAddress] = backendhealth.TimedOut
	f.exchange(time.Second)
	restarted := f.requireOne(f.exchange(0, refusal)).header
	require.Equal(t, geneve.Balanced, restarted.Balancing)
	require.EqualValues(t, 2, restarted.HopCount)
	f.exchange(2 * watchInterval)
	require.Equal(t, geneve.Balanced|geneve.Final|1, f.requireOne(f.exchange(0, refusal)).header.Balancing)
}

// A host without a session would hold the packet of a final attempt, and one with a session would deliver it before the first probe.
func TestUnsuccessfulSearchEndsAtABackendThatIsNotStarting(t *testing.T) {
	for _, reason := range []backendhealth.Reason{backendhealth.Starting, backendhealth.PortMissing} {
		f := newPairFixture(t)
		f.addServer()
		searchBackends := func() (final []message) {
			pending := buildBalancedPackets(0)
			for index := range pending {
				pending[index].header.OpenerPortID = geneve.UnknownOpener
			}
			for len(pending) > 0 {
				sent := f.exchange(0, pending...)
				pending = nil
				for _, attempt := range sent {
					if attempt.header.Balancing&geneve.Final != 0 {
						final = append(final, attempt)
					} else {
						attempt.header.Refuse()
						pending = append(pending, attempt)
					}
				}
			}
			return final
		}
		f.reasons[serverHost.UnderlayAddress] = reason
		f.requireReceivers(searchBackends(), routerHost)
		f.reasons[serverHost.UnderlayAddress] = backendhealth.Passed
		f.exchange(watchInterval)
		f.requireReceivers(searchBackends(), routerHost, serverHost)
	}
}

func TestSegmentVisitsEveryBackendWithinTheLimitOfItsLoadBalancer(t *testing.T) {
	const backendCount = 40
	f := newPairFixture(t)
	for index := range uint64(backendCount - 1) {
		f.addBackend((100+index)<<8, serverHost, netip.AddrFrom4([4]byte{10, 0, 0, byte(150 + index)}))
	}
	segment := buildBalancedPackets(packet.TCPAck)[0]
	f.exchange(time.Second, segment)
	// refuseAll returns the number of refusals, and whether a final attempt has followed them.
	refuseAll := func() (refusalCount int, isFinal bool) {
		for sent := f.receive(segment); len(sent) > 0; refusalCount++ {
			if sent[0].header.Balancing&geneve.Final != 0 {
				return refusalCount, true
			}
			sent[0].header.Refuse()
			sent = f.receive(sent[0])
		}
		return refusalCount, false
	}
	for range maxExtendedAttempts / (backendCount - geneve.FinalAttempt) {
		refusalCount, isFinal := refuseAll()
		require.True(t, isFinal)
		require.Equal(t, backendCount, refusalCount)
	}
	_, isFinal := refuseAll()
	require.False(t, isFinal, "a final attempt could reset the connection")
	f.exchange(watchInterval)
	_, isFinal = refuseAll()
	require.True(t, isFinal)
}

// The server has moved to a host without a session, which holds its packets and then returns them.
func TestOverduePacketReachesOnlyItsOwnBackend(t *testing.T) {
	for _, tcpFlags := range []uint8{0, packet.TCPAck} {
		f := newPairFixture(t)
		f.addServer()
		returned := buildBalancedPackets(tcpFlags)
		f.exchange(time.Second, returned...)
		exchangeReturned := func(flags geneve.Flags, generation uint64) []message {
			for index := range returned {
				header := &returned[index].header
				header.Flags, header.Balancing = geneve.FlagReturned|flags, geneve.Balanced|geneve.Pinned
				header.Destination = geneve.Binding{PortID: tenantID + serverOffset, Generation: generation}
			}
			return slices.DeleteFunc(f.exchange(0, returned...), func(sent message) bool { return sent.header.Control != geneve.ControlNone })
		}
		f.requireReceivers(exchangeReturned(geneve.FlagHeld, 0), serverHost)
		f.Commit(tenantID, resource.WrapMutation(resource.NewDeletion(balancer.BackendKind, tenantID+serverOffset)),
			gatewaytest.PutPort(&statev1.Port{Id: tenantID + serverOffset, HostId: serverHost.ID, Generation: 1, BoundVersion: 1}, serverAddress))
		require.Empty(t, exchangeReturned(geneve.FlagHeld, 0))
		f.requireReceivers(exchangeReturned(0, 0), routerHost)
		f.requireReceivers(exchangeReturned(geneve.FlagHeld, 1), routerHost)
	}
}
