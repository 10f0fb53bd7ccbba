package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const detourPacketInterval = 10 * time.Millisecond

// listPoolAddresses returns count addresses that start with poolAddresses.
func listPoolAddresses(count int) (addresses []netip.AddrPort) {
	for address := poolAddresses[0].Addr(); len(addresses) < count; address = address.Next() {
		addresses = append(addresses, netip.AddrPortFrom(address, poolAddresses[0].Port()))
	}
	return addresses
}

// A slow gateway has every version, but its peers do not count it as current for 30 to 100 s.
func TestDetourTakesASlowPeerOnlyWhileNoCurrentOneReachesTheHost(t *testing.T) {
	for _, gatewayCount := range []int{3, 4, 14} {
		addresses := listPoolAddresses(gatewayCount)
		p := newGatewayPoolAt(t, addresses)
		slowIndex := gatewayCount - 1
		p.cutGateways = addresses[:slowIndex]
		p.gateways[addresses[0]].gateway.SetPeers(addresses[1:], addresses[1:slowIndex]...)
		p.sendPackets(120, detourPacketInterval)
		require.Equal(t, slices.Repeat(addresses[slowIndex:], 300), p.sendPackets(300, detourPacketInterval))

		p.cutGateways = slices.Delete(slices.Clone(p.cutGateways), 1, 2)
		lastHops := p.sendPackets(150, detourPacketInterval)
		require.Len(t, lastHops, 150)
		require.Equal(t, []netip.AddrPort{addresses[slowIndex], addresses[1]}, slices.Compact(lastHops))
	}
}

// The stale peer answers first, and may count as current, because the gateway's membership can be out of date.
func TestDetourLeavesAStalePeerWithoutLoss(t *testing.T) {
	for staleIndex := 1; staleIndex <= 2; staleIndex++ {
		for _, currentPeers := range [][]netip.AddrPort{nil, poolAddresses[1:], {poolAddresses[staleIndex]}} {
			p := newGatewayPool(t)
			p.cutGateways = poolAddresses[:1]
			p.transmitsTimerOutput = true
			first, working := p.gateways[poolAddresses[0]], poolAddresses[3-staleIndex]
			first.gateway.SetPeers(poolAddresses[1:], currentPeers...)
			p.sendPackets(100, detourPacketInterval)
			first.Commit(tenantID, putServiceRule(tenantID, allowAction))
			p.gateways[working].Commit(tenantID, putServiceRule(tenantID, allowAction))
			packetCount := int(5 * returnPenaltyTime / 2 / detourPacketInterval)
			lastHops := p.sendPackets(packetCount, detourPacketInterval)
			require.Equal(t, packetCount, len(lastHops), "staleIndex %d, currentPeers %v", staleIndex, currentPeers)
			require.Equal(t, []netip.AddrPort{working}, slices.Compact(lastHops))
		}
	}
}

func TestOnlyPeerThatReachesTheHostHoldsPacketsUntilItHasTheirVersion(t *testing.T) {
	for _, gatewayCount := range []int{2, 3, 4} {
		addresses := listPoolAddresses(gatewayCount)
		p := newGatewayPoolAt(t, addresses)
		p.transmitsTimerOutput = true
		lateIndex := gatewayCount - 1
		p.cutGateways = addresses[:lateIndex]
		for _, p.entryGateway = range p.cutGateways {
			p.sendPackets(100, detourPacketInterval)
		}
		for _, address := range p.cutGateways {
			p.gateways[address].Commit(tenantID, putServiceRule(tenantID, allowAction))
		}
		require.Empty(t, p.sendPackets(100, detourPacketInterval))
		p.gateways[addresses[lateIndex]].Commit(tenantID, putServiceRule(tenantID, allowAction))
		require.Equal(t, 110, len(p.sendPackets(10, detourPacketInterval)), "gatewayCount %d", gatewayCount)
	}
}

func TestDetourLosesNoPacketWhenItsPeerStopsBeingCurrent(t *testing.T) {
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:1]
	p.sendPackets(100, detourPacketInterval)
	for _, current := range poolAddresses[1:] {
		p.gateways[poolAddresses[0]].gateway.SetPeers(poolAddresses[1:], current)
		require.Equal(t, 100, len(p.sendPackets(100, detourPacketInterval)))
	}
}

func TestDetourLosesNoPacketWithItsProbes(t *testing.T) {
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:2]
	p.sendPackets(100, detourPacketInterval)
	for _, p.isHostSilent = range []bool{true, false} {
		require.Equal(t, 100, len(p.sendPackets(100, detourPacketInterval)))
	}
}

func TestDetourAvoidsAnUnverifiedPeer(t *testing.T) {
	for _, unverified := range poolAddresses[1:] {
		p := newGatewayPool(t)
		p.cutGateways = poolAddresses[:1]
		p.gateways[poolAddresses[0]].gateway.SetPeers(poolAddresses[1:])
		p.gateways[unverified].State.IsUnverified = true
		p.sendPackets(50, detourPacketInterval)
		require.Equal(t, 100, len(p.sendPackets(100, detourPacketInterval)))
	}
}
