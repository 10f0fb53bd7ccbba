package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

// registeredFlow is a trackedFlow in zone "a" whose frontend has peers. Each peer's address is its name.
type registeredFlow struct {
	*trackedFlow
	members []*feedv1.Member
}

// newFlowWithPeers names the peers after their zones and their indexes, such as "b-0".
func newFlowWithPeers(t *testing.T, peerZones ...string) *registeredFlow {
	f := &registeredFlow{trackedFlow: newTrackedFlow(t)}
	f.members = []*feedv1.Member{{Name: f.frontend.config.Name, Info: &feedv1.MemberInfo{Zone: "a"}}}
	command := &commandv1.ServerListCommand{}
	for index, zone := range peerZones {
		name := fmt.Sprint(zone, "-", index)
		f.members = append(f.members, &feedv1.Member{
			Name: name, State: feedv1.MemberState_MEMBER_STATE_SERVING, Info: &feedv1.MemberInfo{Address: name, Zone: zone},
		})
		command.Requests = append(command.Requests, &statev1.ListingRequest{
			Server: &statev1.ListedServer{Role: model.RoleFrontend, Name: name, Address: name, ProcessId: 1}, ListIndex: f.state.Registry.Servers().Index,
		})
	}
	f.updateServers(command)
	f.editMember("", nil)
	return f
}

func newRegisteredFlow(t *testing.T, peerZones ...string) *registeredFlow {
	f := newFlowWithPeers(t, peerZones...)
	f.activateRegistrars()
	return f
}

// activateRegistrars lets the first of the frontend's chosen registrars answer, and returns the published ones.
func (f *registeredFlow) activateRegistrars() []string {
	name, _ := f.frontend.FindRegistrar(0)
	f.answerRegistration(name, nil)
	return f.listRegistrars()
}

// editMember announces the membership after edit has changed the member with name.
func (f *registeredFlow) editMember(name string, edit func(*feedv1.Member)) {
	for index, member := range f.members[1:] {
		if member.Name == name {
			f.members[1+index] = member.CloneVT()
			edit(f.members[1+index])
		}
	}
	f.setMembership(&feedv1.Membership{Gateways: f.frontend.membership.latest.Gateways, Frontends: slices.Clone(f.members)})
	f.advanceTime(TimerInterval)
}

func (f *registeredFlow) listRegistrars() []string { return f.publish().Registrars }

// answerRegistration answers for the peer with name at the frontend's own positions, unless edit changes that.
func (f *registeredFlow) answerRegistration(name string, edit func(*queryv1.RegistrationAnswer)) {
	answer := &queryv1.RegistrationAnswer{Sequence: f.frontend.GetRegistration().Sequence, Indexes: f.state.Positions.Clone().Indexes, Address: name}
	if edit != nil {
		edit(answer)
	}
	f.frontend.ConfirmRegistration(name, answer)
	f.deliverMessages()
}

// reconnectFirstHost makes the host bring its rule to a new session, and reports whether the frontend has sent it again.
func (f *registeredFlow) reconnectFirstHost() (isRuleSent func() bool) {
	host := f.hosts[0]
	host.connect()
	f.deliverMessages()
	return func() bool { return host.session.listFlows()[0].Value.sent != ruleResult{} }
}

func TestRegistrarsAreInTwoZonesAndPreferablyInOthers(t *testing.T) {
	for _, test := range []struct {
		peerZones, expectedZones []string
	}{
		{[]string{"a", "a", "b", "b", "b", "c"}, []string{"b", "c"}},
		{[]string{"a", "b", "b", "b"}, []string{"b", "a"}},
		{[]string{"a", "a"}, []string{"a", "a"}},
		{[]string{"b"}, nil},
	} {
		var zones []string
		for _, name := range newRegisteredFlow(t, test.peerZones...).listRegistrars() {
			zones = append(zones, name[:1])
		}
		require.ElementsMatch(t, test.expectedZones, zones, "peers in %v", test.peerZones)
	}
}

func TestRuleIsSentOnceARegistrarHasAnsweredAndItsPositionIsReached(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c", "a")
	isRuleSent := f.reconnectFirstHost()
	require.Len(t, f.getRecord(0).RegisteredRules, 1)
	f.answerRegistration("a-2", nil)
	f.answerRegistration("b-0", func(answer *queryv1.RegistrationAnswer) { answer.Address = "former" })
	f.answerRegistration("b-0", func(answer *queryv1.RegistrationAnswer) { answer.Sequence-- })
	f.answerRegistration("c-1", func(answer *queryv1.RegistrationAnswer) {
		answer.Indexes[model.ShardOfID(f.web.TenantId)]++
		answer.Indexes[model.SystemShard]++ // Only the tenant's shard matters.
	})
	require.False(t, isRuleSent())
	f.writeUnrelatedChange()
	require.True(t, isRuleSent())

	f.write(testTenant, newDenyRule(&fathomv1.FirewallRule{Name: "all"}))
	require.Empty(t, f.getRecord(0).RegisteredRules)
}

func TestFrontendThatReachesNoPeerOffloadsWithoutRegistrars(t *testing.T) {
	f := newFlowWithPeers(t, "b", "c")
	require.True(t, f.reconnectFirstHost()())
	require.Empty(t, f.listRegistrars())
	require.NoError(t, f.frontend.PreparePeerBarrier())
}

func TestHeldRuleIsWithdrawnIfNoRegistrarAnswers(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c")
	f.reconnectFirstHost()
	f.advanceTime(registrationTimeout - TimerInterval)
	require.Len(t, f.hosts[0].rules, 1)
	require.False(t, f.isClear())
	f.advanceTime(2 * TimerInterval)
	require.Empty(t, f.hosts[0].rules)
	require.True(t, f.isClear())
}

func TestRegistrarIsReplacedThroughTheOtherOneIfItStaysUnsuitable(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c", "a")
	f.editMember("b-0", func(member *feedv1.Member) { member.Info.IsSlow = true })
	f.advanceTime(maxUnsuitableDuration / 2)
	require.Contains(t, f.listRegistrars(), "b-0")
	f.advanceTime(maxUnsuitableDuration)
	require.Empty(t, f.listRegistrars())
	f.answerRegistration("c-1", nil)
	require.Equal(t, []string{"c-1", "a-2"}, f.activateRegistrars())
}

func TestFailedRegistrarsAreReplacedAfterAResetAndALinearizableRead(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c", "a", "a")
	reset := &commandv1.ServerListCommand{ResetFrontends: []string{f.frontend.config.Name}}
	f.updateServers(reset)
	for _, name := range f.listRegistrars() {
		f.editMember(name, func(member *feedv1.Member) { member.State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE })
	}
	f.advanceTime(maxUnsuitableDuration + dropTimeout)
	require.False(t, f.frontend.NeedsBarrierForRegistrars(), "the reset precedes the drop")
	require.Equal(t, f.state.Positions.Indexes[model.SystemShard]+1, f.frontend.GetRequiredResetIndex())
	f.updateServers(reset)
	require.True(t, f.frontend.NeedsBarrierForRegistrars())
	f.frontend.CompleteBarrier(f.frontend.StartBarrier(), 1)
	f.advanceTime(TimerInterval)
	name, _ := f.frontend.FindRegistrar(0)
	require.Contains(t, []string{"b-0", "c-1"}, name, "shard 1 is unread")
	f.frontend.CompleteBarrier(f.frontend.StartBarrier())
	f.advanceTime(TimerInterval)
	require.ElementsMatch(t, []string{"a-2", "a-3"}, f.activateRegistrars())
}

func TestFrontendDropsItsRegistrarsInAnOutageButNotWhenItLagsAlone(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c")
	for _, isRegistrarStale := range []bool{false, true} {
		require.NotEmpty(t, f.listRegistrars())
		for range 2 {
			f.frontend.RunTimers(f.now, outageStaleness)
			f.answerRegistration("b-0", func(answer *queryv1.RegistrationAnswer) { answer.IsStale = isRegistrarStale })
			f.frontend.RunTimers(f.now, outageStaleness)
		}
	}
	require.True(t, f.reconnectFirstHost()())
	f.frontend.RunTimers(f.now, 0)
	require.NotEmpty(t, f.activateRegistrars())
}

func TestPeerBarrierNeedsAnAnswerOfARegistrar(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c")
	require.ErrorContains(t, f.frontend.PreparePeerBarrier(), "c-1")
	f.answerRegistration("c-1", nil)
	f.advanceTime(peerBarrierRetention / 2)
	require.NoError(t, f.frontend.PreparePeerBarrier())
	f.advanceTime(peerBarrierRetention + TimerInterval)
	require.NotEmpty(t, f.activateRegistrars())
}

func TestRestartedFrontendContinuesTheSequenceThatItsRegistrarHas(t *testing.T) {
	const previousSequence = 1000
	f, registrar := newRegisteredFlow(t, "b", "c"), newTrackedFlow(t).frontend
	_, err := registrar.AnswerRegistration(&queryv1.Registration{Name: f.frontend.config.Name, Sequence: previousSequence})
	require.NoError(t, err)
	answer, err := registrar.AnswerRegistration(f.frontend.GetRegistration())
	require.NoError(t, err)
	answer.Address = "b-0"
	f.frontend.ConfirmRegistration("b-0", answer)
	require.EqualValues(t, previousSequence, registrar.PublishClearance().Registrations[0].Sequence)
	require.EqualValues(t, previousSequence, f.publish().RegistrationSequence)
}

// setShardStaleness makes the shards for which isStale returns true lack a quorum from now on.
func (f *registeredFlow) setShardStaleness(isStale func(shard int) bool) {
	currentAt := f.now
	f.frontend.config.GetShardStaleness = func(shard int) time.Duration {
		if isStale(shard) {
			return f.now - currentAt
		}
		return 0
	}
}

func TestHeldRuleStaysListedWhileItsTenantCannotChange(t *testing.T) {
	for _, isSystemShardStale := range []bool{false, true} {
		f := newRegisteredFlow(t, "b", "c")
		f.setShardStaleness(func(shard int) bool { return shard == model.SystemShard == isSystemShardStale })
		isRuleSent := f.reconnectFirstHost()
		f.advanceTime(3 * time.Second)
		require.Len(t, f.hosts[0].rules, 1)
		require.False(t, isRuleSent())
		require.Len(t, f.getRecord(0).RegisteredRules, 1)
		require.False(t, f.isClear())

		f.setShardStaleness(func(int) bool { return false })
		f.advanceTime(TimerInterval)
		require.Empty(t, f.hosts[0].rules)
	}
}

func TestRegistrarsAreDroppedIfBothAreSilent(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c")
	for range 4 {
		f.advanceTime(maxRegistrarSilence / 2)
		f.answerRegistration("c-1", nil)
	}
	f.now += time.Minute // The frontend itself stalls.
	f.advanceTime(TimerInterval)
	require.NotEmpty(t, f.listRegistrars())

	f.advanceTime(maxRegistrarSilence + dropTimeout)
	require.Empty(t, f.listRegistrars())
	require.NotZero(t, f.frontend.GetRequiredResetIndex())
	_, request := f.frontend.StartGatewayBarrier()
	require.Nil(t, request, "the reset comes first")
	f.advanceTime(resetTimeout)
	_, request = f.frontend.StartGatewayBarrier()
	require.NotNil(t, request)
}

// newIsolatedFlow returns a flow whose frontend needs a gateway's peer barrier.
func newIsolatedFlow(t *testing.T) (*registeredFlow, GatewayBarrier) {
	f := newRegisteredFlow(t, "b", "c")
	f.setShardStaleness(func(int) bool { return true })
	f.advanceTime(maxRegistrarSilence + TimerInterval)
	barrier, request := f.frontend.StartGatewayBarrier()
	require.Equal(t, f.state.Registry.Servers().RemovalIndex, request.GetRemovalIndex())
	require.Error(t, f.frontend.PreparePeerBarrier())
	return f, barrier
}

func TestGatewayBarrierReplacesSilentRegistrarsForOneDrop(t *testing.T) {
	f, barrier := newIsolatedFlow(t)
	isRuleSent := f.reconnectFirstHost()
	f.frontend.CompleteGatewayBarrier(barrier)
	f.deliverMessages()
	require.True(t, isRuleSent())
	require.NoError(t, f.frontend.PreparePeerBarrier())
	require.Empty(t, f.listRegistrars())

	f.answerRegistration("b-0", nil)
	f.advanceTime(peerBarrierRetention + TimerInterval)
	require.NotEmpty(t, f.activateRegistrars())
	f.advanceTime(maxRegistrarSilence + TimerInterval)
	f.frontend.CompleteGatewayBarrier(barrier)
	require.Error(t, f.frontend.PreparePeerBarrier())
}

func TestSuspensionByRelease5VoidsAGatewayBarrier(t *testing.T) {
	f, barrier := newIsolatedFlow(t)
	f.frontend.CompleteGatewayBarrier(barrier)
	gateways := slices.DeleteFunc(slices.Clone(f.state.Registry.Servers().Servers), func(server *statev1.ListedServer) bool {
		return server.Role != model.RoleGateway
	})
	f.updateServers(&commandv1.ServerListCommand{SuspendedGateways: []string{gateways[0].Name}})
	require.Error(t, f.frontend.PreparePeerBarrier())
	require.False(t, f.reconnectFirstHost()())
}

func TestHeldRuleStaysWhileNoGatewayCouldTakeItsFlow(t *testing.T) {
	f := newRegisteredFlow(t, "b", "c")
	working := f.frontend.membership.latest
	failed := working.CloneVT()
	failed.Gateways[0].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	f.setMembership(failed)
	f.reconnectFirstHost()
	f.advanceTime(2 * registrationTimeout)
	require.Len(t, f.hosts[0].rules, 1)
	require.False(t, f.isClear())
	f.setMembership(working)
	f.advanceTime(TimerInterval)
	require.Empty(t, f.hosts[0].rules)
}

func TestAnswerOfARegistrarThatLacksAConfirmedRemovalIsIgnored(t *testing.T) {
	f := newFlowWithPeers(t, "b", "c")
	f.updateServers(&commandv1.ServerListCommand{CountsRemovals: true})
	f.updateServers(&commandv1.ServerListCommand{ConfirmedRemovalCount: 1})
	require.Empty(t, f.activateRegistrars())
	f.answerRegistration("b-0", func(answer *queryv1.RegistrationAnswer) { answer.RemovalCount = 1 })
	require.NotEmpty(t, f.listRegistrars())
}
