package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const trackedGatewayAddress = "192.0.2.9:6081"

// trackedFlow is an offloadedFlow whose hosts have acknowledged a baseline. records follows the publications.
type trackedFlow struct {
	*offloadedFlow
	records map[uint64]*queryv1.SessionRecord
}

func newTrackedFlow(t *testing.T) *trackedFlow {
	f := &trackedFlow{newOffloadedFlow(t), map[uint64]*queryv1.SessionRecord{}}
	f.setMembership(&feedv1.Membership{Gateways: []*feedv1.Member{
		{Name: "gateway", State: feedv1.MemberState_MEMBER_STATE_SERVING, Info: &feedv1.MemberInfo{Address: trackedGatewayAddress}},
	}})
	f.updateServers(&commandv1.ServerListCommand{Activate: true, Requests: []*statev1.ListingRequest{
		{Server: &statev1.ListedServer{Role: model.RoleGateway, Name: "gateway", Address: trackedGatewayAddress, ProcessId: 1}},
		{Server: &statev1.ListedServer{Role: model.RoleFrontend, Name: f.frontend.config.Name, ProcessId: 1}},
		{Server: &statev1.ListedServer{Role: model.RoleFrontend, Name: "other", ProcessId: 1}},
	}})
	for index := range f.hosts {
		require.True(t, f.isTracked(index))
	}
	return f
}

func (f *trackedFlow) updateServers(command *commandv1.ServerListCommand) {
	f.applyRegistryChange(f.registry.UpdateServers(f.state.Positions.Indexes[model.SystemShard]+1, command), nil)
	f.advanceTime(2 * TimerInterval)
}

// publish also requires that the changes so far add up to the complete description.
func (f *trackedFlow) publish() *queryv1.Clearance {
	clearance := f.frontend.PublishClearance()
	for _, record := range clearance.Sessions {
		f.records[record.HostId] = record
	}
	for _, record := range f.frontend.DescribeSessions() {
		require.True(f.t, record.IsListed && !record.IsClosed || record.EqualVT(f.records[record.HostId]),
			"%v was published as %v", record, f.records[record.HostId])
	}
	return clearance
}

func (f *trackedFlow) getRecord(hostIndex int) *queryv1.SessionRecord {
	f.publish()
	return f.records[f.hosts[hostIndex].id]
}

func (f *trackedFlow) isTracked(hostIndex int) bool {
	return f.getRecord(hostIndex).SynchronizedIndex >= f.state.Registry.Servers().Baseline
}

func (f *trackedFlow) getVersion() uint64 { return getTenantVersion(f.state, f.web.TenantId) }

func (f *trackedFlow) isClear() bool {
	shard := model.ShardOfID(f.web.TenantId)
	return f.publish().Covers(&queryv1.AwaitedVersion{
		TenantId: f.web.TenantId, Version: f.getVersion(), Shard: uint32(shard), Index: f.state.Positions.Indexes[shard],
	})
}

// listPeers returns the exact version of each listed rule of a host, by the index of the peer.
func (f *trackedFlow) listPeers(hostIndex int) map[int]uint64 {
	exactVersions := map[int]uint64{}
	for _, rule := range f.getRecord(hostIndex).ListedRules {
		exactVersions[slices.IndexFunc(f.hosts, func(host *testHost) bool { return host.id == rule.PeerHostId })] = rule.ExactVersion
	}
	return exactVersions
}

func (h *testHost) resumeAcknowledgements() {
	h.isSilent = false
	h.sendReport(h.buildReport())
	h.cluster.deliverMessages()
}

func TestUnacknowledgedRevocationIsAnExceptionAndThenAListedRule(t *testing.T) {
	f := newTrackedFlow(t)
	exactVersion := f.getVersion()
	f.hosts[0].isSilent = true
	f.write(testTenant, newDenyRule(&fathomv1.FirewallRule{Name: "all"}))
	require.Empty(t, f.hosts[0].rules)
	f.advanceTime(listingTimeout - time.Millisecond)
	require.False(t, f.isClear())
	require.False(t, f.getRecord(0).IsListed)

	f.advanceTime(time.Millisecond)
	require.True(t, f.isClear())
	require.Equal(t, map[int]uint64{1: exactVersion}, f.listPeers(0))
	require.True(t, f.isTracked(0))

	f.hosts[0].resumeAcknowledgements()
	require.False(t, f.getRecord(0).IsListed)
	require.True(t, f.isClear())
}

func TestChangeThatLeavesEverySliceAloneIsClearWithoutAnAnswer(t *testing.T) {
	f := newTrackedFlow(t)
	for _, host := range f.hosts {
		host.isSilent = true
	}
	f.writeUnrelatedChange()
	require.Empty(t, f.publish().Sessions)
	require.True(t, f.isClear())
}

func TestClosedSessionListsItsRulesAndOnlyChangedPortsThatAreStillBound(t *testing.T) {
	f := newTrackedFlow(t)
	closingVersion := f.getVersion()
	f.hosts[0].disconnect()
	require.Equal(t, map[int]uint64{1: closingVersion}, f.listPeers(0))

	f.writeUnrelatedChange()
	f.createPort("new", 0, "10.0.0.20")
	require.True(t, f.isClear())
	require.Equal(t, map[int]uint64{0: closingVersion + 1, 1: closingVersion}, f.listPeers(0))
	f.write(testTenant, newMovePort("new", 2), newMovePort("web", 2))
	require.Equal(t, map[int]uint64{1: closingVersion}, f.listPeers(0))

	f.createPort("last", 0, "10.0.0.21")
	require.Contains(t, f.listPeers(0), 0)
	f.write(testTenant, newDeleteTenant())
	require.Equal(t, map[int]uint64{1: closingVersion}, f.listPeers(0))
}

func TestClosedSessionListsItselfOnlyForAChangeOfItsOwnSubnet(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[2].disconnect()
	for _, prefix := range []string{"10.1.0.0/24", "10.2.0.0/24"} {
		f.write(testTenant, parseOperation(`create_subnet: {name: "s%s", prefix: %q}`, prefix[3:4], prefix))
		require.Empty(t, f.listPeers(2))
	}
	f.write(testTenant, parseOperation(`update_subnet: {name: "subnet-1", search_domain: "example.test"}`))
	require.Equal(t, map[int]uint64{2: f.getVersion() - 1}, f.listPeers(2))
}

func TestSilentHostListsItselfOnlyForAChangeThatAltersItsPorts(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		f := newTrackedFlow(t)
		f.createPort("idle", 2, "10.0.0.20")
		f.hosts[2].isSilent = true
		writeAndList := func(operation string) map[int]uint64 {
			f.write(testTenant, parseOperation("%s", operation))
			f.advanceTime(listingTimeout)
			return f.listPeers(2)
		}
		require.Empty(t, writeAndList(`create_subnet: {name: "other", prefix: "10.1.0.0/24"}`))
		require.Empty(t, writeAndList(`update_subnet: {name: "other", search_domain: "example.test"}`))
		require.Empty(t, writeAndList(`update_port: {name: "idle", new_name: "renamed", tags: "db"}`))
		if isClosed {
			f.hosts[2].disconnect()
			require.Empty(t, f.listPeers(2))
		}
		expected := map[int]uint64{2: f.getVersion()}
		require.Equal(t, expected, writeAndList(`update_subnet: {name: "subnet-1", search_domain: "example.test"}`))
		require.Equal(t, expected, writeAndList(`create_subnet: {name: "last", prefix: "10.2.0.0/24"}`))
	}
}

func TestOnlyAnAcknowledgementOfTheBaselineWithAPoolTracksAHost(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[0].isSilent = true
	f.hosts[2].disconnect()
	f.updateServers(&commandv1.ServerListCommand{SilentServers: []*statev1.ListedServer{{Role: model.RoleFrontend, Name: "other", ProcessId: 1}}})
	require.False(t, f.isTracked(0))
	require.True(t, f.isTracked(1))
	require.False(t, f.isTracked(2))
	require.NotEmpty(t, f.hosts[1].getLastUpdate().Gateways.GetAddresses())

	f.hosts[0].resumeAcknowledgements()
	require.True(t, f.isTracked(0))
}

func TestAgentWithoutSessionNumbersIsNeverTracked(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[2].processID = 0
	f.hosts[2].connect()
	f.advanceTime(time.Second)
	require.False(t, f.getRecord(2).IsListed)
	require.False(t, f.isTracked(2))
}

func TestDeadHostStaysTrackedBeyondTheRetentionUntilItIsSuperseded(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[0].disconnect()
	f.now += closedSessionRetention
	f.advanceTime(time.Second)
	require.True(t, f.isTracked(0))

	closed := f.getRecord(0)
	f.frontend.EvictSessions([]*queryv1.SessionRecord{{HostId: closed.HostId, Number: closed.Number + 1, Mark: closed.Mark}})
	require.True(t, f.isTracked(0))
	f.frontend.EvictSessions([]*queryv1.SessionRecord{closed})
	f.createPort("new", 0, "10.0.0.20")
	evicted := f.getRecord(0)
	require.False(t, f.isTracked(0))
	require.True(t, evicted.HasLostRules)
	require.Empty(t, evicted.ListedRules)
	require.Equal(t, closed.Number, evicted.Number)
}

func TestAgentWithoutRemovalStampsIsUntrackedOnceRemovalsAreCounted(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[1].session.build = internBuild(&sessionv1.Hello{FeatureVersion: uint32(feature.Version5)})
	f.updateServers(&commandv1.ServerListCommand{CountsRemovals: true})
	f.updateServers(&commandv1.ServerListCommand{ConfirmedRemovalCount: 1})
	require.True(t, f.isTracked(0))
	require.False(t, f.isTracked(1))
}

func TestDelayedHelloDiscardsNoRule(t *testing.T) {
	f := newTrackedFlow(t)
	host := f.hosts[0]
	sendHello := func(processID, sessionNumber uint64) {
		hello := &sessionv1.Hello{AgentProcessId: processID, SessionNumber: sessionNumber, Restarted: true, FeatureVersion: uint32(feature.Latest)}
		f.loop.OpenSession(f.now, host.id, hello, nil, newTestHost(f.testCluster, host.id))
	}
	sendHello(host.processID, host.sessionCount-1)
	require.Same(t, host.session, f.frontend.FindOpenSession(host.id))

	mark := f.getRecord(0).Mark
	sendHello(host.processID+1, 1)
	require.Equal(t, map[int]uint64{1: f.getVersion()}, f.listPeers(0))
	require.Zero(t, f.getRecord(0).AgentProcessId)
	require.Equal(t, mark, f.getRecord(0).Mark)
}

func TestRefusedSessionListsTheRulesOfItsHello(t *testing.T) {
	f := newTrackedFlow(t)
	f.frontend.StartDrain()
	f.hosts[0].connect()
	require.True(t, f.getRecord(0).IsClosed)
	require.Equal(t, map[int]uint64{1: 0}, f.listPeers(0))
}

func TestHostStaysTrackedUntilItsNextSessionIsAcknowledged(t *testing.T) {
	f := newTrackedFlow(t)
	host := f.hosts[2]
	host.disconnect()
	exactVersion := f.getVersion()
	f.createPort("new", 2, "10.0.0.20")
	host.isSilent = true
	host.connect()
	f.deliverMessages()
	require.True(t, f.isTracked(2))
	require.Equal(t, map[int]uint64{2: exactVersion}, f.listPeers(2))

	host.resumeAcknowledgements()
	require.Empty(t, f.listPeers(2))

	host.restart()
	require.False(t, f.isTracked(2))
}

func TestSilentSessionListsTheRulesThatNoChangeHasTouched(t *testing.T) {
	f := newTrackedFlow(t)
	f.hosts[0].isSilent = true
	f.createPort("new", 0, "10.0.0.20")
	f.advanceTime(listingTimeout)
	require.Equal(t, map[int]uint64{0: f.getVersion() - 1, 1: f.getVersion()}, f.listPeers(0))
}

func TestPortThatCannotBeEncodedCountsAsChangedOnADeadHost(t *testing.T) {
	f := newTrackedFlow(t)
	f.state.Failures = containment.NewRecorder()
	f.hosts[2].disconnect()
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		return site == containment.SitePort && tenantID == f.web.TenantId
	})
	t.Cleanup(func() { containment.SetInjectorForTest(nil) })
	_, err := f.tryWrite(testTenant, parseOperation(`create_subnet: {name: "other", prefix: "10.1.0.0/24"}`))
	require.NoError(t, err)
	require.Contains(t, f.listPeers(2), 2)
}
