package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/frontend/offload"
)

const randomHostCount = 4

// randomHistory drives a cluster with few names and addresses, so that events collide.
type randomHistory struct {
	*testCluster
	random *rand.Rand
}

func (r randomHistory) pickName(prefix string, count int) string {
	return fmt.Sprintf("%s%d", prefix, 2+r.random.IntN(count))
}

func (r randomHistory) pickAddress() string {
	return r.pickName([]string{"10.0.0.", "10.0.0.", "172.16.0."}[r.random.IntN(3)], 6)
}

func (r randomHistory) pickOperation() *fathomv1.Operation {
	port := r.pickName("port-", 6)
	tags := []string{r.pickName("tag-", 2)}
	hostIndex := r.random.IntN(randomHostCount)
	isForwarding := r.random.IntN(2) == 0
	switch choice := r.random.IntN(43); {
	case choice == 40:
		return parseOperation(`update_subnet: {name: "subnet-1", prefix: "10.0.0.0/%d"}`, 8+r.random.IntN(9))
	case choice == 41:
		return parseOperation(`create_subnet: {name: "second", prefix: "172.16.0.0/29"}`)
	case choice == 42:
		return parseOperation(`delete_subnet: {name: "second"}`)
	case choice < 14:
		return newCreatePort(&fathomv1.CreatePort{
			Name: port, Host: formatHostName(hostIndex), Tags: tags, IpForwarding: isForwarding,
		})
	case choice < 17:
		return newDeletePort(port)
	case choice < 21:
		return newMovePort(port, hostIndex)
	case choice < 24:
		return newUpdatePort(&fathomv1.UpdatePort{
			Name:         port,
			Tags:         tags,
			IpForwarding: isForwarding,
			UpdateFields: []string{"tags", "ip_forwarding"},
		})
	case choice < 26:
		return newUpdatePort(&fathomv1.UpdatePort{
			Name: port, Addresses: []string{r.pickAddress()}, UpdateFields: []string{"addresses"},
		})
	case choice < 28:
		return newDenyRule(&fathomv1.FirewallRule{Name: r.pickName("rule-", 3), Protocol: "tcp", TargetTags: tags,
			Ports:          []string{r.pickName("2", 3), "40000"}[:r.random.IntN(3)],
			RemotePrefixes: []string{r.pickAddress() + "/32"}})
	case choice < 30:
		return newDenyRule(&fathomv1.FirewallRule{
			Name:       r.pickName("rule-", 3),
			Protocol:   "udp",
			RemoteTags: tags,
			TargetTags: []string{r.pickName("tag-", 2)}[:r.random.IntN(2)],
		})
	case choice < 32:
		return newDeleteRule(r.pickName("rule-", 3))
	case choice < 35:
		return newCreateRoute(r.pickName("route-", 2), r.pickName("172.16.0.0/2", 8), port)
	case choice < 36:
		return newDeleteRoute(r.pickName("route-", 2))
	case choice < 39 || r.random.IntN(4) > 0:
		return newCreateTenant()
	}
	return newDeleteTenant()
}

func (r randomHistory) reportRandomFlow(host *testHost) {
	peerPortIDs := sortKeys(r.hosts[r.random.IntN(randomHostCount)].ports)
	portIDs := sortKeys(host.ports)
	if len(portIDs) == 0 || len(peerPortIDs) == 0 {
		return
	}
	for range 10 {
		key := newKey(portIDs[r.random.IntN(len(portIDs))], r.pickAddress(), r.pickAddress())
		host.sendReport(&sessionv1.Report{Flows: []*sessionv1.FlowReport{{
			Kind: sessionv1.FlowReport_Kind(r.random.IntN(5)), Service: 6<<16 | (22 + r.random.Uint32N(3)), Key: key.Encode(),
			PeerPortId: peerPortIDs[r.random.IntN(len(peerPortIDs))], BytesPerSecond: r.random.Uint64N(heavyRate),
		}}})
	}
}

// checkWait requires that every confirmed host has the tenant's latest version or lacks the tenant.
func (r randomHistory) checkWait(host *testHost) {
	for _, tenantID := range sortKeys(host.highestVersions) {
		version := getTenantVersion(r.state, tenantID)
		request := &queryv1.WaitRequest{TenantId: tenantID, Version: version, TimeoutMs: r.random.Uint32N(2) * 500}
		request.HostIds = []uint64{host.id}[:r.random.IntN(2)]
		r.loop.StartWait(r.now, request, func(response *queryv1.WaitResponse) {
			if applied, isHeld := host.appliedVersions[tenantID]; isHeld &&
				slices.Contains(response.ConfirmedHostIds, host.id) {
				require.GreaterOrEqual(r.t, applied, version)
			}
		})
	}
}

func (r randomHistory) performStep() {
	host := r.hosts[r.random.IntN(randomHostCount)]
	switch choice := r.random.IntN(100); {
	case choice < 40:
		_, _ = r.tryWrite(r.pickName("tenant-", 2), r.pickOperation()) // Many random operations are refused.
	case choice < 60:
		r.reportRandomFlow(host)
	case choice < 71:
		r.advanceTime(time.Duration(r.random.IntN(300)) * time.Millisecond)
	case choice < 73:
		host.losesTicks = r.random.IntN(3) == 0
		host.losesReceipts = r.random.IntN(3) == 0
	case choice < 80:
		r.advanceStablePosition()
	case choice < 83:
		host.isSilent = !host.isSilent
	case choice < 86:
		host.sendReport(host.buildReport())
	case choice < 87:
		host.disconnect()
	case choice < 91:
		host.acceptsTicks = r.random.IntN(4) > 0
		if r.random.IntN(3) == 0 {
			host.restart()
		} else {
			host.connect()
		}
	case choice < 95:
		r.completeBarrier()
	case choice < 96:
		r.frontend.HandleSnapshot([]int{r.random.IntN(testShardCount)})
	default:
		r.checkWait(host)
	}
}

func (r randomHistory) completeBarrier() {
	r.frontend.CompleteBarrier(r.frontend.StartBarrier())
}

func runRandomHistory(t *testing.T, seed uint64) *testCluster {
	r := randomHistory{newTestCluster(t, randomHostCount), rand.New(rand.NewPCG(seed, 0))}
	r.isStableFrozen = true
	config := offload.DefaultConfig()
	config.MaxRulesPerPort = 2
	*r.frontend.thresholds = *offload.NewThresholds(config)
	r.stopwatchIncrement = time.Duration(seed%3) * 2 * time.Millisecond
	for range 1500 {
		r.performStep()
	}
	for _, host := range r.hosts {
		host.isSilent = false
		if host.session.phase == phaseClosed {
			host.connect()
		}
		host.sendReport(host.buildReport())
	}
	r.completeBarrier()
	r.advanceStablePosition()
	r.advanceTime(time.Second)
	return r.testCluster
}

// Each host checks every update that it receives; this test adds convergence and the absence of leaks.
func TestRandomHistoriesConverge(t *testing.T) {
	var installedRuleCount uint64
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := runRandomHistory(t, seed)
			installedRuleCount += c.loop.counters.InstalledRuleCount
			var entryCount, ruleCount int
			for _, host := range c.hosts {
				host.checkSlice()
				for tenantID, version := range host.appliedVersions {
					require.Equal(t, c.state.GetTenant(tenantID).Version(), version)
				}
				entryCount += len(host.appliedVersions)
				ruleCount += len(host.rules)
				require.LessOrEqual(t, len(host.sets), 2*len(host.rules))
				require.Empty(t, host.session.waits)
			}
			for _, tenant := range c.loop.tenants.byID {
				entryCount -= len(tenant.hosts)
			}
			require.Zero(t, entryCount)
			require.Equal(t, ruleCount, c.loop.rules.count)
			require.Empty(t, c.loop.waits.byMissingTenant)
			require.Empty(t, c.frontend.stable.tenants)
		})
	}
	require.Greater(t, installedRuleCount, uint64(1000))
}

func TestOutputIsDeterministic(t *testing.T) {
	first := runRandomHistory(t, 1)
	second := runRandomHistory(t, 1)
	for index, host := range first.hosts {
		require.Len(t, second.hosts[index].updates, len(host.updates))
		for updateIndex, update := range host.updates {
			require.True(t, update.EqualVT(second.hosts[index].updates[updateIndex]))
		}
	}
}
