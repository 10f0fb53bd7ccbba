package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	watchedBalancerID = tenantID + 20<<8
	watchedTagID      = 1
)

var relayingPeer = netip.MustParseAddrPort("192.0.2.102:6081")

// watchFixture has a load balancer whose only backend is the server.
type watchFixture struct {
	*fixture
	// reason is what the server's host answers on the paths that work.
	reason                                  backendhealth.Reason
	isDirectPathWorking, isRelayPathWorking bool
	answers                                 []message
	queryCount                              int
	roundTrip                               time.Duration
	inTransit                               []delayedAnswer
}

type delayedAnswer struct {
	message
	dueAt time.Time
}

func putWatchedPort(generation uint32) *statev1.Mutation {
	return gatewaytest.PutPort(&statev1.Port{
		Id: tenantID + serverOffset, HostId: serverHost.ID, Generation: generation, BoundVersion: 1, TagIds: []uint32{watchedTagID},
	}, serverAddress)
}

func newWatchFixture(t *testing.T) *watchFixture {
	f := &watchFixture{fixture: newFixture(t, 0), reason: backendhealth.Passed, isDirectPathWorking: true, isRelayPathWorking: true}
	f.gateway.SetPeers([]netip.AddrPort{relayingPeer})
	f.Commit(tenantID, putWatchedPort(1),
		resource.WrapMutation(resource.NewPut(balancer.Kind, watchedBalancerID,
			&balancer.Balancer{Address: netip.MustParseAddr("10.0.0.100"), BackendTag: watchedTagID})),
		resource.WrapMutation(resource.NewPut(balancer.BackendKind, tenantID+serverOffset, &balancer.Backend{TagIDs: []uint32{watchedTagID}})))
	require.Equal(t, policy.BackendAvailable, f.getMark())
	return f
}

func (f *watchFixture) getMark() policy.BackendHealth {
	port, _ := f.State.GetTenant(tenantID).Port(tenantID + serverOffset)
	return f.gateway.backendMarks.GetBackendHealth(watchedBalancerID, port)
}

// answerQueries acts as the host and the peer for duration.
func (f *watchFixture) answerQueries(duration time.Duration) {
	const step = 50 * time.Millisecond
	for ; duration > 0; duration -= step {
		for _, query := range f.advance(step) {
			f.queryCount++
			answer := message{address: query.address, header: query.header}
			answer.header.Flags = geneve.FlagReply
			var relayAddress netip.AddrPort
			if query.address == relayingPeer {
				relayAddress, _ = geneve.CutRelayAddress(query.payload)
				require.Equal(f.t, serverHost.UnderlayAddress, relayAddress)
				answer.header.HopCount = 1
			}
			answer.payload = backendhealth.Status{Reason: f.reason}.AppendTo(geneve.AppendRelayAddress(nil, relayAddress))
			if query.address == relayingPeer && f.isRelayPathWorking || query.address == serverHost.UnderlayAddress && f.isDirectPathWorking {
				f.answers = append(f.answers, answer)
				f.inTransit = append(f.inTransit, delayedAnswer{answer, f.now.Add(f.roundTrip)})
			}
		}
		for ; len(f.inTransit) > 0 && !f.inTransit[0].dueAt.After(f.now); f.inTransit = f.inTransit[1:] {
			require.Empty(f.t, f.receive(f.inTransit[0].message))
		}
	}
}

func (f *watchFixture) requireMarkAfter(duration time.Duration, expected policy.BackendHealth) {
	f.t.Helper()
	f.answerQueries(duration)
	require.Equal(f.t, expected, f.getMark())
}

func TestMarksFollowTheHostWithOneQueryPerSecond(t *testing.T) {
	f := newWatchFixture(t)
	f.requireMarkAfter(9500*time.Millisecond, policy.BackendAvailable)
	require.Equal(t, 10, f.queryCount)
	f.reason = backendhealth.ConnectionRefused
	f.requireMarkAfter(time.Second, policy.BackendUnhealthy)
	require.Equal(t, 1, f.gateway.CountBackends().Unhealthy)
	f.receive(f.answers[0])
	require.Equal(t, policy.BackendUnhealthy, f.getMark(), "after a replayed answer")
	f.reason = backendhealth.Starting
	f.requireMarkAfter(time.Second, policy.BackendAvailable)
}

func TestRefusalHastensTheNextQuery(t *testing.T) {
	f := newWatchFixture(t)
	f.answerQueries(50 * time.Millisecond)
	f.reason = backendhealth.TimedOut
	f.gateway.backendMarks.recordRefusal(watchedBalancerID, tenantID+serverOffset)
	f.requireMarkAfter(watchInterval, policy.BackendUnhealthy)
}

func TestQueriesReachTheHostThroughAPeerThatIsNotCurrent(t *testing.T) {
	f := newWatchFixture(t)
	cutPeer := netip.MustParseAddrPort("192.0.2.103:6081")
	f.gateway.SetPeers([]netip.AddrPort{cutPeer, relayingPeer}, cutPeer)
	f.isDirectPathWorking = false
	f.requireMarkAfter(5*time.Second, policy.BackendAvailable)
}

func TestHostIsSilentOnlyIfBothPathsFail(t *testing.T) {
	f := newWatchFixture(t)
	f.isDirectPathWorking = false
	for range 50 {
		f.requireMarkAfter(100*time.Millisecond, policy.BackendAvailable)
	}
	f.isRelayPathWorking = false
	f.requireMarkAfter(2*time.Second, policy.BackendSilent)
	f.queryCount = 0
	f.requireMarkAfter(10*time.Second, policy.BackendSilent)
	require.Equal(t, 20, f.queryCount)
	f.isDirectPathWorking = true
	f.requireMarkAfter(time.Second, policy.BackendAvailable)
}

func TestDeadHostIsMarkedBeforeTheFirstSYNIsRepeatedAndUntilItsPortMoves(t *testing.T) {
	f := newWatchFixture(t)
	f.isDirectPathWorking, f.isRelayPathWorking = false, false
	f.requireMarkAfter(900*time.Millisecond, policy.BackendSilent)
	f.Commit(tenantID, putWatchedPort(2))
	require.Equal(t, policy.BackendAvailable, f.getMark())
}

func TestPauseOfTheGatewayMakesNoHostSilent(t *testing.T) {
	f := newWatchFixture(t)
	f.advance(0)
	f.now = f.now.Add(time.Minute)
	f.advance(0)
	require.Equal(t, policy.BackendAvailable, f.getMark())
}

func TestWatchEndsWhenItIsIdleOrItsBalancerIsDeleted(t *testing.T) {
	for name, end := range map[string]func(f *watchFixture){
		"idle": func(f *watchFixture) { f.advance(10 * time.Minute) },
		"deleted": func(f *watchFixture) {
			f.Commit(tenantID, resource.WrapMutation(resource.NewDeletion(balancer.Kind, watchedBalancerID)))
		},
	} {
		f := newWatchFixture(t)
		f.answerQueries(time.Second)
		require.Positive(t, f.gateway.CountBackends().UsageRatio, name)
		end(f)
		f.advance(time.Second)
		require.Zero(t, f.gateway.CountBackends(), name)
		require.Zero(t, f.forwarder.Poll(f.now), name)
	}
}

func TestWatchesAreBounded(t *testing.T) {
	var marks backendMarks
	for balancerID := range uint64(maxWatchedBackends) {
		require.NotNil(t, marks.useWatch(tenantID, balancerID))
	}
	require.Nil(t, marks.useWatch(tenantID, maxWatchedBackends))
}

func TestReadingAMarkDoesNotAllocate(t *testing.T) {
	f := newWatchFixture(t)
	f.reason = backendhealth.TimedOut
	f.requireMarkAfter(time.Second, policy.BackendUnhealthy)
	require.Zero(t, testing.AllocsPerRun(100, func() { f.getMark() }))
}

func TestGatewayRelaysAHealthQueryOnce(t *testing.T) {
	f := newFixture(t, 0)
	relayed := f.requireOne(f.receive(message{
		address: relayingPeer, header: geneve.Header{Control: geneve.ControlHealthQuery},
		payload: backendhealth.Status{}.AppendTo(geneve.AppendRelayAddress(nil, serverHost.UnderlayAddress)),
	}))
	sender, _ := geneve.CutRelayAddress(relayed.payload)
	require.Equal(t, []netip.AddrPort{serverHost.UnderlayAddress, relayingPeer}, []netip.AddrPort{relayed.address, sender})
	require.Empty(t, f.receive(relayed))
}

// overflowQueue acts as a full receive queue for duration. It drops every answer, and passes other datagrams late.
func (f *watchFixture) overflowQueue(duration time.Duration) {
	f.forwarder.SetQueueingDelay(100 * MaxQueueingDelay)
	f.isDirectPathWorking, f.isRelayPathWorking = false, false
	for ; duration > 0; duration -= 100 * time.Millisecond {
		f.answerQueries(100 * time.Millisecond)
		f.receive(message{address: relayingPeer, header: geneve.Header{Control: geneve.ControlVersionAnswer}})
	}
	f.forwarder.SetQueueingDelay(0)
}

func TestOverloadedGatewayMarksAHostAsSilentOnlyAfterItsOverload(t *testing.T) {
	f := newWatchFixture(t)
	f.answerQueries(time.Second)
	f.queryCount = 0
	f.overflowQueue(10 * time.Second)
	require.Equal(t, policy.BackendAvailable, f.getMark())
	require.LessOrEqual(t, f.queryCount, 10)
	f.requireMarkAfter(2*time.Second, policy.BackendSilent)
	f.overflowQueue(10 * time.Second)
	require.Equal(t, policy.BackendSilent, f.getMark())
}

func TestSlowLinkCausesNeitherMoreQueriesNorAMark(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, time.Second, 4 * time.Second} {
		f := newWatchFixture(t)
		f.roundTrip = roundTrip
		f.answerQueries(15 * time.Second)
		f.queryCount = 0
		for range 200 {
			f.requireMarkAfter(100*time.Millisecond, policy.BackendAvailable)
		}
		require.LessOrEqual(t, f.queryCount, 20)
		f.isDirectPathWorking, f.isRelayPathWorking = false, false
		f.requireMarkAfter(2*time.Second+2*roundTrip, policy.BackendSilent)
	}
}

func TestLargestTenantYieldsAWatchToAnother(t *testing.T) {
	const otherTenantID = tenantID + 1<<8
	f := newWatchFixture(t)
	marks := &f.gateway.backendMarks
	f.answerQueries(time.Second)
	marks.budget.addBackends(tenantID, maxWatchedBackends)
	require.Nil(t, marks.useWatch(tenantID, watchedBalancerID+1<<8))
	f.answerQueries(time.Second)
	require.NotNil(t, marks.findWatch(watchedBalancerID))

	require.NotNil(t, marks.useWatch(otherTenantID, watchedBalancerID+2<<8))
	marks.budget.addBackends(otherTenantID, balancer.MaxBackends)
	require.False(t, marks.budget.isExceededBy(otherTenantID))
	f.answerQueries(time.Second)
	require.Nil(t, marks.useWatch(tenantID, watchedBalancerID))

	marks.budget.addBackends(tenantID, -maxWatchedBackends)
	require.EqualValues(t, balancer.MaxBackends, marks.budget.largestCount.Load())
	require.NotNil(t, marks.useWatch(tenantID, watchedBalancerID))
}
