package plan_test

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const workloadDirectory = "../../../../workloads"

func generatePlan(t testing.TB, fileName string, overrides workload.Overrides) (*workload.Workload, *plan.Plan) {
	t.Helper()
	loaded, err := workload.Load(filepath.Join(workloadDirectory, fileName), overrides)
	require.NoError(t, err)
	generated, err := plan.Generate(loaded, loaded.CountTargets())
	require.NoError(t, err)
	return loaded, generated
}

// replayChanges fails unless each change is valid after its prerequisites, whatever the order of the others.
func replayChanges(t *testing.T, p *plan.Plan) {
	t.Helper()
	type address struct {
		tenant  int32
		address netip.Addr
	}
	holders := map[address]int32{}
	lastChanges := map[address]int32{}
	for _, tenant := range p.Tenants {
		for port := tenant.Ports.First; port < tenant.Ports.End(); port++ {
			holders[address{p.Ports[port].Tenant, p.GetAddress(port)}] = port
		}
	}
	for index, change := range p.Changes {
		if index > 0 && change.Due < p.Changes[index-1].Due {
			t.Fatalf("change %d is due before its predecessor", index)
		}
		for port := change.Resources.First; port < change.Resources.End() && change.Kind <= plan.UpdatePortTag; port++ {
			key := address{change.Tenant, p.GetAddress(port)}
			holder, isHeld := holders[key]
			if change.Kind == plan.CreatePort == isHeld || isHeld && holder != port ||
				!p.Tenants[change.Tenant].Subnet.Contains(key.address) {
				t.Fatalf("change %d of kind %d names port %d; address %s is held: %v", index, change.Kind, port,
					key.address, isHeld)
			}
			if last, ok := lastChanges[key]; ok && !slices.Contains(p.GetPrerequisites(&change), last) {
				t.Fatalf("change %d does not wait for change %d of address %s", index, last, key.address)
			}
			holders[key] = port
			lastChanges[key] = int32(index)
			if change.Kind == plan.DeletePort {
				delete(holders, key)
			}
		}
	}
}

func TestEveryWorkloadFileExpandsToValidChanges(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.yaml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			overrides := workload.Overrides{Seed: 1, Duration: 20 * time.Second}
			if unscaled, err := workload.Load(path, overrides); err == nil && unscaled.Fleet.Hosts > 10_000 {
				overrides.Scale = 0.01
			}
			_, generated := generatePlan(t, filepath.Base(path), overrides)
			require.Positive(t, len(generated.Flows)+len(generated.Changes))
			replayChanges(t, generated)
		})
	}
}

func TestSeedDeterminesPlan(t *testing.T) {
	generate := func(seed uint64) *plan.Plan {
		_, generated := generatePlan(t, "faults.yaml",
			workload.Overrides{Scale: 0.002, Duration: 10 * time.Second, Seed: seed})
		return generated
	}
	require.Equal(t, generate(1), generate(1))
	require.NotEqual(t, generate(1).Changes, generate(2).Changes)
}

func TestReferenceShape(t *testing.T) {
	loaded, p := generatePlan(t, "reference.yaml", workload.Overrides{Scale: 0.1, Seed: 1})
	replayChanges(t, p)
	require.Len(t, p.Tenants, 6000)
	require.EqualValues(t, 200_000, p.Tenants[len(p.Tenants)-1].Ports.End())
	largestHosts := map[uint32]bool{}
	for _, port := range p.Ports[:p.Tenants[0].Ports.End()] {
		largestHosts[port.Host] = true
	}
	require.Len(t, largestHosts, 3000)

	var total, largest, reused, burstPorts float64
	kinds := map[plan.ChangeKind]float64{}
	for _, change := range p.Changes {
		if change.Resources.Count > 1 {
			burstPorts += float64(change.Resources.Count)
		} else if change.Due >= 0 {
			total++
			kinds[change.Kind]++
			if change.Tenant == 0 {
				largest++
			}
			if change.Kind == plan.CreatePort && p.Ports[change.Resources.First].Predecessor != plan.None {
				reused++
			}
		}
	}
	require.InEpsilon(t, 500, total/loaded.Duration.Seconds(), 0.02)
	require.EqualValues(t, 2*2000, burstPorts, "the burst's ports are created and deleted")
	require.Greater(t, reused/kinds[plan.CreatePort], 0.5)
	require.InDeltaSlice(t, []float64{0.1, 0.4, 0.4, 0.15, 0.03, 0.02}, []float64{
		largest / total, kinds[plan.CreatePort] / total, kinds[plan.DeletePort] / total,
		(kinds[plan.CreateRule] + kinds[plan.DeleteRule]) / total,
		(kinds[plan.CreateRoute] + kinds[plan.DeleteRoute]) / total, kinds[plan.MovePort] / total,
	}, 0.01)

	probeCounts := map[plan.ProbeKind]int{}
	for _, probe := range p.Probes {
		probeCounts[probe.Kind]++
	}
	require.Greater(t, min(probeCounts[plan.ProbeBoot], probeCounts[plan.ProbeOffload]), 1400)
	require.InDelta(t, probeCounts[plan.ProbeRevocation], probeCounts[plan.ProbeOffloadedRevocation], 150)

	var flowCount, heavyCount, packetRate, byteRate, heavyByteRate float64
	for _, flow := range p.Flows {
		class := plan.GetFlowClass(flow.ID)
		if class != plan.None && flow.Start <= 30*time.Second && 30*time.Second < flow.Start+flow.Duration {
			rate := flow.PacketsPerSecond
			if flow.Replies {
				rate *= 2
			}
			flowCount++
			packetRate += rate
			byteRate += rate * float64(flow.PacketBytes)
			if loaded.Traffic[class].Heavy {
				heavyCount++
				heavyByteRate += rate * float64(flow.PacketBytes)
			}
		}
	}
	require.GreaterOrEqual(t, flowCount, 10_000.0)
	require.GreaterOrEqual(t, packetRate, 20_000.0)
	require.InDeltaSlice(t, []float64{0.01, 0.8}, []float64{heavyCount / flowCount, heavyByteRate / byteRate}, 0.005)
}

func TestProbesStartEarlyAndTheirPortsAreLeftAlone(t *testing.T) {
	loaded, p := generatePlan(t, "reference.yaml", workload.Overrides{
		Scale:      0.01,
		ChangeRate: 5000,
		Duration:   10 * time.Second,
		Seed:       1,
	})
	flows := map[uint64]plan.Flow{}
	firstRemovals := map[int32]time.Duration{}
	for _, flow := range p.Flows {
		flows[flow.ID] = flow
	}
	for _, change := range slices.Backward(p.Changes) {
		if change.Kind == plan.DeletePort || change.Kind == plan.MovePort {
			firstRemovals[change.Resources.First] = change.Due
		}
	}
	for _, probe := range p.Probes {
		flow := flows[probe.FlowID]
		require.GreaterOrEqual(t, flow.PacketsPerSecond, 200.0)
		require.NotContains(t, firstRemovals, flow.Source)
		if removal, ok := firstRemovals[flow.DestinationOwner]; ok {
			require.Greater(t, removal, probe.Due+loaded.Probes.Timeout)
		}
		if probe.Kind != plan.ProbeOffload {
			require.Less(t, flow.Start, probe.Due)
			require.Equal(t, probe.Due, p.Changes[probe.Change].Due)
		}
		if probe.Kind == plan.ProbeBoot {
			require.NotEqual(t, flow.Host, p.Ports[probe.Port].Host)
		}
	}
}

func TestAddressReuseIsAimedAtHeavyFlowsOfCutOffHosts(t *testing.T) {
	loaded, p := generatePlan(t, "faults.yaml", workload.Overrides{Scale: 0.01, Seed: 1})
	faultCount := 0
	sameTenantCount := 0
	otherTenantCount := 0
	for _, fault := range p.Faults {
		if !fault.ReuseAddress {
			continue
		}
		faultCount++
		for _, change := range p.Changes {
			if change.Due != fault.At+fault.Duration/4 ||
				change.Kind != plan.CreatePort && change.Kind != plan.MovePort {
				continue
			}
			index := slices.IndexFunc(p.Flows, func(flow plan.Flow) bool {
				class := plan.GetFlowClass(flow.ID)
				return class != plan.None && loaded.Traffic[class].Heavy && flow.Host == fault.Targets[0] &&
					flow.Destination == p.GetAddress(change.Resources.First) && flow.Start < fault.At &&
					flow.Start+flow.Duration > change.Due
			})
			require.NotEqual(t, -1, index)
			if p.Ports[p.Flows[index].Source].Tenant == change.Tenant {
				sameTenantCount++
			} else {
				otherTenantCount++
			}
		}
	}
	require.Greater(t, sameTenantCount, faultCount*3/4)
	require.Greater(t, otherTenantCount, faultCount/4)
}

func TestImpossibleWorkloadsAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*workload.Workload){
		"is too small for the 6000 ports": func(w *workload.Workload) {
			w.Tenants.Named[0].Subnet = netip.MustParsePrefix("10.0.0.0/24")
		},
		"traffic[0].group_size: 5000": func(w *workload.Workload) {
			w.Traffic[0].Pattern = workload.PatternIncast
			w.Traffic[0].GroupSize = 5000
		},
		"index or count 9 exceeds the 2 targets": func(w *workload.Workload) {
			w.Faults.Timed = []workload.TimedFault{{Kind: workload.FaultKill, Role: workload.RoleGateway, Index: 9}}
		},
		"the limit is 30000000": func(w *workload.Workload) { w.Changes.Rate = 1e6 },
	} {
		loaded, err := workload.Load(filepath.Join(workloadDirectory, "offload-reference.yaml"),
			workload.Overrides{Seed: 1})
		require.NoError(t, err)
		modify(loaded)
		_, err = plan.Generate(loaded, loaded.CountTargets())
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkGenerateFullFleet(b *testing.B) {
	for b.Loop() {
		generatePlan(b, "reference.yaml", workload.Overrides{ChangeRate: 50_000})
	}
}

func TestFullFanOutMultipliesEachTenantsPortsByItsHosts(t *testing.T) {
	p := &plan.Plan{
		Tenants: []plan.Tenant{{Ports: plan.Range{0, 4}}, {Ports: plan.Range{4, 2}}},
		Ports:   []plan.Port{{Host: 1}, {Host: 2}, {Host: 3}, {Host: 3}, {Host: 3}, {Host: 3}},
		Changes: []plan.Change{{Tenant: 0}, {Tenant: 1}},
	}
	require.Equal(t, plan.FullFanOut{EntryCount: 14, MaxEntriesPerHost: 6, HostsPerChange: 2}, p.ComputeFullFanOut(3))
}

func TestSharesDivideThePlanEvenly(t *testing.T) {
	const shareCount = 4
	overrides := workload.Overrides{Scale: 0.005, ChangeRate: 2000, Duration: 5 * time.Second, Seed: 1}
	_, whole := generatePlan(t, "reference.yaml", overrides)
	ownerCounts := make([]int, len(whole.Changes))
	var flowCount, probeCount int
	for shareIndex := range shareCount {
		_, part := generatePlan(t, "reference.yaml", overrides)
		part.SelectShare(plan.Share{Index: shareIndex, Count: shareCount})
		flowCount += len(part.Flows)
		probeCount += len(part.Probes)
		changeCount := 0
		for index, change := range part.Changes {
			if !part.Tenants[change.Tenant].IsInOtherShare {
				ownerCounts[index]++
				changeCount++
			}
		}
		require.InEpsilon(t, len(whole.Changes)/shareCount, changeCount, 0.1)
	}
	require.Equal(t, []int{1}, slices.Compact(ownerCounts))
	require.Len(t, whole.Flows, flowCount)
	require.Len(t, whole.Probes, probeCount)
}

func TestChangesWaitByShareOrByInterval(t *testing.T) {
	for fileName, expectedCount := range map[string]int{"reference.yaml": 2800, "high-change-rate.yaml": 715} {
		overrides := workload.Overrides{Scale: 0.005, ChangeRate: 20_000, Duration: 5 * time.Second, Seed: 1}
		_, p := generatePlan(t, fileName, overrides)
		revokedFlows := p.IndexRevokedFlows()
		require.NotEmpty(t, revokedFlows)
		for index := range revokedFlows {
			require.True(t, p.Changes[index].Waits, "every sampled revocation waits")
			p.Changes[index].Waits = false
		}
		waiting := slices.DeleteFunc(p.Changes, func(change plan.Change) bool { return !change.Waits })
		require.InEpsilon(t, expectedCount, len(waiting), 0.05, fileName)
	}
}

func TestEveryFaultWorkloadHasServerStreamsThatNeedConnectionState(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.yaml"))
	require.NoError(t, err)
	hasServerStream := func(class workload.TrafficClass) bool { return class.ServerPacketsPerSecond > 0 }
	for _, path := range paths {
		loaded, err := workload.Load(path, workload.Overrides{})
		require.NoError(t, err)
		if len(loaded.Faults.Timed)+len(loaded.Faults.Random) > 0 {
			require.True(t, slices.ContainsFunc(loaded.Traffic, hasServerStream), path)
			require.Positive(t, loaded.Policy.AllowListShare, path)
		}
	}
	_, p := generatePlan(t, "faults.yaml", workload.Overrides{Scale: 0.002, Duration: 5 * time.Second, Seed: 1})
	var highestAllowedPort uint16
	for _, rule := range p.Rules {
		if !rule.Deny {
			highestAllowedPort = max(highestAllowedPort, rule.Ports[len(rule.Ports)-1].Last)
		}
	}
	for _, flow := range p.Flows {
		if flow.Replies {
			require.Greater(t, flow.SourcePort, highestAllowedPort)
		}
	}
}

func TestScaledFaultRunKeepsWritesOfTheLargestSize(t *testing.T) {
	_, p := generatePlan(t, "faults-batches.yaml", workload.Overrides{Scale: 0.005})
	for _, kind := range []plan.ChangeKind{plan.CreatePort, plan.DeletePort} {
		require.True(t, slices.ContainsFunc(p.Changes, func(change plan.Change) bool {
			return change.Kind == kind && change.Resources.Count == 1000
		}), "kind %d", kind)
	}
}

func TestFlowsFollowAMovedPort(t *testing.T) {
	_, p := generatePlan(t, "faults-connections.yaml", workload.Overrides{Scale: 1})
	followedCount := 0
	for _, move := range p.Changes {
		for _, flow := range p.Flows {
			end := flow.Start + flow.Duration
			if move.Kind != plan.MovePort || flow.Source != move.Resources.First || flow.Start >= move.Due || end <= move.Due {
				continue
			}
			followedCount++
			require.True(t, slices.ContainsFunc(p.Flows, func(next plan.Flow) bool {
				return next.Source == flow.Source && next.Host == move.Host && next.Start == move.Due &&
					next.Start+next.Duration == end && next.SourcePort == flow.SourcePort && !next.Replies
			}), "flow %d", flow.ID)
		}
	}
	require.Positive(t, followedCount)
}

func TestFencedHostsAreEvacuatedAndGetNoPort(t *testing.T) {
	_, p := generatePlan(t, "fences.yaml", workload.Overrides{Seed: 1})
	fenceTimes := map[uint32]time.Duration{}
	for _, fault := range slices.Backward(p.Faults) {
		require.NotEmpty(t, fault.Targets)
		for _, host := range fault.Targets {
			fenceTimes[host] = fault.At
		}
	}
	hosts := map[int32]uint32{}
	for _, tenant := range p.Tenants {
		for port := tenant.Ports.First; port < tenant.Ports.End(); port++ {
			hosts[port] = p.Ports[port].Host
		}
	}
	for _, change := range p.Changes {
		port := change.Resources.First
		switch change.Kind {
		case plan.CreatePort:
			hosts[port] = p.Ports[port].Host
		case plan.MovePort:
			hosts[port] = change.Host
		case plan.DeletePort:
			delete(hosts, port)
			continue
		default:
			continue
		}
		if fenceTime, isFenced := fenceTimes[hosts[port]]; isFenced {
			require.Less(t, change.Due, fenceTime)
		}
	}
	for port, host := range hosts {
		require.NotContains(t, fenceTimes, host, "port %d", port)
	}
}

func TestDeadHostsAreThoseOfTheNamedTenant(t *testing.T) {
	_, p := generatePlan(t, "dead-hosts-largest.yaml", workload.Overrides{Scale: 0.02, Seed: 1})
	ports := p.Ports[p.Tenants[0].Ports.First:p.Tenants[0].Ports.End()]
	require.Len(t, p.Faults[0].Targets, 4)
	for _, host := range p.Faults[0].Targets {
		require.True(t, slices.ContainsFunc(ports, func(port plan.Port) bool { return port.Host == host }))
	}
}
