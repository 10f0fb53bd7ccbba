package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/session/sessioncodec"
)

func buildZonedMembership(zones string) *membership {
	m := new(membership)
	for index, zone := range zones {
		m.gateways = append(m.gateways, gateway{
			address: []byte{byte(index)}, hash: mixHash(uint64(index), 7), zone: string(zone),
		})
	}
	return m
}

func TestFirstGatewaysAreInDifferentZonesUnlessThatOverloadsOne(t *testing.T) {
	const hostCount = 10_000
	for zones, isSpread := range map[string]bool{"aaaaabbbbbcccc": true, "aab": true, "aaaaaaab": false, "aaaa": false} {
		m := buildZonedMembership(zones)
		hostCounts := make([]int, len(zones))
		for hostID := range uint64(hostCount) {
			pool, _ := m.orderGateways(hostID)
			first := pool.Addresses[0][0]
			second := pool.Addresses[1][0]
			require.True(t, !isSpread || zones[first] != zones[second], zones)
			hostCounts[first]++
			hostCounts[second]++
		}
		for _, count := range hostCounts {
			require.LessOrEqual(t, count, 3*hostCount/len(zones), fmt.Sprint(zones, hostCounts))
		}
	}
}

func TestReportsOfTwoHostsSuspectAGatewayWithoutRemovingIt(t *testing.T) {
	const sessionCount = 1000
	m := buildZonedMembership("abc")
	m.monitor.advanceTime(time.Hour, m.gateways, sessionCount)
	initial, initialHash := m.orderGateways(1)
	failed := m.gateways[initial.Addresses[1][0]].hash
	for range 10 {
		require.False(t, m.monitor.addReport(gatewayReport{gatewayHash: failed, hostID: 2}, m.gateways, sessionCount))
	}
	require.True(t, m.monitor.addReport(gatewayReport{gatewayHash: failed, hostID: 3}, m.gateways, sessionCount))
	require.False(t, m.monitor.addReport(gatewayReport{gatewayHash: failed, hostID: 4}, m.gateways, sessionCount))
	require.EqualValues(t, 1, m.monitor.suspicionCount)
	pool, hash := m.orderGateways(1)
	require.Equal(t, []uint32{1}, pool.SuspectedIndexes)
	require.Equal(t, initial.Addresses, pool.Addresses)
	require.NotEqual(t, initialHash, hash, "hosts are told at once")

	m.monitor.advanceTime(time.Hour+sessioncodec.SuspicionLifetime, m.gateways, sessionCount)
	pool, _ = m.orderGateways(1)
	require.Empty(t, pool.SuspectedIndexes)
}

func TestPoolNamesTheGatewaysOfTheFrontendsZoneUnlessAllAreThere(t *testing.T) {
	for zones, expected := range map[string][]byte{"abcab": {0, 3}, "aaa": nil, "bc": nil} {
		m := buildZonedMembership(zones)
		m.ownZone = "a"
		pool, _ := m.orderGateways(1)
		var named []byte
		for _, index := range pool.FrontendZoneIndexes {
			named = append(named, pool.Addresses[index][0])
		}
		require.ElementsMatch(t, expected, named, zones)
	}
}
