package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model/policy"
)

const (
	heavyRate  = 10 * offload.DefaultThresholdBytesPerSecond
	kindFlow   = sessionv1.FlowReport_KIND_UNSPECIFIED
	kindRule   = sessionv1.FlowReport_KIND_RULE
	kindPeer   = sessionv1.FlowReport_KIND_PEER_REQUEST
	kindRouted = sessionv1.FlowReport_KIND_ROUTED_TOTAL
)

var serviceSSH = policy.Service{Protocol: 6, Port: 22}

// offloadedFlow is a flow from port web on host 0 to port db on host 1, with a rule on each. Host 2 has a third port.
type offloadedFlow struct {
	*testCluster
	web, db        *fathomv1.Port
	key, mirrorKey offload.Key
}

func newOffloadedFlow(t testing.TB) *offloadedFlow {
	c := newTestCluster(t, 3)
	f := &offloadedFlow{testCluster: c, web: c.createPort("web", 0, "10.0.0.10"), db: c.createPort("db", 1, "10.0.0.11")}
	c.createPort("other", 2, "10.0.0.12")
	f.key = newKey(f.web.Id, "10.0.0.10", "10.0.0.11")
	f.mirrorKey = newKey(f.db.Id, "10.0.0.11", "10.0.0.10")
	c.hosts[0].reportFlow(kindFlow, f.key, 0, heavyRate)
	c.hosts[1].reportFlow(kindPeer, f.mirrorKey, f.web.Id, heavyRate)
	return f
}

func TestHeavyFlowGetsMirroredRules(t *testing.T) {
	f := newOffloadedFlow(t)
	rule := f.hosts[0].rules[f.key]
	mirror := f.hosts[1].rules[f.mirrorKey]
	require.Equal(t, f.db.Id, rule.PeerPortId)
	require.Equal(t, f.hosts[1].id, rule.PeerHostId)
	require.True(t, rule.Initiator)
	require.False(t, mirror.Initiator)
	require.True(t, rule.outbound.Forward.Contains(serviceSSH))
	require.True(t, rule.outbound.Equal(mirror.inbound))
	require.True(t, rule.inbound.Equal(mirror.outbound))
	require.Empty(t, f.hosts[2].rules)
}

func TestFlowsThatMustNotBeOffloaded(t *testing.T) {
	f := newOffloadedFlow(t)
	f.write("foreign", newCreateTenant())
	foreign := f.write("foreign",
		newCreatePort(&fathomv1.CreatePort{Name: "web", Host: formatHostName(2), Addresses: []string{"10.0.0.12"}})).Results[0].GetPort()
	host := f.hosts[0]
	host.reportFlow(kindFlow, newKey(f.web.Id, "10.0.0.10", "10.0.0.12"), 0, offload.DefaultThresholdBytesPerSecond-1)
	host.reportFlow(kindFlow, newKey(f.web.Id, "10.0.0.10", "10.0.0.99"), 0, heavyRate)
	host.reportFlow(kindFlow, newKey(f.web.Id, "10.0.0.99", "10.0.0.12"), 0, heavyRate)
	host.reportFlow(kindFlow, newKey(f.db.Id, "10.0.0.11", "10.0.0.12"), 0, heavyRate)
	host.reportFlow(kindRouted, newKey(f.web.Id, "10.0.0.10", "10.0.0.12"), 0, heavyRate)
	host.reportFlow(kindRule, newKey(f.web.Id, "10.0.0.10", "10.0.0.12"), 0, heavyRate)
	host.reportFlow(kindPeer, newKey(f.web.Id, "10.0.0.10", "10.0.0.12"), foreign.Id, heavyRate)
	require.Len(t, host.rules, 1)
}

func TestFirewallChangeReprogramsOnlyAffectedHosts(t *testing.T) {
	f := newOffloadedFlow(t)
	var result catalog.Result
	counters := f.measureCounters(func() {
		result = f.write(
			testTenant,
			newDenyRule(&fathomv1.FirewallRule{Name: "no-ssh", Protocol: "tcp", Ports: []string{"22"}}),
		)
	})
	require.EqualValues(t, 2, counters.SliceUpdateCount)
	update := f.hosts[0].getLastUpdate()
	require.Equal(t, result.Version, update.Versions[1])
	require.False(t, f.hosts[0].sets[update.Rules[0].OutboundSetId].Forward.Contains(serviceSSH))

	counters = f.measureCounters(func() {
		f.write(testTenant, newDenyRule(&fathomv1.FirewallRule{Name: "unrelated", TargetTags: []string{"cache"}}))
		f.write(testTenant, newDenyRule(&fathomv1.FirewallRule{Name: "remote", RemotePrefixes: []string{"10.0.1.0/24"}}))
		f.write(testTenant, newCreateRoute("blackhole", "172.16.0.0/12", "drop"))
	})
	require.Zero(t, counters.SliceUpdateCount)
	require.Zero(t, counters.RuleResolutionCount)

	f.write(testTenant, newDenyRule(&fathomv1.FirewallRule{Name: "deny-all"}))
	require.Empty(t, f.hosts[0].rules)
	require.Empty(t, f.hosts[1].rules)
}

func TestChangeOfAnotherPortResolvesNoRule(t *testing.T) {
	f := newOffloadedFlow(t)
	counters := f.measureCounters(func() { f.write(testTenant, newMovePort("other", 0)) })
	require.Zero(t, counters.RuleResolutionCount)
}

func TestRuleFollowsItsPeer(t *testing.T) {
	f := newOffloadedFlow(t)
	f.write(testTenant, newMovePort("db", 2))
	require.Equal(t, f.hosts[2].id, f.hosts[0].rules[f.key].PeerHostId)
	require.EqualValues(t, 2, f.hosts[0].rules[f.key].PeerGeneration)
	require.Empty(t, f.hosts[1].rules)

	previousAddress := f.hosts[0].rules[f.key].PeerAddress
	f.applyRegistryChange(f.registry.UpdateHost(formatHostName(2), catalog.HostUpdate{UnderlayAddress: "192.0.2.9:9"}))
	f.deliverMessages()
	require.NotEqual(t, previousAddress, f.hosts[0].rules[f.key].PeerAddress)

	f.applyRegistryChange(f.registry.UpdateHost(formatHostName(2), catalog.HostUpdate{Fence: true}))
	f.deliverMessages()
	require.Empty(t, f.hosts[0].rules)
}

func TestReusedAddressEndsRule(t *testing.T) {
	f := newOffloadedFlow(t)
	f.write(
		testTenant,
		newDeletePort("db"),
		newCreatePort(&fathomv1.CreatePort{Name: "new", Host: formatHostName(1), Addresses: f.db.Addresses}),
	)
	require.Empty(t, f.hosts[0].rules)
	require.Empty(t, f.hosts[1].rules)
}

func TestRoutedFlowIsOffloadedByPrefixUntilRouteSplitsIt(t *testing.T) {
	f := newOffloadedFlow(t)
	f.write(testTenant, newCreateRoute("egress", "172.16.0.0/12", "db"))
	key := newKey(f.web.Id, "10.0.0.10", "172.16.0.0/12")
	mirrorKey := newKey(f.db.Id, "172.16.0.0/12", "10.0.0.10")
	f.hosts[0].reportFlow(kindRouted, newKey(f.web.Id, "10.0.0.10", "172.20.1.1"), 0, heavyRate)
	f.hosts[1].reportFlow(kindPeer, mirrorKey, f.web.Id, heavyRate)
	require.True(t, f.hosts[0].rules[key].OutboundRouted)
	require.Nil(t, f.hosts[0].rules[key].inbound, "db may not send from routed addresses")
	require.Nil(t, f.hosts[1].rules[mirrorKey].outbound)

	f.write(testTenant, newCreateRoute("blackhole", "172.20.0.0/16", "drop"))
	require.NotContains(t, f.hosts[0].rules, key)
	require.NotContains(t, f.hosts[1].rules, mirrorKey)
}

func TestRuleWithPreviousNextHopIsWithdrawn(t *testing.T) {
	f := newOffloadedFlow(t)
	router := f.write(testTenant,
		newCreatePort(&fathomv1.CreatePort{Name: "router", Host: formatHostName(2), IpForwarding: true})).Results[0].GetPort()
	f.write(testTenant, newCreateRoute("egress", "172.16.0.0/12", "router"))
	replyKey := newKey(f.web.Id, "10.0.0.10", "172.16.0.1")
	f.hosts[0].reportFlow(kindPeer, replyKey, router.Id, heavyRate)
	require.Contains(t, f.hosts[0].rules, replyKey)

	f.write(testTenant, newDeleteRoute("egress"), newCreateRoute("egress", "172.16.0.0/12", "db"))
	require.NotContains(t, f.hosts[0].rules, replyKey)
}

func TestRulesSurviveReconnect(t *testing.T) {
	f := newOffloadedFlow(t)
	f.hosts[0].connect()
	f.deliverMessages()
	require.Len(t, f.hosts[0].getLastUpdate().Rules, 1)
	require.True(t, f.hosts[0].rules[f.key].Initiator)
}

func TestLightFlowIsWithdrawnAtSourceBeforePeer(t *testing.T) {
	f := newOffloadedFlow(t)
	reportRate := func(rate uint64) {
		f.hosts[0].reportFlow(kindRule, f.key, 0, rate)
		f.hosts[1].reportFlow(kindRule, f.mirrorKey, 0, rate)
		f.advanceTime(offload.ReportInterval)
	}
	for range 30 {
		reportRate(heavyRate)
	}
	require.Len(t, f.hosts[0].rules, 1)
	for lightSince := f.now; len(f.hosts[0].rules) > 0; reportRate(100) {
		require.Less(t, f.now-lightSince, 10*time.Second)
	}
	require.Len(t, f.hosts[1].rules, 1)
	for range 5 {
		reportRate(100)
	}
	require.Empty(t, f.hosts[1].rules)
	require.Empty(t, f.loop.rules.invalidator.byPort)
}

func TestRulesOutliveDelayedReports(t *testing.T) {
	f := newOffloadedFlow(t)
	host := f.hosts[0]
	host.isSilent = true
	f.advanceTime(10 * time.Second)
	host.reportFlow(kindRule, f.key, 0, heavyRate)
	host.isSilent = false
	host.sendReport(host.buildReport())
	f.advanceTime(2 * time.Second)
	require.Contains(t, host.rules, f.key)
}

func TestRestartedHostOffloadsBeforeItsBarrier(t *testing.T) {
	f := newOffloadedFlow(t)
	host := f.hosts[0]
	host.restart()
	host.reportFlow(kindFlow, f.key, 0, heavyRate)
	require.True(t, host.isRestarted)
	require.Contains(t, host.rules, f.key)

	f.frontend.CompleteBarrier(f.frontend.StartBarrier())
	f.deliverMessages()
	require.False(t, host.isRestarted)
	require.Contains(t, host.rules, f.key)
}

func TestEnrollmentResolvesNoRule(t *testing.T) {
	f := newOffloadedFlow(t)
	counters := f.measureCounters(func() {
		f.applyRegistryChange(f.registry.EnrollHosts([]*fathomv1.Host{{Name: "new", UnderlayAddress: "192.0.2.7:7"}}))
		f.deliverMessages()
	})
	require.Zero(t, counters.RuleResolutionCount)
}
