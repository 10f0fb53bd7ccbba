package host_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestHostOfALaggingFrontendAvoidsItsSilentZoneAndHedges(t *testing.T) {
	cluster := newCluster(t, 1)
	agent, session := startHostWithStandbyDelay(cluster, time.Hour)
	list := &sessionv1.FrontendList{Addresses: []string{session.frontend.address}, Zones: []string{"a"}}
	for index := range 15 {
		zone := string(rune('a' + index%3))
		list.Addresses, list.Zones = append(list.Addresses, fmt.Sprint(zone, index)), append(list.Zones, zone)
	}
	session.applyUpdate(&sessionv1.Update{Frontends: list, StalenessMs: 400})
	isInSilentZone := func(address string) bool { return strings.HasPrefix(address, "a") }
	for standbyCount := range 8 {
		addresses := agent.PlanDialAfterSilence(standbyCount, 0)
		require.Len(t, addresses, 3)
		require.False(t, slices.ContainsFunc(addresses, isInSilentZone), addresses)
	}
	var laterAddresses []string
	for failureCount := range 5 {
		laterAddresses = append(laterAddresses, agent.PlanDialAfterSilence(0, failureCount)[0])
	}
	require.True(t, slices.ContainsFunc(laterAddresses, isInSilentZone), "the other zones may be unreachable")
}

func TestRefusedHostDialsSlowFrontendsBeforeItsSilentZone(t *testing.T) {
	cluster := newCluster(t, 1)
	agent, session := startHostWithStandbyDelay(cluster, time.Hour)
	list := &sessionv1.FrontendList{Addresses: []string{session.frontend.address}, Zones: []string{"a"}}
	var promptAddresses []string
	for index := range 21 {
		zone := string(rune('a' + index%3))
		address := fmt.Sprint(zone, index)
		list.Addresses, list.Zones = append(list.Addresses, address), append(list.Zones, zone)
		if zone != "a" && index < 10 {
			promptAddresses = append(promptAddresses, address)
		} else if zone != "a" {
			list.SlowAddresses = append(list.SlowAddresses, address)
		}
	}
	session.applyUpdate(&sessionv1.Update{Frontends: list})
	session.applyUpdate(&sessionv1.Update{}) // The host has then finished with its first slice.
	addresses := agent.ListDialsAfterSilence(len(promptAddresses) + len(list.SlowAddresses))
	require.ElementsMatch(t, promptAddresses, addresses[:len(promptAddresses)])
	require.ElementsMatch(t, list.SlowAddresses, addresses[len(promptAddresses):])
}
