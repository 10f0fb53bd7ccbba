package core

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// heavyTenant is testTenant with offloaded flows from one port on host 0 to many on host 1.
type heavyTenant struct {
	*testCluster
	keys []offload.Key
}

func newHeavyTenant(t *testing.T, flowCount int) heavyTenant {
	h := heavyTenant{testCluster: newTestCluster(t, 2)}
	source := h.createPort("source", 0, "10.0.200.1")
	for index := range flowCount {
		result, err := h.tryWrite(testTenant, parseOperation(`create_port: {name: "peer-%d", host: "host-1"}`, index))
		require.NoError(t, err)
		h.keys = append(h.keys, newKey(source.Id, "10.0.200.1", result.Results[0].GetPort().Addresses[0]))
	}
	report := &sessionv1.Report{}
	for _, key := range h.keys {
		report.Flows = append(report.Flows, &sessionv1.FlowReport{Key: key.Encode(), BytesPerSecond: heavyRate})
	}
	h.hosts[0].sendReport(report)
	h.advanceTime(200 * time.Millisecond)
	require.Len(t, h.hosts[0].rules, flowCount)
	return h
}

func newTCPDenial(name string, ports ...string) *fathomv1.Operation {
	return newDenyRule(&fathomv1.FirewallRule{Name: name, Protocol: "tcp", Ports: ports})
}

// newWideDenials returns rules of 64 ports each, no two of them adjacent.
func newWideDenials(ruleCount int) (operations []*fathomv1.Operation) {
	for rule := range ruleCount {
		var ports []string
		for index := range 64 {
			ports = append(ports, strconv.Itoa(1000+2*(rule*64+index)%30_000))
		}
		operations = append(operations, newTCPDenial(fmt.Sprint("rule-", rule), ports...))
	}
	return operations
}

func TestLongSweepThrottlesItsTenant(t *testing.T) {
	for ruleCount, expectedThrottledCount := range map[int]int{100: 0, 1900: 1} {
		h := newHeavyTenant(t, 1)
		for operations := range slices.Chunk(newWideDenials(ruleCount), 950) {
			h.advanceTime(time.Second)
			h.write(testTenant, operations...)
		}
		result := h.write(testTenant, newTCPDenial("telnet", "23"))
		require.Equal(t, expectedThrottledCount, h.loop.GetStatistics().ThrottledTenantCount)
		h.advanceTime(2 * time.Second)
		require.Equal(t, 2, h.countCurrentHosts(result))
	}
}

func TestPermissionSetIsSentOncePerHost(t *testing.T) {
	h := newHeavyTenant(t, 120)
	host := h.hosts[0]
	host.updates = nil
	result := h.write(testTenant, newWideDenials(100)...)
	require.Equal(t, result.Version, host.appliedVersions[result.TenantID])
	require.Len(t, host.rules, 120)
	require.Len(t, host.sets, 1)
	require.Len(t, host.updates, 1)
	require.Less(t, host.updates[0].SizeVT(), 50_000)
}

func TestTenantBeyondItsBudgetDelaysOnlyItsOwnVersion(t *testing.T) {
	h := newHeavyTenant(t, 100)
	host := h.hosts[0]
	h.stopwatchIncrement = MaxStepDuration
	heavy := h.write(testTenant, newTCPDenial("telnet", "23"))
	h.advanceTime(50 * time.Millisecond)
	require.Equal(t, 1, h.loop.GetStatistics().ThrottledTenantCount)

	h.write("other", newCreateTenant(), parseOperation(`create_port: {name: "web", host: "host-0"}`))
	h.advanceTime(time.Millisecond)
	require.Equal(t, 1, h.countCurrentHosts(h.write("other", newTCPDenial("telnet", "23"))))
	require.Contains(t, host.ports, h.createPort("own-boot", 0, "10.0.200.2").Id)
	require.Equal(t, heavy.Version-1, host.appliedVersions[heavy.TenantID])

	h.advanceTime(time.Second)
	require.Equal(t, 2, h.countCurrentHosts(heavy))
	require.Len(t, host.rules, 100)
}

func TestRevocationsOvertakeChangesOfUnusedServices(t *testing.T) {
	h := newHeavyTenant(t, 100)
	host := h.hosts[0]
	sshFlow := h.keys[50]
	selectedFlow := h.keys[51]
	host.sendReport(&sessionv1.Report{Flows: []*sessionv1.FlowReport{{
		Kind: kindRule, Key: sshFlow.Encode(), BytesPerSecond: heavyRate, Service: sessioncodec.EncodeService(serviceSSH),
	}}})
	h.stopwatchIncrement = time.Millisecond
	h.write(testTenant, newTCPDenial("ssh", "22"))
	require.False(t, host.rules[sshFlow].outbound.Forward.Contains(serviceSSH))
	require.True(t, host.rules[selectedFlow].inbound.Forward.Contains(serviceSSH))

	narrowRule := &fathomv1.FirewallRule{Name: "one-peer", RemotePrefixes: []string{selectedFlow.Remote.String()}}
	h.write(testTenant, newDenyRule(narrowRule))
	require.Empty(t, host.rules[selectedFlow].inbound.Forward)
}

func TestOverdueRulesAreWithdrawnOnlyWhileGatewaysHaveCapacity(t *testing.T) {
	const flowCount = 300
	for _, gatewayLoad := range []float32{0.1, 0.5} {
		h := newHeavyTenant(t, flowCount)
		gateways := newServingMembers("gateway", 1)
		gateways[0].Info.Load = gatewayLoad
		h.setMembership(&feedv1.Membership{Gateways: gateways})
		h.stopwatchIncrement = time.Millisecond
		result := h.write(testTenant, newTCPDenial("client-port", "40000"))
		h.advanceTime(maxRuleStaleness + 2*TimerInterval)
		hasCapacity := gatewayLoad < offload.LowGatewayLoad
		require.Equal(t, hasCapacity, h.countCurrentHosts(result) == 2)
		require.Equal(t, hasCapacity, len(h.hosts[0].rules) < flowCount)
	}
}

func TestRulesBeyondMemoryBudgetUseGateways(t *testing.T) {
	h := newHeavyTenant(t, 40)
	h.loop.rules.maxTenantSetBytes = 500
	var result catalog.Result
	for index, key := range h.keys {
		denial := newTCPDenial(fmt.Sprint("rule-", index), strconv.Itoa(1000+index))
		denial.GetCreateRule().RemotePrefixes = []string{key.Remote.String()}
		result = h.write(testTenant, denial)
	}
	require.NotEmpty(t, h.hosts[0].rules)
	require.Less(t, len(h.hosts[0].rules), 20)
	require.Less(t, h.loop.tenants.byID[result.TenantID].rules.sets.byteCount, 700)
}

func TestRuleChurnNarrowsRulesUntilAnotherServiceIsUsed(t *testing.T) {
	h := newHeavyTenant(t, 100)
	host := h.hosts[0]
	reportService := func(kind sessionv1.FlowReport_Kind, key offload.Key, port uint32) {
		flow := &sessionv1.FlowReport{Kind: kind, Key: key.Encode(), BytesPerSecond: heavyRate, Service: 6<<16 | port}
		host.sendReport(&sessionv1.Report{Flows: []*sessionv1.FlowReport{flow}})
		h.deliverMessages()
	}
	for _, key := range h.keys {
		reportService(kindRule, key, 22)
	}
	h.stopwatchIncrement = time.Millisecond
	h.write(testTenant, newTCPDenial("first", "23"))
	h.advanceTime(time.Second)
	h.write(testTenant, newTCPDenial("second", "24"))
	h.advanceTime(time.Second)
	h.stopwatchIncrement = 0
	counters := h.measureCounters(func() {
		require.Equal(t, 2, h.countCurrentHosts(h.write(testTenant, newTCPDenial("third", "80"))))
	})
	require.Less(t, counters.RuleResolutionCount+counters.SliceUpdateCount, uint64(10))
	require.NotEmpty(t, host.rules[h.keys[50]].Coverage)

	reportService(sessionv1.FlowReport_KIND_UNCOVERED, h.keys[50], 80)
	require.False(t, host.rules[h.keys[50]].outbound.Forward.Contains(policy.Service{Protocol: 6, Port: 80}))
	for _, port := range []string{"22", "40000"} {
		h.write(testTenant, newTCPDenial("covered-"+port, port))
		host.checkSlice()
	}
	require.Len(t, host.rules, len(h.keys))
}
