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
	"fathom.example/fathom/test/knownissues"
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
				require.Empty(f.t, f.receive(answer))
			}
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

// The host answers every query, and the gateway's full receive queue drops the answers.
func TestKnownIssueOverloadedGatewayMarksAHealthyHostAsSilent(t *testing.T) {
	f := newWatchFixture(t)
	f.answerQueries(time.Second)
	require.Equal(t, policy.BackendAvailable, f.getMark())
	f.forwarder.SetQueueingDelay(100 * MaxQueueingDelay)
	f.isDirectPathWorking, f.isRelayPathWorking = false, false
	f.answerQueries(2 * time.Second)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, policy.BackendAvailable, f.getMark()) })
}
