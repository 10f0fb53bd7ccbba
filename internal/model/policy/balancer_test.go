package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer/balancertest"
	"fathom.example/fathom/internal/model/route"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const backendTag = testTagCount

var (
	balancerAddress = netip.MustParseAddr("10.0.255.1")
	webService      = Service{packet.ProtocolTCP, 80}
)

// balancerFixture is a tenant whose first port is the client of a load balancer.
type balancerFixture struct {
	transaction *model.Transaction
	portIDs     []uint64
	health      map[uint64]BackendHealth
	startingIDs []uint64
}

// newBalancerFixture makes backends of the backendCount ports after the first.
func newBalancerFixture(portCount, backendCount int) *balancerFixture {
	f := &balancerFixture{health: map[uint64]BackendHealth{}}
	f.transaction, f.portIDs = buildTenant(model.NewShard(1, model.Options{}), portCount, 1, 0)
	balancertest.PutBalancer(f.transaction, model.Balancer{
		Address: balancerAddress, Protocol: packet.ProtocolTCP, PortRanges: []uint32{model.PackPortRange(80, 80)}, BackendTag: backendTag,
	})
	f.setBackends(false, f.portIDs[1:1+backendCount]...)
	return f
}

func (f *balancerFixture) setBackends(isDraining bool, portIDs ...uint64) {
	for _, portID := range portIDs {
		port, _ := f.transaction.Tenant().Port(portID)
		message := port.Encode()
		message.TagIds, message.Draining = []uint32{backendTag}, isDraining
		f.transaction.PutPort(message)
	}
	balancertest.UpdateBackends(f.transaction)
}

// GetBackendHealth implements HealthView.
func (f *balancerFixture) GetBackendHealth(_ uint64, backend model.Port) BackendHealth {
	return f.health[backend.ID()]
}

// IsBackendStarting implements HealthView.
func (f *balancerFixture) IsBackendStarting(_ uint64, backend model.Port) bool {
	return slices.Contains(f.startingIDs, backend.ID())
}

func (f *balancerFixture) selectBackend(selector Selector) (Path, geneve.Balancing) {
	path := Resolve(f.transaction.Tenant(), f.portIDs[0], makePortAddress(0), balancerAddress)
	balancing := path.SelectBackend(&selector, nil, f)
	return path, balancing
}

func makeSelector(clientPort int, isOpening bool) Selector {
	client := netip.AddrPortFrom(makePortAddress(0), uint16(clientPort))
	return Selector{Service: webService, FlowHash: HashFlow(packet.ProtocolTCP, client, netip.AddrPortFrom(balancerAddress, 80)), IsOpening: isOpening}
}

// listAttempts returns the backends that a packet visits if each refuses it. The last is the final one.
func (f *balancerFixture) listAttempts(selector Selector) (portIDs []uint64) {
	for {
		path, balancing := f.selectBackend(selector)
		portIDs = append(portIDs, path.Destination.ID())
		if balancing&geneve.Final != 0 {
			return portIDs
		}
		selector.Attempt, selector.RefusingPortID = balancing.GetAttempt()+1, path.Destination.ID()
	}
}

func TestFlowsSpreadEvenlyAndANewBackendTakesOnlyItsShare(t *testing.T) {
	const flowCount, backendCount = 60000, 9
	f := newBalancerFixture(backendCount+2, backendCount)
	before := make([]uint64, flowCount)
	for index := range before {
		path, _ := f.selectBackend(makeSelector(index, true))
		before[index] = path.Destination.ID()
	}
	added := f.portIDs[backendCount+1]
	f.setBackends(false, added)
	counts := map[uint64]int{}
	for index := range before {
		path, _ := f.selectBackend(makeSelector(index, true))
		require.True(t, path.Destination.ID() == before[index] || path.Destination.ID() == added)
		counts[path.Destination.ID()]++
	}
	require.Len(t, counts, backendCount+1)
	for _, count := range counts {
		require.InEpsilon(t, flowCount/(backendCount+1), count, 0.05)
	}
}

// The gateways of two releases must agree.
func TestFlowHashIsSymmetricAndStable(t *testing.T) {
	first, second := netip.MustParseAddrPort("10.0.0.2:40000"), netip.MustParseAddrPort("172.16.0.1:443")
	require.Equal(t, HashFlow(packet.ProtocolTCP, first, second), HashFlow(packet.ProtocolTCP, second, first))
	require.Equal(t, "cb74662791f3286e", fmt.Sprintf("%x", HashFlow(packet.ProtocolTCP, first, second)))
}

// An agent of feature version 4 omits the opener's service in an answered flow, so its later fragments have no source port.
func TestFragmentsAgreeWithEachOtherAndWithTheirFlowIfTheHeaderHasItsSourcePort(t *testing.T) {
	whole := packet.AppendUDP(nil, netip.AddrPortFrom(makePortAddress(0), 40000), netip.AddrPortFrom(balancerAddress, 53), make([]byte, 2000))
	var wholeInfo packet.Info
	require.NoError(t, wholeInfo.Parse(whole))
	first, offset := packet.AppendIPv4Fragment(nil, whole, &wholeInfo, 0, geneve.TenantMTU)
	last, _ := packet.AppendIPv4Fragment(nil, whole, &wholeInfo, offset, geneve.TenantMTU)
	for openerService, hasSourcePort := range map[geneve.Service]bool{{}: false, {Protocol: packet.ProtocolUDP, Port: 40000}: true} {
		hashPacket := func(data []byte) uint64 {
			var info packet.Info
			require.NoError(t, info.Parse(data))
			header := geneve.Header{Service: geneve.Service{Protocol: packet.ProtocolUDP, Port: 53}, OpenerService: openerService}
			return ReadSelector(&header, &info, data).FlowHash
		}
		require.Equal(t, hashPacket(first), hashPacket(last))
		require.Equal(t, hasSourcePort, hashPacket(first) == hashPacket(whole))
	}
}

func TestSegmentFindsItsBackendHoweverManyOthersAreUnhealthy(t *testing.T) {
	f := newBalancerFixture(201, 200)
	for _, portID := range f.portIDs[21:] {
		f.health[portID] = BackendUnhealthy
	}
	for index := range 50 {
		opening := f.listAttempts(makeSelector(index, true))
		require.Len(t, opening, geneve.FinalAttempt+1)
		require.Subset(t, f.portIDs[1:21], opening)
		require.Equal(t, opening[0], opening[geneve.FinalAttempt])
		require.Equal(t, opening[0], f.listAttempts(makeSelector(index, false))[0])

		f.setBackends(true, opening[0])
		require.NotContains(t, f.listAttempts(makeSelector(index, true)), opening[0])
		require.Contains(t, f.listAttempts(makeSelector(index, false))[:3], opening[0])
		f.setBackends(false, opening[0])
	}
}

func TestOpeningFindsTheHealthyBackendAmongManyStartingOnes(t *testing.T) {
	f := newBalancerFixture(41, 40)
	f.startingIDs = f.portIDs[2:]
	for clientPort := range 100 {
		require.Contains(t, f.listAttempts(makeSelector(clientPort, true)), f.portIDs[1])
	}
}

func TestPublicAddressThatIsAlsoAPortsAddress(t *testing.T) {
	f := newBalancerFixture(3, 2)
	public, outside := makePortAddress(1), netip.MustParseAddr("198.51.100.1")
	balancertest.PutBalancer(f.transaction, model.Balancer{Address: public, PublicAddressID: 1, Protocol: packet.ProtocolTCP, BackendTag: backendTag})
	tenant := f.transaction.Tenant()
	listUsedBackends := func() (portIDs []uint64) {
		for clientPort := range 32 {
			path, _ := ResolveInboundBalancer(tenant, public, outside, new(makeSelector(clientPort, true)), nil, nil)
			require.Equal(t, Resolved, path.Outcome)
			portIDs = append(portIDs, path.Destination.ID())
		}
		slices.Sort(portIDs)
		return slices.Compact(portIDs)
	}
	require.Equal(t, f.portIDs[1:], listUsedBackends())
	require.Equal(t, SpoofedSource, Resolve(tenant, f.portIDs[2], public, makePortAddress(0)).Outcome, "a backend cannot pose as that port")

	f.transaction.Mutate(&statev1.Mutation{Kind: &statev1.Mutation_PutRoute{PutRoute: model.Route{
		ID: f.transaction.NextID(), Prefix: netip.MustParsePrefix("0.0.0.0/0"), NextHopPortID: f.portIDs[0],
	}.Encode()}})
	require.Equal(t, f.portIDs[2:], listUsedBackends())
	require.Equal(t, f.portIDs[0], Resolve(tenant, f.portIDs[1], public, outside).Destination.ID())
}

func TestSegmentFindsItsBackendAfterAFourfoldGrowth(t *testing.T) {
	f := newBalancerFixture(65, 16)
	var backendIDs []uint64
	for clientPort := range 2000 {
		backendIDs = append(backendIDs, f.listAttempts(makeSelector(clientPort, true))[0])
	}
	f.setBackends(false, f.portIDs[1:]...)
	for clientPort, backendID := range backendIDs {
		attempts := f.listAttempts(makeSelector(clientPort, false))
		require.Contains(t, attempts, backendID)
		require.Len(t, attempts, 64+1)
	}
}

// A silent backend loses the segment, so it must follow each one that answers.
func TestSegmentTriesEveryBackendWhateverTheirHealth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for backendCount := 1; backendCount <= 60; backendCount++ {
		f := newBalancerFixture(backendCount+1, backendCount)
		isLast := func(portID uint64) bool { return f.health[portID] >= BackendMissing }
		for clientPort := range 30 {
			for _, portID := range f.portIDs[1:] {
				f.health[portID] = BackendHealth(random.IntN(1 + clientPort%int(BackendSilent+1)))
			}
			attempts := f.listAttempts(makeSelector(clientPort, false))
			attempts = attempts[:len(attempts)-1]
			require.Equal(t, f.portIDs[1:], slices.Compact(slices.Sorted(slices.Values(attempts))))
			require.Less(t, len(attempts), backendCount+geneve.FinalAttempt)
			if index := slices.IndexFunc(attempts, isLast); index >= 0 {
				require.False(t, slices.ContainsFunc(attempts[index:], func(portID uint64) bool { return !isLast(portID) }))
			}
		}
	}
}

func TestAttemptsStartAgainIfTheOrderHasChanged(t *testing.T) {
	f := newBalancerFixture(5, 4)
	selector := makeSelector(1, true)
	order := f.listAttempts(selector)
	selector.Attempt, selector.RefusingPortID = 1, order[0]
	f.health[order[0]] = BackendUnhealthy
	path, balancing := f.selectBackend(selector)
	require.Equal(t, order[1], path.Destination.ID())
	require.Equal(t, geneve.Balanced, balancing)
}

func TestBalancerWithoutAnAvailableBackendFailsOpen(t *testing.T) {
	f := newBalancerFixture(3, 2)
	f.setBackends(true, f.portIDs[1])
	f.health[f.portIDs[2]] = BackendUnhealthy
	require.Equal(t, f.portIDs[2:], f.listAttempts(makeSelector(1, true)))
	f.health[f.portIDs[2]] = BackendSilent
	require.Equal(t, f.portIDs[1:2], f.listAttempts(makeSelector(1, true)))

	path, _ := newBalancerFixture(3, 0).selectBackend(makeSelector(1, true))
	require.Equal(t, NoBackend, path.Outcome)
	path, _ = f.selectBackend(Selector{Service: Service{packet.ProtocolTCP, 81}})
	require.Equal(t, NoPort, path.Outcome)
}

func TestOpeningPrefersTheHealthiestDrainingBackend(t *testing.T) {
	f := newBalancerFixture(4, 3)
	f.setBackends(true, f.portIDs[1:]...)
	f.health[f.portIDs[1]], f.health[f.portIDs[2]] = BackendDetached, BackendUnhealthy
	for _, expectedID := range []uint64{f.portIDs[3], f.portIDs[2]} {
		for clientPort := range 100 {
			require.Equal(t, []uint64{expectedID}, f.listAttempts(makeSelector(clientPort, true)))
		}
		f.health[expectedID] = BackendDetached
	}
}

func TestSegmentTriesSilentAndMissingBackendsBeforeItCausesAReset(t *testing.T) {
	for _, health := range []BackendHealth{BackendSilent, BackendMissing} {
		f := newBalancerFixture(4, 3)
		order := f.listAttempts(makeSelector(1, false))
		f.health[order[1]] = health
		require.Equal(t, []uint64{order[0], order[2], order[1], order[0]}, f.listAttempts(makeSelector(1, false)))
		require.Equal(t, []uint64{order[0], order[2], order[0]}, f.listAttempts(makeSelector(1, true)))

		large := newBalancerFixture(41, 40)
		large.health[large.portIDs[1]] = health
		require.Equal(t, large.portIDs[1], large.listAttempts(makeSelector(1, false))[39])
	}
}

func TestOnlyTCPFollowsItsPinToAFailedBackend(t *testing.T) {
	f := newBalancerFixture(4, 2)
	id := balancertest.PutBalancer(f.transaction, model.Balancer{Address: balancerAddress, Protocol: packet.ProtocolUDP, BackendTag: backendTag})
	pinned, other := f.portIDs[1], f.portIDs[2]
	udp := Selector{Service: Service{packet.ProtocolUDP, 53}, PinnedPortID: pinned, IsOpening: true}
	requireSelection := func(selector Selector, expectedID uint64, expected geneve.Balancing) {
		t.Helper()
		path, balancing := f.selectBackend(selector)
		require.Equal(t, expectedID, path.Destination.ID())
		require.Equal(t, geneve.Balanced|expected, balancing)
		require.Equal(t, selector.Service != webService, path.Balancer.ID == id)
	}
	f.health[pinned] = BackendMissing
	requireSelection(udp, pinned, geneve.Pinned)
	f.setBackends(true, pinned)
	requireSelection(udp, pinned, geneve.Pinned)
	f.health[pinned] = BackendSilent // The mark may be outdated, and must not hide the drain from a returned SYN.
	requireSelection(Selector{Service: webService, PinnedPortID: pinned, IsOpening: true, IsFinal: true}, other, 0)
	f.health[pinned] = BackendUnhealthy
	requireSelection(Selector{Service: webService, PinnedPortID: pinned}, pinned, geneve.Pinned)
	requireSelection(Selector{Service: webService, PinnedPortID: f.portIDs[3]}, other, geneve.Final)
	requireSelection(udp, other, 0)
	f.health[other] = BackendUnhealthy
	requireSelection(udp, pinned, geneve.Pinned|geneve.Final)
}

func TestOnlyABackendSendsFromTheAddressAndAPublicOneOnlyOutward(t *testing.T) {
	f := newBalancerFixture(3, 1)
	public, outside := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("198.51.100.1")
	balancertest.PutBalancer(f.transaction, model.Balancer{Address: public, PublicAddressID: 1, Protocol: packet.ProtocolTCP, BackendTag: backendTag})
	tenant, backendID := f.transaction.Tenant(), f.portIDs[1]
	require.Equal(t, Resolved, Resolve(tenant, backendID, balancerAddress, makePortAddress(0)).Outcome)
	require.Equal(t, SpoofedSource, Resolve(tenant, f.portIDs[2], balancerAddress, makePortAddress(0)).Outcome)
	require.Equal(t, NoRoute, Resolve(tenant, backendID, balancerAddress, outside).Outcome)
	require.Equal(t, SpoofedSource, Resolve(tenant, backendID, public, makePortAddress(0)).Outcome)
	outbound := Resolve(tenant, backendID, public, outside)
	require.True(t, outbound.IsOutbound())

	selector := makeSelector(1, true)
	for peer, expected := range map[netip.Addr]Outcome{outside: Resolved, makePortAddress(0): SpoofedSource} {
		path, _ := ResolveInboundBalancer(tenant, public, peer, &selector, nil, nil)
		require.Equal(t, expected, path.Outcome)
	}
}

func TestRouteSpreadsEveryServiceOverItsNextHops(t *testing.T) {
	f := newBalancerFixture(4, 3)
	id := balancertest.PutBalancer(f.transaction, model.Balancer{Address: balancerAddress.Next(), BackendTag: backendTag, IsPassthrough: true})
	f.transaction.Mutate(route.NewPut(model.Route{ID: f.transaction.NextID(), Prefix: netip.PrefixFrom(makeRoutedAddress(0), 24), NextHopPortID: id}))
	var nextHopIDs []uint64
	for flowHash := range uint64(50) {
		path := Resolve(f.transaction.Tenant(), f.portIDs[0], makePortAddress(0), makeRoutedAddress(0))
		path.SelectBackend(&Selector{Service: Service{Protocol: 47}, FlowHash: flowHash, IsOpening: true}, nil, nil)
		require.NotZero(t, path.Route.ID)
		nextHopIDs = append(nextHopIDs, path.Destination.ID())
	}
	require.ElementsMatch(t, f.portIDs[1:], slices.Compact(slices.Sorted(slices.Values(nextHopIDs))))
}

func TestFragmentsAndErrorsHaveTheSelectorOfTheirFlow(t *testing.T) {
	client, server := netip.AddrPortFrom(makePortAddress(0), 40000), netip.AddrPortFrom(balancerAddress, 53)
	readFlow := func(header geneve.Header, data []byte) (Service, uint64) {
		var info packet.Info
		require.NoError(t, info.Parse(data))
		selector := ReadSelector(&header, &info, data)
		return selector.Service, selector.FlowHash
	}
	header := geneve.Header{Service: geneve.Service{Protocol: packet.ProtocolUDP, Port: 53}, OpenerService: geneve.Service{Protocol: packet.ProtocolUDP, Port: 40000}}
	request := packet.AppendUDP(nil, client, server, make([]byte, 2000))
	expectedService, expectedHash := readFlow(header, request)
	var info packet.Info
	require.NoError(t, info.Parse(request))
	first, offset := packet.AppendIPv4Fragment(nil, request, &info, 0, 1340)
	second, _ := packet.AppendIPv4Fragment(nil, request, &info, offset, 1340)
	tooBig := packet.AppendICMP(nil, makePortAddress(9), server.Addr(), packet.ICMPUnreachable, 4, 1200, packet.AppendUDP(nil, server, client, nil))
	for index, data := range [][]byte{first, second, tooBig} {
		if index == 2 {
			header = geneve.Header{Service: geneve.Service{Protocol: packet.ProtocolICMP}}
		}
		service, hash := readFlow(header, data)
		require.Equal(t, expectedService, service)
		require.Equal(t, expectedHash, hash)
	}
}

func TestSelectionDoesNotAllocate(t *testing.T) {
	f := newBalancerFixture(257, 256)
	selector := makeSelector(1, false)
	selector.Attempt, selector.RefusingPortID = 14, f.listAttempts(selector)[13]
	require.Zero(t, testing.AllocsPerRun(10, func() { f.selectBackend(selector) }))
}

func BenchmarkSelectBackend(b *testing.B) {
	for _, backendCount := range []int{8, 256} {
		f := newBalancerFixture(backendCount+1, backendCount)
		for _, kind := range []string{"pinned", "first", "second", "last"} {
			selectors := make([]Selector, 1024)
			for index := range selectors {
				selectors[index] = makeSelector(index, false)
				switch firstID := f.listAttempts(selectors[index])[0]; kind {
				case "pinned":
					selectors[index].PinnedPortID = firstID
				case "second":
					selectors[index].Attempt, selectors[index].RefusingPortID = 1, firstID
				case "last":
					selectors[index].RefusingPortID = f.listAttempts(selectors[index])[backendCount-2]
					selectors[index].Attempt = uint8(min(backendCount-1, geneve.FinalAttempt))
				}
			}
			b.Run(fmt.Sprintf("backends=%d/%s", backendCount, kind), func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					f.selectBackend(selectors[index%len(selectors)])
				}
			})
		}
	}
}
